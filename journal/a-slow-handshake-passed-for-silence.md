# A slow handshake passed for silence

**Found by** `chaos` seed 3000000 (maintenance, TLS, one copy of parts of 33 MiB), on cores so loaded that its conductor lagged by up to 3.1 s. It reported a restore that missed a copy, a hung controller, a leak of 138 MB, and leftovers.

## The hang and the leak were the run's time running out

The first guess was a hang in `Session()`, where the abort found the controller. But it had been there for at most 2.5 s. The conductor allows 360 s for a whole run, and the load had used them up.
The program was opening the session in which it releases its last two values. Their four parts of 34,607,104 bytes, with an hour to live, are exactly the leak and the leftovers.

## The restore was a bug

It raised `Unavailable` after 7.6 s: "workers could not read a sound copy". The holder was healthy and answered the controller. No fault was under way, and the value was later restored byte for byte.

A worker gives up a source after 2 s of silence, and counted its whole dial as one silence, though the host was answering. With TLS and a forked sender, a host answers about seven times before the first chunk.
So a source that was only slow was called dead. 0.8.0 has the same code.

The records do not say why each read failed, so this cause is inferred. Just before, a search that only dials hosts had taken 4.9 s, against 0.1 s earlier in the run. And a proxy that delays each of a holder's answers gives the same error, under TLS with 33 MiB:

| Delay of each answer | Before | With 10 s for a dial | With 5 s | With 4 s, as chosen |
|---|---|---|---|---|
| 0.2 s | Restored | | | |
| 0.3 s | `Unavailable` after 7.2 s | Restored in 3.2 s | Restored in 3.0 s | Restored in 3.1 s |
| 0.4 s | `Unavailable` after 5.0 s | Restored in 3.9 s | | |
| 0.5 s | | | | Restored in 4.2 s |
| 0.6 s | `Unavailable` after 5.2 s | Restored in 5.6 s | Restored in 5.6 s | `Unavailable` after 8.9 s |
| 0.9 s | `Unavailable` after 6.8 s | Restored in 7.8 s | `Unavailable` after 11.4 s | `Unavailable` after 10.7 s |

Each figure is one run on a busy machine. The times include the controller's search, through the same proxy.

## The fix

Each answer in a handshake now counts as progress, for the source and for the download. A silent host is still given up after 2 s.

- A longer wait for silence was not tried: two attempts at a dead source would come near the promised 10 s.
- A dial needs some limit, or a trickling one would be dialled again for ever. With 10 s, a restore from such a host would overrun the promise.
- With 5 s, the test of a trickling handshake failed once in 26 runs. The controller closes a connection that has been idle for 5 s, so its next search sometimes had to dial that host too, for 7 s more.
- So a dial has 4 s, and the test passed 26 of 26. That is more than the 3 s within which a host must answer to be used by a session. Keeping the search's connections open would allow more, and was not tried.
- There is a cost. A host that is too slow for both limits can now delay `Unavailable` beyond 10 s, as in the last row. It is talking for all that time, like one that sends wrong bytes slowly.

The seed, its limits and its checks are unchanged. With the fix it passed a replay in 97 s, on less loaded cores, which proves little about the cause. Under the first load, it would still run out of time.

## Slow, and then stalled

A proxy delayed each of a holder's answers by 0.5 to 1.5 s, and then stalled, in the first chunk or after four answers. With a second holder, every restore succeeded within 0.7 s. With none, `Unavailable` took 6 to 15 s.
Only the second attempt's dial had been cut short. Its later steps each had 2 s more, and the search between attempts had no limit.

One clock now runs from the call, without its wait in line, and starts again with each chunk. At 8.5 s, a host that was slow to fail once must be sending a chunk, with no pause of 0.5 s. At 9.25 s, a search with no usable holder ends.
All 24 cases then took 6.5 to 9.4 s. A first attempt is never hurried, since a host that is only slow must cost only time.
