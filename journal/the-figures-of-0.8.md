# The figures of 0.8.0

These are the runs that [the benchmarks' page](../docs/benchmarks.md) gave for 0.8.0, from AMD EPYC virtual machines. Ranges are in brackets. The targets are those of that time.
[The last section](#early-runs-of-090) has early runs of 0.9.0.

## `make bench`

Each figure is the median of three alternating rounds, with 750 steps for a p99. `serve` did not rewrite its inputs. The rows with TLS ran on Zen 5, and the others on Zen 3.
The hypervisor stole 7 cores during `commands-64`, 2 during `recover`, and at most 0.7 in the other cases.

| Work | Oarlock | Best peer | Times better | Target |
| --- | --- | --- | --- | --- |
| `serve` p99, 16 workers on 2 hosts of 8 cores, TLS | 19.7 ms (19.1-20.1) | 13.7 ms, Intel MPI, unpinned | 0.683 (0.658-0.711) | 0.8 times: **missed** |
| … p50 | 7.35 ms (7.35-8.2) | 5.75 ms | 0.734 (0.7-0.782) |  |
| … steps back to back | 148/s (146-158) | 203/s | 0.746 (0.72-0.793) | 1 times: **missed** |
| … CPU | 3.97 cores (3.95-4.31) | 17 cores | 4.29 (3.95-4.3) | 3 times: met |
| `serve` p99, 16 workers on 2 hosts of 2 cores, TLS | 66.2 ms (37.2-87.7) | ∞ ms, Intel MPI, sleeping, pinned, tuned | ∞ (∞-∞) |  |
| … p50 | 17 ms (11.3-17.2) | 2,793 ms | 247 (30.2-449) |  |
| … steps back to back | 58.1/s (50.1-72.5) | 76.9/s | 0.755 (0.71-1.11) | 2 times: **missed** |
| … CPU | 2.64 cores (1.96-2.73) | 4.96 cores | 1.88 (1.8-2.53) |  |
| `serve` p99, 16 on 2 hosts, TCP only | 42.3 ms (39.4-43.2) | 39.4 ms, Intel MPI, unpinned | 0.951 (0.846-0.998) | 40 ms: **missed**; 1 times: **missed** |
| … p50 | 16.5 ms (16-16.7) | 13.2 ms | 0.825 (0.789-0.835) |  |
| … steps back to back | 64.3/s (63.3-66.3) | 75.6/s | 0.877 (0.815-0.93) |  |
| … CPU | 8.36 cores (8.17-8.37) | 17 cores | 2.03 (2.03-2.08) |  |
| Sum of 8 KiB, 8 workers, input rewritten | 14.4 µs (14.1-15.9) | 14.2 µs, Intel MPI, unpinned | 0.99 (0.896-1.04) | 1.25 times: **missed** |
| Sum of 32 KiB, 8 workers, input rewritten | 25.9 µs (24.1-28.5) | 28 µs, Intel MPI, unpinned | 1.14 (0.938-1.16) | 1.25 times: **missed** |
| Sum of 128 KiB, 8 workers, input rewritten | 64.1 µs (61.2-69.9) | 62.6 µs, Intel MPI, unpinned | 0.976 (0.834-1.14) | 1.25 times: **missed** |
| Sum of 512 KiB, 8 workers, input rewritten | 201 µs (195-204) | 206 µs, Intel MPI, unpinned | 1.02 (1.01-1.19) | 1.25 times: **missed** |
| Sum of 8 KiB, 16 workers, input rewritten | 21.2 µs (21.1-26.7) | 25.2 µs, Intel MPI, unpinned | 1.18 (0.792-1.23) | 1.25 times: **missed** |
| Sum of 32 KiB, 16 workers, input rewritten | 46.3 µs (45.3-478) | 40 µs, Intel MPI | 0.8 (0.0837-0.876) | 1.25 times: **missed** |
| Sum of 128 KiB, 16 workers, input rewritten | 118 µs (111-138) | 106 µs, Intel MPI | 0.955 (0.846-1.03) | 1.25 times: **missed** |
| Sum of 512 KiB, 16 workers, input rewritten | 404 µs (376-504) | 346 µs, Intel MPI | 0.8 (0.686-1.02) | 1.25 times: **missed** |
| Sum of 16 KiB, 8 workers | 16.8 µs (16.3-17.4) | 16.6 µs, Intel MPI | 0.98 (0.955-1.02) |  |
| Sum of 16 MiB, 8 workers | 7,577 µs (7,085-10,432) | 11,460 µs, Intel MPI | 1.6 (1.09-1.62) |  |
| Sum of 512 MiB, 8 workers | 279,467 µs (264,889-328,239) | 582,033 µs, Intel MPI | 2.16 (1.76-2.2) |  |
| `barrier`, 8 workers | 3.27 µs (2.98-3.46) | 1.53 µs, Intel MPI | 0.468 (0.428-0.567) |  |
| `broadcast` of 16 KiB | 8.84 µs (8.14-8.97) | 9.96 µs, Intel MPI, unpinned | 1.16 (1.11-1.22) |  |
| `broadcast` of 64 MiB | 12,501 µs (11,293-50,478) | 37,276 µs, Intel MPI, unpinned | 2.07 (0.944-3.3) |  |
| `scatter` of 16 KiB | 8.01 µs (7.62-8.36) | 9.56 µs, Intel MPI | 1.14 (1.12-1.25) |  |
| `scatter` of 64 MiB | 6,343 µs (6,016-7,337) | 2,623 µs, Intel MPI | 0.405 (0.358-0.436) |  |
| `gather` of 16 KiB | 8.82 µs (8.78-9.79) | 8.35 µs, Intel MPI, unpinned | 0.952 (0.898-1.02) |  |
| `gather` of 64 MiB | 6,346 µs (6,283-6,471) | 6,310 µs, Intel MPI | 1 (0.982-1.04) |  |
| `allgather` of 16 KiB | 11.6 µs (10.5-12) | 10.2 µs, Intel MPI | 0.888 (0.853-0.978) |  |
| `allgather` of 64 MiB | 16,886 µs (15,353-18,944) | 16,849 µs, Intel MPI, unpinned | 1.07 (0.889-1.14) |  |
| `alltoall` of 16 KiB | 13.8 µs (13.5-13.9) | 14.9 µs, Intel MPI, unpinned | 1.08 (1.08-1.13) |  |
| `alltoall` of 64 MiB | 28,001 µs (23,658-29,491) | 15,920 µs, Intel MPI | 0.59 (0.54-0.614) |  |
| `reduce_scatter` of 16 KiB | 13.4 µs (12.6-13.9) | 13.8 µs, Intel MPI, unpinned | 1.1 (0.961-1.59) |  |
| `reduce_scatter` of 64 MiB | 22,074 µs (20,355-22,149) | 23,620 µs, Intel MPI | 1.07 (1.07-1.11) |  |
| `send` and `recv`, there and back, of 16 KiB | 13 µs (12.8-13.8) | 8.73 µs, Intel MPI, unpinned | 0.685 (0.571-0.716) |  |
| `send` and `recv`, there and back, of 64 MiB | 24,262 µs (23,521-29,430) | 36,808 µs, Intel MPI, unpinned | 1.26 (1.25-1.85) |  |
| Pipelined commands, 8 workers | 203,294/s (202,114-205,016) | 211,973/s, Open MPI, tuned | 0.967 (0.837-0.988) |  |
| Command round trip, 8 workers | 23.4 µs (20.5-25.8) | 10.1 µs, Intel MPI, unpinned | 0.427 (0.39-0.554) |  |
| Pipelined commands, 64 workers | 135,787/s (123,861-147,831) | 2,724/s, Open MPI, tuned | 54.3 (23.6-55.2) |  |
| Command round trip, 64 workers | 4,688 µs (4,151-5,058) | 19,903 µs, Open MPI, tuned | 4.02 (3.93-4.81) |  |
| Push 2 GiB to one worker | 14.7 GB/s (11.7-15.7) | 9.7 GB/s, Intel MPI | 1.52 (1.21-1.68) |  |
| Push 512 MiB each to 8 workers | 18.5 GB/s (17.9-19.8) | 30.2 GB/s, Intel MPI | 0.625 (0.592-0.753) |  |
| Push 2 GiB to one worker, TCP only | 13.3 GB/s (13-16) | 2.89 GB/s, Intel MPI | 4.6 (3.74-6.47) |  |
| Push 512 MiB each to 8 workers, TCP only | 16.7 GB/s (14.1-18.2) | 2.79 GB/s, Open MPI | 5.33 (5.06-6.12) |  |
| Start 64 workers | 0.514 s (0.493-0.518) | 0.668 s, Open MPI, tuned | 1.3 (1.28-1.36) |  |
| Start 64 workers on running agents | 0.148 s (0.141-0.158) |  |  |  |
| Store gets, 64 clients | 62,395/s (62,016-62,681) |  |  |  |
| Store adds | 65,612/s (58,107-66,023) |  |  |  |
| Idle worker, CPU | 0.439% (0.405-0.44) |  |  |  |
| Idle worker, memory | 34.5 MiB (34.5-34.6) |  |  |  |
| Extra memory, 512 MiB sum in place | 5.1 MiB (5.08-5.12) |  |  |  |
| Extra memory, 2 GiB push | 1.86 MiB (1.86-1.9) |  |  |  |
| Error at every survivor, after a kill | 22.4 ms (20.6-30.5) |  |  |  |
| Error at every survivor, after a freeze | 5.21 s (5.21-5.25) |  |  | 10 s: met |
| From a kill to a step, 512 MiB shards kept | 0.492 s (0.396-0.74) |  |  |  |
| … shards pushed again | 1.15 s (0.79-1.33) |  |  |  |

- Measured on 32 cores of AMD EPYC, Python 3.11.7.
- Not measured: `rack-64`, `rack-bulk`, `rack-beside`, `serve`, `serve-rewritten`, `serve-streams`, `serve-64`, `serve-local`.

| `rack` | p99_ms | p50_ms | steps_per_s | cpu_cores |
| --- | --- | --- | --- | --- |
| Oarlock, TLS | 19.7 (19.1-20.1) | 7.35 (7.35-8.2) | 148 (146-158) | 3.97 (3.95-4.31) |
| Oarlock, plain | 17.3 (17-17.4) | 7.05 (6.89-7.05) | 166 (154-180) | 3.87 (3.79-3.98) |
| Intel MPI, unpinned | 13.7 (12.5-14) | 5.75 (5.4-5.75) | 203 (187-212) | 17 (17-17) |
| TLS / Intel MPI, unpinned | 1.46 (1.41-1.52) | 1.36 (1.28-1.43) | 0.746 (0.72-0.793) | 0.233 (0.233-0.253) |
| plain / Intel MPI, unpinned | 1.24 (1.24-1.38) | 1.23 (1.2-1.31) | 0.846 (0.759-0.889) | 0.228 (0.223-0.234) |
| TLS / plain | 1.13 (1.1-1.18) | 1.07 (1.04-1.16) | 0.892 (0.882-0.948) | 1.05 (0.994-1.11) |

| `rack-small` | p99_ms | p50_ms | steps_per_s | cpu_cores |
| --- | --- | --- | --- | --- |
| Oarlock, TLS | 66.2 (37.2-87.7) | 17 (11.3-17.2) | 58.1 (50.1-72.5) | 2.64 (1.96-2.73) |
| Oarlock, plain | 43.6 (34.5-57.3) | 13 (11.8-18.2) | 79.3 (60.5-98.3) | 2.15 (2.07-2.92) |
| Intel MPI, sleeping, pinned, tuned (261 of 2250 steps failed) | ∞ (∞-∞) | 2,793 (519-7,646) | 76.9 (45-102) | 4.96 (4.93-4.98) |
| TLS / Intel MPI, sleeping, pinned, tuned | none | 0.00405 (0.00223-0.0331) | 0.755 (0.71-1.11) | 0.531 (0.396-0.554) |
| plain / Intel MPI, sleeping, pinned, tuned | none | 0.00421 (0.00238-0.0251) | 1.03 (0.963-1.34) | 0.433 (0.418-0.592) |
| TLS / plain | 1.16 (1.08-2.01) | 0.961 (0.936-1.32) | 0.738 (0.732-0.828) | 0.948 (0.937-1.23) |

## Other cases on the rack

These are the range of three short rounds. The cores are Zen 3 unless a row says otherwise.

| | TLS | Plain | Intel MPI |
|---|---|---|---|
| `rack-64`, on a busy Zen 5: steps a second | 19 to 52 | 22 to 61 | 36 to 55 |
| … p99 of 150 steps, ms | 67 to 1,146 | 117 to 1,352 | Falls behind |
| … one full round on an idle Zen 5: steps a second; p99, ms | 33.5; 1,881 | 39.4; 269 | 36.5; falls behind |
| A 512 MiB sum, s | 0.71 to 0.86 | 0.75 to 0.89 | |
| 2 GiB to one worker, a round's best of three, s | 0.28 to 0.29 | 0.17 to 0.19 | |
| … 128 MiB to each, s | 0.23 to 0.25 | 0.17 to 0.18 | |

### Steps beside bulk traffic

`oarlock bench beside` runs `serve` while another stream moves 384 MiB again and again. A fetch or push has one worker, a gather or scatter divides the bytes among all, and an argument goes whole to all.
These are the p99 of a step in ms, and the traffic's GB/s, on Zen 3. Each is one run of 20 to 150 steps, so it is close to the worst step. The target is three times quiet.

| | Quiet | Fetch | Gather | Push | Scatter | Argument |
|---|---|---|---|---|---|---|
| 16 workers on 2 hosts of 8 cores, TLS | 32 | 37; 0.27 | 60; 0.51 | 39; 0.69 | 38; 0.75 | 47; 0.50 |
| … 10 Gbit/s, `--step-ms 60` | 38 | 33; 0.32 | 52; 0.59 | 43; 0.76 | 46; 0.70 | 42; 0.46 |
| … 1 Gbit/s, `--step-ms 200 --size 128MiB` | 147 | 122; 0.11 | 152; 0.20 | 165; 0.10 | 142; 0.10 | 168; 0.09 |
| … hosts of 2 cores | 48 | 62; 0.38 | | 68; 0.71 | | 192, **missed**; 0.28 |
| 8 local workers | 13 | 10; 1.1 | 15; 2.3 | 37; 2.9 | 20; 4.5 | 27; 1.6 |

An empty call often misses the target. Its p99 is 0.6 to 1.9 ms quiet, and 0.8 to 15 ms beside such traffic.

## Pipelines and experts

Eight workers on a 32-core EPYC, as the range of three runs. Intel MPI has the better of its pinned and unpinned runs.

| There and back | 16 KiB, µs | 64 MiB, ms | From |
|---|---|---|---|
| Intel MPI | 7.0-7.5 | 31-37 | The loop of `oarlock bench collectives` |
| `send` and `recv` of an array | 9.6-10.0 | 23-27 | The same |
| … between two workers on the rack's hosts, with TLS | 157-172 | 116-127 | The same |
| `send` and `recv` of a tensor | 51-78 | 23-24 | `benchmarks/pytorch/messages.py`, where an array of 16 KiB takes 12.4-12.7 |
| `dist.send` and `dist.recv` | 16-24 | 23-26 | The same |
| `dist.isend` and `dist.irecv` | 141-201 | 23-25 | The same |

`benchmarks/experts.py` gives `alltoallv` new, uneven counts at every call:

| Each worker sends | `alltoall`, µs | `alltoallv`, µs |
|---|---|---|
| 64 KiB | 29-32 | 57-60, and 138-152 as `dist.all_to_all_single` |
| 1 MiB | 434-564 | 508-623 |
| 64 KiB, on 2 hosts with TLS | 168-197 | 254-304 |

## Commands

`oarlock bench commands` times the ordinary ways to write a command. These are thousands a second, with 8 workers, over four runs on 32 cores:

| Form | Commands |
|---|---|
| A module's function with plain arguments | 242 (180-337) |
| A closure, a dict global, a dataclass or an enum | 109 to 129 (82-169) |
| A method of a script's class | 71 (63-83) |

Beside 20,000 such methods a second, the p99 of steps was 3.5 to 5.7 ms. Every command spends about 1 µs on a system call that checks the working directory.

Once a function has been called 16 times, the controller only compares what it captures, and pickles only its arguments. Some calls are still pickled whole each time, which takes 20 to 100 µs on a busy machine, and not about 10. Among them are those
for only some ranks, those with arrays, sets, over 64 objects or 16 KiB, and those that name a local class, or one with mutable data or decorated methods.

## Bursts

`oarlock bench burst` measures a session's capacity in `serve`'s steps, then offers half of that, a burst, and half again. A step has a [deadline](../docs/bursts.md) of 100 ms, and is on time if
its checked result arrives within 250 ms of being due. These are with 16 workers, on the rack's 2 hosts of 8 EPYC cores, with TLS. Capacity was 105 to 133 steps a second.

| Burst | Options | Runs | On time, of capacity | Slowest answer | Last miss after the burst | The controller grew by |
|---|---|---|---|---|---|---|
| Twice capacity for 4 s | Depth 2, the default | 3 | 95 to 100% | 143 ms | None | 2.5 MiB |
| Four times for 60 s | `--times 4 --duration 60` | 1 | 94% | 155 ms | None | 6.6 MiB |
| Twice for 4 s | `--depth 1` | 1 | 68% | 133 ms | None | 3.2 MiB |
| Twice for 4 s | `--depth 0`, which sheds nothing | 1 | 12% | 2.9 s | Still missing at the run's end, 4 s later | 4.8 MiB |

### Three faults in a burst

`python benchmarks/burst_faults.py` offers three replicas twice their capacity for 4 s, with the same deadline and limit. In the middle, one replica's worker is killed, another's host goes silent, and the third's
link falls from 10 to 1 Gbit/s. It needs `nft` and 20 cores. Each replica has 4 workers, on 2 of a rack's 10 hosts, with TLS. These runs had a capacity of 231 to 308 steps a second, and a quiet p99 of 47 to 63 ms.

| | With a standby, 3 runs | `--standby 0`, 2 runs | `--no-faults` |
|---|---|---|---|
| On time in the burst's first half, of capacity | 84 to 95% | 95 and 103% | 95% |
| … in its second half, after the faults | 57 to 62% | 37 and 40% | 96% |
| On time in the next 20 s, of those offered | 99.7 to 99.9% | 97.8 and 98.6% | 99.9% |
| Requests that failed with their replica | 21 to 25 | 20 | 0 |
| From the burst's middle to the slow replica's last request | 7.5 to 8.6 s | 7.5 and 8.0 s | |
| … until p99 is back | 8 to 9 s | 6 and 8 s | 3 s |

p99 is *back* from the first of five seconds that are each within twice the quiet p99. One later second was just over that in one run with a standby, and in the one with no faults.
The killed replica got its last request within 0.03 s, and the silent one within 0.8 s. A set-up here loads no weights, so add your own set-up's time for each replica that no standby replaces.

Each run then checks the clients' record. Every request ended within 10 s, and every answer was exact. Up to its last answer, each worker had run just the answered requests, in order.
Only the two lost replicas failed any, with an error that names the host.

## Sharing a machine

On a rack of 2 hosts with 16 Zen 3 cores and 64 slots each, a session of 16 workers fits one host. With TLS, eight that ran
`serve`'s load at once had p99s of 36 to 46 ms, in one run of 750 steps. One alone, with 4 cores for its workers and controller, had 37 and 42 ms.

`benchmarks/sharing.py` times sessions beside each other, and beside programs that never wait.

## Between real hosts

These hosts have 8 cores, and are 1 to 2 ms apart, on links whose speed drifts. A step is 64 hops, so one stream cannot hold the load.
16 workers on 2 hosts need several, and 107 MB/s each way. `benchmarks/roofline/sockets.py` runs the same exchanges on bare sockets. 0.8.0 has no p99 from such hosts.

With version 0.7.0 and TLS, the median step on one stream took 106 to 123 ms on such a pair, and 86 to 156 without TLS. The link decides how many steps a second they make.

Partial sums travel compressed: the benchmark's integers take 2.06 bytes each, and a model's activations 2.34 (`benchmarks/activations.py`).

## Slow hosts and restarts

These are from `oarlock bench failover`, with a standby and 16 workers on 4 hosts of 8 cores. Each is one run, on 32 cores. Only `link` had a limit on its links, and no step was lost.

| Fault | The supervisor moves after | Quiet p99 | p99 from 15 s after |
|---|---|---|---|
| `cpu` | 7.3 s | 35 ms | 33 ms |
| `link` | 8.9 s | 37 ms | 37 ms |
| `loss` | 6.4 s | 34 ms | 33 ms |

With `silence` there, the next correct step comes after 0.74 s (0.71-0.87), in three runs.

`python benchmarks/restart.py`, which needs transformers, kills one of 8 workers that run a tiny Qwen2, with no standby. On 32 cores, the next
correct step comes after 0.40 s (0.38-0.49), or 1.28 s (1.22-1.29) if a survivor is still in a long command.

## Saved values

`python benchmarks/saved.py` moves 384 MiB between two sessions, on two of the rack's hosts with 8 cores each. Times run from `save` until the other session's workers have the value.
Bare sockets join each rank to its namesake. They are open already, and check and encrypt nothing. In ms, over three rounds:

| Workers in each session, and link | Bare sockets | Through the controller | `copies=1` | `copies=2` |
|---|---|---|---|---|
| 4, plain | 128 (128-158) | 394 (370-565) | 152 (146-200) | 323 (293-325) |
| 1, plain | 409 (394-487) | 509 (483-597) | 375 (179-448) | 531 (435-703) |
| 4, plain, 10 Gbit/s | 359 (347-360) | 817 (771-880) | 413 (409-451) | 482 (469-522) |
| 4, TLS | 136 (133-147) | 839 (777-1,003) | 227 (212-236) | 612 (595-689) |

The second copy here lands on the host that restores. With 4 workers, a save with one copy takes about 45 ms, which is all that its stream waits for.
Under TLS, 250 values of 180 KiB for each of 4 ranks are saved in 0.3 s, and restored in 0.8 s. All these have `durable=False`. The script also times durable saves beside a bare write with `fsync`.

## The chat server

These figures are with SmolLM2-135M on 3 workers and the `openai` client, on 32-core machines.

`make bench-chat BENCH='--rack --only resume'` streams four chats at once, with a standby. Each worker has a host of 4 cores on [the rack](../docs/benchmarks.md#the-rack), with TLS. A lost host is cut off, and says nothing.
The table has the longest silence in any chat. Every run gave the tokens of an undisturbed one.

| Prompts | A worker is killed | A host is lost | A next turn's first token |
|---|---|---|---|
| 2,000 tokens; three faults of each kind | 0.83 s (0.82-1.35) | 1.55 s (1.49-2.60) | 0.35 s (0.28-0.43) |
| … with `--saved-tokens 0`; one fault | 18.0 s | | 3.7 to 4.1 s |
| 37 tokens; one fault of each kind | 0.34 s | 1.03 s | 0.14 to 0.16 s |

`--rack --only saving` drives the engine with no client, and turns saving on and off as it runs. The aim of under 5% is **missed**. In one run, with another benchmark on other cores:

| | Tokens a second, off / on | Cost | p99 of a step, off / on |
|---|---|---|---|
| 4 chats of 2,000 tokens | 48.7 / 46.0 | 5.4% | 106 / 109 ms |
| 32 short chats | 248 / 226 | 9.0% | 172 / 184 ms |
| Prompts of 1,024 tokens | 582 / 552 | 5.2% | |

`--only load` keeps 32 requests of uneven length open, with local workers. The first three servers ran at once, three times, and took turns on three sets of 10 cores. gloo had one later run.

| | Tokens a second | First token, p50 / p99 | Between tokens, p50 / p99 |
|---|---|---|---|
| Oarlock | 142 (142-145) | 1.0 / 6.6 s | 165 / 250 ms |
| … with `--saved-tokens 0` | 150 (144-151) | 0.9 / 6.3 s | 151 / 213 ms |
| Version 0.6.0, which saves nothing | 145 (144-148) | 1.9 / 9.9 s | 137 / 201 ms |
| gloo | 53 | 1.2 / 9.0 s | 379 / 480 ms |

## Early runs of 0.9.0

`python -m benchmarks.flap` cuts each pair of four machines for 4.5 s, under nine sessions (`--sessions 9`) with TLS, on 2 cores. None of 324 ended.
The longest wait for a step was 4.8 to 6.2 s with lost packets, and 4.5 to 4.9 s with no route.

`oarlock bench replicas` runs 32 replicas, whose set-up and update each take 1 s, under checked requests and 20,000 small commands a second. These are three runs on the rack, with TLS, and with 3 cores for everything.

| Figure | Result |
|---|---|
| All serve after | 3.9 s (3.4-4.0) |
| An update, with 16 replicas open throughout | 3.14 s (3.12-3.14) |
| A replica that fails every step is replaced after | 2.3 s (2.3-2.5). It fails 9 to 18 requests, and none after 2 s. |
| A lone replica's update beside a long request; the longest wait of any other | 2.9 s (2.9-3.0); 0.72 s (0.71-0.73) |
