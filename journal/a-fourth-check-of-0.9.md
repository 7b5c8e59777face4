# A fourth check of 0.9.0

This covers the work from be6f1f21. No wrong answer or loss is new, and the README's two wrong answers are still open. Most of the speed work measured limits, and moved no target.

## Against the targets, and what is in the way

| Target | Seen | In the way |
|---|---|---|
| `serve` on 2 × 8 cores | Not rerun: a p99 of 22 to 24 ms against Intel MPI's 19 to 23, with level steps. **Missed.** | [Bare C takes 70% of our time](fewer-instructions-in-a-sum.md) |
| … on 2 × 2 cores | Not rerun: 59 to 67 ms, and 1.6 times its steps. **Missed.** | From 64 KiB, the cipher, packing and checksums are 80% of our gap to bare C |
| … [64 workers](the-limit-of-64-workers.md) | 26 to 31 steps a second, against 27 to 30. It does not hold, and is level with 0.8.0. **Missed.** | Bare C would make about 50, by estimate, and the target needs 53 to 59. Part of our gap is not timed. |
| … [between two machines](serve-between-two-machines.md) | A third of the packets. The median p99 is 1.6 times bare sockets'. **Missed.** | Probably three wake-ups for a hop; not timed |
| A step's way; steps beside pushes | Not rerun. **Missed.** | [As before](a-third-check-of-0.9.md) |
| [Requests, with 32 replicas](where-a-request-goes.md) | 5,920 a second, and 11,150 with one. **Missed.** | The GIL: 176 µs a request, where 100 are allowed |
| A killed worker, with a shadow | 68 to 96 ms; with earlier runs, 5 of 7 are under 100. One p99 was 3.6 times quiet. **Borderline.** | |
| [A silent host](a-silent-hosts-ten-seconds.md) | 10.0 to 11.4 s, against 9.3. **Missed.** | Probably waiting requests, which take the senders' GIL |
| [A large durable save](saves-on-disk.md) | 1.08 to 1.21 times its limit. Met. | |
| [900 and 5,100 hosts](five-thousand-hosts.md) | The first passed, but recovered in up to 19 s. The second **failed,** with 7 errors from one robbed machine, and recoveries of up to 36 s. Neither lost a value. **Missed.** | Stolen time, and searches in turn. Three fixes came after the runs. |
| No figure 10% worse than 0.8.0's | [Both that seemed so are level](two-figures-that-seemed-worse.md) on a quiet machine. On crowded cores the store is 10 to 19% slower. | Probably its lease, which fixed a wrong answer |

No change was large enough to repeat [the table at full size](where-the-main-job-goes.md). The source is 18,000 lines larger than 0.8.0's, where the aim was smaller, and the manual is not half its size.

## The closing checks

The final source is eaac5964.

| Check | Outcome |
|---|---|
| CI's script | Passed at be6f1f21, and on the final source. There its threads had about the weight that [CI probably gives them](the-fence-stopped-the-heartbeat.md), and `make vllm` ran beside it. |
| [The record of clients' requests](the-closing-record-of-0.9.md) | No wrong answer, loss or hang. Only two of 64 workers had shards of 2 GB. |
| `make chaos`, `make sanitize`, `make upgrade` | 170 of 170, 2,973 and 20 passed, on the final source |
| `make vllm`; `make demo` in a fresh clone | 47 passed at d7178fd2, before three small changes to the source; ran on the final source |
| [A reader with only the manual](a-newcomer-reads-the-manual-of-0.9.md) | Wrote the service, at be6f1f21. Its one bug, an update that failed beside a lone stream, is fixed. |
| [A review](a-review-of-the-last-tests-of-0.9.md) | Up to d7178fd2. **Nobody else has read the later changes to the store's client.** |
| Two cores | **Only 684 tests ran, and two failed:** see below |

## Tests that failed

[The search for rare failures](rare-failures-of-0.9.md) has its own, and the other entries have those of their drafts.

| Test | Cause |
|---|---|
| `test_16_workers_and_busy_loops…`, in CI | [The product's, and fixed](the-fence-stopped-the-heartbeat.md). Both errors were reproduced; that CI's scheduling matches the trial's is inferred. |
| `test_one_of_64_killed…[8 hosts]` and `test_a_close_that_kills_a_writer_raises[(0,)]`, on two cores beside four other test processes | **Open.** The first lost its store as it started, and the second's worker missed its second to exit. Both passed 3 of 3 alone there. Joins still wait for every host's lease, which may make the first worse than in 0.8.0. |
| `test_status_names_the_host_whose_real_link_is_slow`, at a load of 400 | It names no link while both hosts' cores are crowded, and does once they are not. Unchanged. |
| `test_an_interrupted_call…[block]` | It met its 240 s on crowded cores, and now takes 45 to 67 |
| Seven in a first `make sanitize` | Beside my busy loops, with a package that each worker compiled anew. It is now compiled once, and they passed. |
| `test_machines_run_their_shares…`, two of `test_shards.py`, and `test_moved_arrays…[10 hosts]` | Once each, at loads of 130 to 190. Starvation is a guess. |
| `…ends_by_an_error_leaves_its_slots…`, 2 in 25 | An agent's greeting ignored slots that were set aside. Fixed. |
| `test_giving_way.py` | One test killed its worker just before `close`; fixed. `…gets_no_second_stop` failed once under pauses, probably by a known issue. |

## Open, and not in the known issues

- Over TCP, 64 workers' first `allgather` takes 8.6 s.
- After a held GIL, `close` once blamed unfinished commands where there were none.
- Identical kept pushes, side by side, stalled for 3 s in 2 of 276.
- Large saves and pushes still wait for huge pages in the worker.
