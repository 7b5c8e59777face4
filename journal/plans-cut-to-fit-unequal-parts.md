# Unequal parts use a plan that is cut to fit

## The problem

`alltoallv` of 64 KiB on 8 workers took 284 to 372 µs, or 10 to 11 times `alltoall`. It planned in Python at every call.

## Options

| Option | Verdict |
|---|---|
| Keep plans by their counts | Not built. A router's counts never repeat. |
| Pad the parts, and send each count with its part | Not built. It saves the exchange of counts, but copies twice more and moves the padding. |
| A planner in C | Not built. It would repeat `data_movement.py`, for shared memory and for sockets. |
| **Keep a plan for equal parts, and rewrite its regions** | Built: 57 to 60 µs. |

After the counts are exchanged, all members know the longest part, and so take the plan with that many rounds. `fit_steps` moves each region to its real place and cuts it short.
Only real bytes travel, and the tag still has a digest of the counts. `allgatherv`, `gatherv`, `scatterv` and the collectives of Python values use it too.

Past 16 rounds a call plans for itself as before, since there a long part should get the room that short ones leave. At 15 rounds with one long part for each sender, single runs on a busy machine
took 0.4 to 0.8 of the old time with 8 workers, 0.5 to 0.9 with 32 on 4 cores, and 1.1 with 8 on 2.

## The limit

Three alternating runs on a 32-core EPYC, as multiples of `alltoall`:

| | Before | After |
|---|---|---|
| 64 KiB | 9.9-11.2 | 1.78-1.98 |
| 1 MiB | 2.06-2.17 | 1.10-1.20 |
| 64 KiB on 2 hosts, TLS | 3.06-3.32 | 1.51-1.54 |

An earlier, noisier set gave 1.80 to 2.17 at 64 KiB, so the aim of 2 is met with no margin. It is two collectives against one, the most popular expert receives more than its share,
and its Python takes 7 µs against 2.
