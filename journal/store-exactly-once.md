# Store: writes that count once

## The problem

A client that loses a reply cannot tell whether its `add` was applied. Sending it again may count it twice,
and with `add` as a barrier or a source of ranks, that is a wrong membership. Not retrying makes every
dropped connection fatal. `tests/test_store_faults.py` shows the case with a proxy that drops, halves or
damages a request or its reply.

## What other stores taught

These points come from reading their source. Only TCPStore's speed was measured here.

| Store | What it does | What this store does |
|---|---|---|
| TCPStore, both servers | No request ids. `set` and `append` get no acknowledgement. Only connecting is retried. | Every request is numbered, answered and retried. |
| TCPStore, both servers | Only waits have a reply deadline, and the cancel that follows one has none, so a frozen server would hang its clients. | Every reply has a deadline. A wait is a series of requests of at most 1 s, so there is no cancel message and no heartbeat. |
| TCPStore, legacy | One thread with blocking reads, so half a request would stop everyone. It allocates any length that it is told. A failed wake-up would close the writer's connection. | Nothing blocks. A length is believed only after the handshake and a checksum. A failed send costs only its recipient. |
| TCPStore, libuv | Caps keys and values, but not queued replies. `multi_set` applies pairs while parsing. | The same 8 MiB value cap, one queued reply a connection, and a budget for all buffers. A request is parsed and checked whole before any of it applies. |
| TCPStore | `add` on text costs the caller its connection. `compare_set` on a missing key echoes the expected value, which looks like a real one. | A refusal is a reply. `compare_set` says whether it swapped, and tells missing from empty. |
| Paddle's store | No deadline on `wait` or on connecting. Lengths are unchecked, and EINTR is a failure. | Both have bounds, and the tests interrupt transfers with signals. |
| torchelastic | Membership is a pickled record. Expiry compares the wall clocks of different hosts. Each round has its own key prefix, and a closed rendezvous refuses joins. | Nothing is unpickled and only local clocks count. Each generation has its own process and id, so there are no old keys to prefix away. The end is one-way, as there. |

## Who picks the client id

The store saves each client's latest write number and reply. Memory is bounded, so records get dropped, and a
retry must then be refused. Two designs were worked through on paper and one was built.

**The client picks a random id.** The store then cannot tell a new client from one whose record it dropped.
Having the client state its last number in the handshake nearly fixes that. But a handshake that the client
gave up on can arrive after the record is dropped and recreate it with an older number, and the retry is then
applied a second time.

**The store issues ids from a counter.** An id without a record was dropped and can never come back. The id
follows the handshake's answer without a further round trip. This one was built.

A returning client names its id, and the store closes that id's old connection, so a late request on it is
never read. The logic does not rely on this: a write numbered below the client's latest is refused. The
simulation keeps stale requests in flight across reconnections to check that. It passed 2,000 seeds of 1,500
steps, and caught each of five faults planted in `state.py` at its first seed.

Each call in progress has its own id and connection. One record then needs one saved reply instead of a
window, and the client needs no reader thread to keep a `wait` from blocking a `set`.

## What went wrong on the way

- A dropped connection kept its buffers until the garbage collector broke a cycle. With a 24 MiB budget, 40
  clients that stalled in 8 MiB writes grew the store by 288 MiB. Closing now frees the buffers.
- The simulation found, at seed 7, that one saved reply could exceed the budget for all of them.
- After Ctrl-C the client at first threw its id away. Nothing then closed the old connection at the store, so
  the abandoned write could land after the caller's next one. The id is now kept.

## Timings

On loopback, on a 32-core EPYC virtual machine that was running other work:

| Case | Time |
|---|---|
| 64 processes connect at once, each sets a key and waits for all 64 | 30, 31 and 43 ms in three runs |
| A frozen store raises `StoreLost`, with defaults | 6.01 s |

Throughput is in [store-throughput.md](store-throughput.md) and [store-speed.md](store-speed.md).
