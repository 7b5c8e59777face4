# Frees pass the backlog

A FREE is a command, so it waited behind every earlier one. At twice capacity, with results of 1 MiB that were fetched and dropped, a worker kept one for each waiting request: 1.2 GiB was reported after 10 s.
A depth avoids that, since frees skip the line. Programs without one needed something else.

A value may be freed early only if no queued command uses it. These options were weighed, and only the last was built.

| Option | Why not |
|---|---|
| A second channel to the workers | Finalizers would run on another thread, in the middle of a command, and the last use must still be known. |
| The controller notes each ref's last use | Every quick call with a ref would pay, overloaded or not. |
| Workers search queued payloads for the key's bytes | They cannot see into a pushed argument, and a pickle's frames can split a pattern. |
| **Workers read ahead, and decode positional calls and fetches. For other commands, the FREE carries the last use.** | |

The same load now peaks at 26 results and 26 MiB, with over 1,100 requests waiting.

Reading ahead must not delay a healthy step's reply, behind which `serve` has hundreds of small commands. So a worker looks every 50 ms at most, and not if it ran 2,000 commands since the last look. It decodes only if
there is a FREE, and either few frames wait or some have waited since the last look. What every program pays is a read of the clock for each command.

The first version freed a shared value too early. The native path that issues frees looked for the bare key among the last uses, but a shared one travels with its count. A test of every kind of use on two streams found that.

A value's finalizer can now run before queued commands that were not passed it, and at a different command on each rank. The changelog has the step for programs that relied on the old order.

## Reading ahead made a late session later

A stream first counted as slow below 2,000 commands between two looks, and `serve` runs about 1,000. So once 64 workers on 32 cores fell behind, each began to decode every small command in Python, and they never caught up.
The median step waited 753 to 980 ms, against 62 to 91 in 0.6.0, although steps back to back were as fast. The interpreter's share of the machine had gone from 12% to 20%.
The limit is now 150, and an excess is remembered for ten looks, so that one long step does not hide the flood around it. In three alternating runs the median was then 52 to 66 ms, against 58 to 91.
