# What the rules of 0.7.0 cost

71233f4 (0.6.0) and the new code took turns on a 32-core AMD EPYC virtual machine that ran nothing else. Each cell has every run, in order. Every answer was right.

## `serve`

16 workers on 2 hosts of 8 cores, each in its own network namespace, with TLS, for 750 steps.

| Against | p99 of 0.6.0, ms | New | Steps a second, 0.6.0 | New |
|---|---|---|---|---|
| 22aa61a | 90, 68, 76 | 83, 62, 74 | 36, 45, 36 | 39, 41, 43 |
| 30f01ed | 2,331*, 82, 74 | 605*, 109, 3,115 | 22*, 37, 32 | 35*, 33, 12 |
| 5954e64 | failed*, 169*, 212*, 84 | 289*, 240*, 102, 83 | 27*, 27*, 32*, 32 | 29*, 25*, 40, 38 |

\* The hypervisor held the machine's cores back for 4 to 64 s in all.

We found no cause for the run of 3,115 ms, and the next four did not repeat it. With TLS the load of 25 steps a second is close to capacity, so any slowing builds a backlog.

## Commands

`bench commands` on 8 workers, against ba3894f:

| Thousands a second | 0.6.0 | New |
|---|---|---|
| A script's function | 243, 256, 257, 244 | 183, 204, 163, 207 |
| With a dataclass | 57, 57, 57, 49 | 32, 46, 50, 52 |
| With an enum | 52, 46, 57, 43 | 29, 29, 29, 29 |
| A method that uses `super()` | 45, 48, 44, 37 | 26, 31, 31, 33 |
| p99 of a module's step, ms | 4.0, 5.9, 4.4, 4.0 | 4.4, 4.1, 3.7, 4.3 |
| p99 of a script's step, ms | 5.1, 15.1, 10.9, 5.8 | 146, 16.2, 27.6, 69.6 |

Every command notes its issuer, so that `recover()` can tell whether it is between steps: about 0.7 µs. A command that names a class also compares its methods' variables with what the workers have.

The last row is the real loss. At 20,000 commands a second there are 50 µs for each, and a method's command now takes over 30. The first form of the comparison gave 243, 237 and 161 ms there; remembering the last call's objects brought it to the row above.
We had expected one stream to pay nothing. It still pays, because a stream that is opened later must know what the workers hold.

The best of many short bursts showed no difference at all (14 to 19 µs against 15 to 16), while the mean over 30,000 commands on 8 workers did (17 to 22 against 18 to 30). So judge this path by its mean.

[the-floor-of-a-small-command.md](the-floor-of-a-small-command.md) and [a-repeated-call-keeps-its-start.md](a-repeated-call-keeps-its-start.md) have what was won back.
