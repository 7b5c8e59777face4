# The targets, after the first speed work

**The questions:** what did the first speed work for 0.9.0 gain on a quiet machine? Did 64 workers fall from 31 to 23 steps a second, and did a large
fetch with TLS get slower? And does `oarlock bench recovery` hang at full size, where one try had printed nothing in 200 s?

Neither loss showed, and nothing hung. The p99 on 2 hosts of 8 cores fell by a sixth, for nearly three times the cores. No layout of `serve` meets its target.

Every run is here. They are from three virtual machines of 32 cores, whose processor gives its name only as "AMD EPYC". All are on the rack, with TLS and seed 1.
*Waited* is the seconds for which the machine's cores, in all, waited for their host during a turn.

## `serve`, with `--rewrite`

Before is 76b3c689, and after is b4e56cc19. They took turns on the first machine. A turn ran the three layouts and the fetch, and Intel MPI ran at the
end of each turn of "before". Each cell has the three turns in order. ∞ means that steps failed, since they had not returned 2 s after the load ended.

| | Before | After | Intel MPI |
|---|---|---|---|
| Waited, s | 10.4, 8.7, 3.2, in about 150 s | 1.0, 7.9, 1.1, in about 77 s | Counted in "before" |
| **2 hosts of 8 cores,** 30 s: p99, ms | 30.4, 30.8, 34.5 | 25.9, 26.1, 25.0 | 19.9, 20.1, 21.6 |
| … p50, ms | 10.5, 10.5, 11.7 | 9.0, 9.6, 8.3 | 8.9, 8.6, 9.0 |
| … worst, ms | 41.2, 38.3, 44.2 | 30.3, 30.2, 29.6 | 31.7, 30.1, 32.9 |
| … steps a second | 98.4, 106.7, 94.9 | 107.7, 93.5, 105.8 | 125.7, 134.2, 115.6 |
| … cores | 5.7, 5.7, 6.4 | 16.3, 16.3, 16.3 | 17.0, 17.0, 17.0 |
| **2 hosts of 2 cores,** 10 s: p99, ms | 64.2, 51.6, 62.0 | 54.3, 74.8, 54.6 | ∞, ∞, ∞ |
| … p50, ms | 21.7, 15.7, 19.1 | 16.0, 20.8, 17.5 | ∞, ∞, 4,985 |
| … steps a second | 57.4, 62.7, 64.7 | 64.6, 48.3, 60.3 | 43.3, 38.5, 52.8 |
| … cores | 3.1, 2.4, 2.9 | 2.5, 3.0, 2.7 | 4.8, 4.8, 4.8 |
| **64 workers on 8 hosts of 4 cores,** 10 s: p99, ms | ∞, 1,673, ∞ | 762, ∞, 1,529 | ∞, ∞, ∞ |
| … p50, ms | 4,468, 1,086, 2,017 | 424, 3,913, 1,131 | ∞, ∞, ∞ |
| … steps a second | 19.4, 28.3, 24.9 | 31.4, 19.9, 27.7 | 27.2, 18.3, 28.2 |
| … cores | 31.3, 31.7, 31.7 | 31.6, 31.4, 31.8 | 31.9, 31.6, 31.9 |
| **A fetch of 64 MiB,** median of 15, ms | 73.7, 84.1, 88.2 | 76.5, 82.9, 73.1 | |
| … with a call that returns it | 72.5, 78.5, 73.9 | 79.1, 99.1, 70.1 | |

Intel MPI had one setting in each layout: pinned; sleeping and tuned; sleeping and pinned. It ran the last two for 8 s. Those two layouts have 250 steps or
fewer, so their p99 is rough.

| By the medians | After | Target |
|---|---|---|
| 2 hosts of 8 cores | 1.29× Intel's p99, and 0.84× its steps | Its p99, and 1.25× |
| 2 hosts of 2 cores | 55 ms, and 1.39× Intel's steps | 50 ms, and 2× |
| 64 workers | Seconds, and 1.02× Intel's steps | 100 ms, and 2× |

Only the first layout's waits and cores moved beyond the spread of the runs. With 64 workers, one commit ranges from 20 to 31 steps a second, which covers
the suspected fall, and each commit's slowest run came in the turn with its longest wait for the host. Three runs with that spread cannot rule out a loss of a tenth.
The fetch's worst figure, 99 ms, is from that busy turn too.

## Back to serving, at full size

`oarlock bench recovery --workers 16 --size 1GiB --case CASE` on a755f22d4, with five hosts of five cores and four slots, links of 10 Gbit/s, and a warm-up of 3 s.
A wrapper timed the phases, and wrote the checkpoint once on each machine.

**The silence was probably the set-up.** On a fresh machine, filling 16 GiB took 50 to 52 s and writing the checkpoint 47 s, with nothing printed. A case then takes 36 s,
so all three need about 207 s. Filling the same memory again took 5 to 7 s. The `shadow` case was not run at this size.

**The rack's hosts share the controller's files,** and on the second machine a spare host loaded 4 GiB in 0.9 s, where its link needs 3.4. So on the third, the checkpoint's
folder was mounted for the controller alone. Only those runs measure a lost host as the target means it.

| Fault | Hosts see the file | To the next correct step, s | Load after the fault, s | First load, s | Steps lost | p99 before the fault, ms | Waited, s |
|---|---|---|---|---|---|---|---|
| A worker is killed | Yes | 4.11 | 0.3 | 1.7 | 1 | 43.9 | 8.6 |
| | Yes | 4.07 | 0.3 | 1.6 | 1 | 49.8 | 0.1 |
| | No | 4.06 | 0.3 | 20.6 | 1 | 44.4 | 0.4 |
| A host goes silent | Yes | 7.64 | 3.0 | 1.6 | 94 | 53.8 | 9.5 |
| | Yes | 5.64 | 0.9 | 1.7 | 94 | 38.3 | 0.1 |
| | No | **11.30** | 6.1 | 20.4 | 94 | 71.5 | 4.6 |
| | No | **10.14** | 5.3 | 20.6 | 94 | 43.3 | 0.5 |

A kill misses its 4 s by 0.1 at most, and took 7.3 s on 0.8.0. A silent host misses its 9.3 s by 0.8 to 2, and took 18.4. Those older figures are from another machine and script.
The load takes 1.5 to 1.8 times its link's time, where the target allows 1.25. The first load does likewise: 20.5 s for 13.7 s of link.

A trial with 4 workers on 3 cores of a shared machine, shards of 128 MiB and a lighter load, took 4.85 s for a kill, 5.53 for silence, and 0.56 with a shadow.

## Many replicas

Two runs of each on a755f22d4, on the second machine, which waited 0.5 and 0.2 s. `oarlock bench replicas` had 4 hosts of 6 cores, and `oarlock bench requests` 8 of 3.
The controller had the other 8 cores.

| | Runs | Target |
|---|---|---|
| Start 32 replicas with a set-up of 1 s | 3.39, 3.08 s | 5 s |
| An update of 1 s on them | 3.11, 3.10 s, with 16 or more open and no request failed | 4 s, with a third open |
| The longest wait in a lone replica's update | 0.71, 0.71 s | 1 s beyond `fn` |
| A quarter of them die, and are back after | 2.13, 2.13 s | |
| One fails every step, and is replaced after | 2.36, 2.39 s; 23 and 14 requests failed, none after 2 s | Under 1% after 2 s |
| Requests a second from tasks, 1 replica | 7,204, 7,124 | |
| … 32 replicas | **3,689, 3,780,** which is 51 and 53% | 10,000, and 80% |
| … from threads, 1 replica | 4,133, 4,005 | |
| … 32 replicas | 2,324, 2,385 | |

From tasks, a request costs 141 to 143 µs of CPU with one replica, and 281 to 287 with 32. Either way that fills about one core.
Cold replicas over links of 1 Gbit/s were not measured.
