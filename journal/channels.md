# One resumable, checksummed codec for every channel

## The problem

A 512 MB array meets a 64 KB pipe, and the far end can vanish at any byte. We read how TVM Disco, PyTorch's
TCPStore, gloo, vLLM and Monarch handle this before designing. None of their framings has a checksum, and each
has had a bug in just this place.

| What happened elsewhere | What we did |
|---|---|
| Disco made a zero read mean a hangup, then an error, then repaired the clash, all in one month. | `Stream` has three outcomes: bytes, `None`, and zero. `Decoder.feed(b"")` means nothing yet; a hangup is `feed_eof`, which tells a clean close from a truncation. |
| Disco ignores short writes and counts in 32 bits; gloo overflowed at 2 GB. | Every write has a cursor. Lengths are 64-bit, and a test sends 2^32 + 1 bytes. |
| TCPStore allocated whatever length a port scanner sent. | The header has its own checksum and a cap, and nothing is decoded before both ends authenticate. |
| gloo restarts its timeout at each segment, and closes only one link on a hangup. | Channels have no timeouts of their own. Every wait takes a *watch*, called each 20 ms, which raises the generation's one verdict. |
| Monarch lost frames on cancellation. | A lane that stops part-way is closed. An interrupt inside a command write ends the generation. |
| vLLM's shared flags were unsafe on ARM. | Shared counters are C atomics, with the ordering argued in `waits.c`. |

## The checksum

The baseline used XXH3 from the `xxhash` package. The shared-memory path needs the sum from C, beside
the copy, and that package offers no C interface. Copying in its 7,000-line header would have made C a third of the
source. CRC32C takes 70 lines, has published test vectors, and detects every error of up to 32 adjacent bits. With
512-bit carry-less multiplication it measured 48 GB/s by itself and 47 GB/s while copying (256 KiB, in cache, on a
busy machine). The price is 32 bits: random damage passes once in 2^32. Kept shards, which are *named* by their sum,
use 128-bit XXH3.

## Wrong guesses

- We read with a 256 KiB buffer, "to be safe". Python allocates that much for each read, which is an `mmap`: a small
  write and read took 28 µs against 9 µs with 64 KiB, and halved the store's rate. A stream now asks for 32 KiB until
  it is given that much.
- We wanted exactly one cursor implementation. In an 8-worker TCP reduction a third of the samples were the
  interpreter, so collectives got a second, in C (`swap.c`), on the same header code. 16 KiB went from 266 µs to
  117-150 µs (different machines, so take the size of that loosely).
- `PickleBuffer` over a `memoryview` crashes CPython 3.11's collector when both are in a cycle, which a traceback
  makes. The fault check found it as a segmentation fault in 17 of 200 runs. Parcels no longer export views.
