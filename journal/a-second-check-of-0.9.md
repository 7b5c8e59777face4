# A second check of 0.9.0

This covers the first work on speed, recovery and durability, from 76b3c689. It added about 10,000 lines to the source, and the manual grew.

## Against the targets

[The runs](rows-after-the-first-speed-work.md) of most are in one entry. A star marks a figure from a few crowded cores.

| Target | Seen | Verdict |
|---|---|---|
| `serve` on 2 × 8 cores | p99 25 to 26 ms, from 30 to 35; Intel MPI 20 to 22. 94 to 108 steps a second, as before; Intel 116 to 134. **16 cores, from 6.** | Missed |
| … on 2 × 2 cores | p99 54 to 75 ms, and 48 to 65 steps, as before; Intel 39 to 53 | Missed |
| … 64 workers | 20 to 31 steps, as before, and the load does not hold; Intel 18 to 28 | Missed |
| A step's way out and back | 1.07 and 2.05 ms in one run, from 1.6 to 2.2 and 3.1 to 4.1 | Missed |
| Requests, with 32 replicas | 3,700 to 3,900 a second, from about 800 | Missed |
| Steps beside pushes | p99 7 to 12 ms, against 1.3 to 2 when quiet | Missed |
| A killed worker | 4.1 s, with a warm-up of 3. With a shadow 0.22 s, but a p99 of 739 ms while the next one computes. | Missed |
| A silent host | 10.1 and 11.3 s | Missed |
| Cold replicas | 16 in 2.2 to 2.7 times one link's time; 32 start in 3.1 to 3.4 s | Met |
| Updates | 3.1 s for 32 replicas; a wait of 0.71 s beside a long request | Met |
| Outages; a failing replica | None of 324 sessions ended*, but 4 of 30 with a lost carrier; no failure after 2 s* | Met, but for the carrier |
| A lost domain, and [lost power](a-real-loss-of-power.md) | No value lost. A large save took 0.83 to 5.7 times its limit*. | Its speed is not shown |
| A restarted controller; large fleets | | Not started |
| A wide all-to-all | [A patch](all-to-all-through-envoys.md), applied later | |

**The weak result is `serve`.** Its way out and back halved, but steps a second did not rise, and spinning between steps costs ten more cores for a twelfth to an eighth of a wait.
That default needs another look: it was worse beside busy loops, and may be what starves a shadow. [The full-size job](where-the-main-job-goes.md) was measured before this work, and not after.

## What the checks found

A record of clients' requests, in 50 runs with about 580 faults, showed no wrong byte, mixed version, lost save or leaked slot. It had no 64 workers, 512 MB sums, 2 GB shards, PyTorch or vLLM.
[This patch](record-checks-of-0.9.patch) has what was added to that checker, with its new excuses. Scripts aimed between features found more, and all of these were fixed:

| Find | Kind |
|---|---|
| A load or restore in `prepare`, on a pool that also served requests, was neither pinned nor claimed | Wrong answer, and loss |
| A stopping agent deleted a copy that it could not move | Loss |
| After one domain's agents restarted, both copies went to the other for a minute | Loss |
| On a read-only folder, whole values were called released | Wrong answer |
| A `prepare` that failed on one rank, or beside pipelines, ended every replica | False ending. The finder did not rerun the second. |
| One client's caught errors had ten sound replicas ejected | False ending |
| An update between steps froze an event loop | Hang |
| With one thread for I/O and a busy GIL, errors took up to 10.3 s | Late error |

Not looked into: an outage and then a frozen host were once blamed on the controller.

A review of changed tests restored several. One eased workload had hidden that steps lost their back-pressure, which is fixed. One known issue had been removed too soon, and is back.
**The promise about outages has a new exception,** a pause during one of over 3 s. Whether 0.8.0 survived that was not tried.

`make chaos` passed 170 of 170, on a commit shortly before the last changes to the source. `make sanitize` was stopped for time after 764 tests, a quarter of them, with no report from a sanitizer.
Not run: `make vllm`, a shadow under vLLM, the suite on 2 cores, and `disturb sleep`. Many new tests had 3 to 8 repeats, and not 25.

## Tests that failed

| Test | Cause |
|---|---|
| 71 cases of `test_plans` | A stand-in for a link lacked a new field |
| Eight about loading NumPy | A new import loaded it early |
| `test_a_send_may_wait_for_room_behind_a_busy_rank…` | It waited inside a step, which is now refused |
| `test_a_recv_that_a_signal_handler_breaks_off…[_check]` | The function that it aims at was renamed |
| `test_changed_traffic_ends_the_generation` | [A wrong cause](a-damaged-renewal-blamed-the-controller.md) |
| `test_progress_can_cancel_a_load_while_it_is_hashed` | It slowed the controller's reads, but workers now hash that load, and once finished before the first report. Each way now has a test. |
| `test_every_sum_is_of_one_version…[threads]` | [A wrong answer](threads-left-ranks-with-two-versions.md), since fixed |
| The test of a silent host, 1 run in 25; `test_bad_requests…[one key]`; `test_silent_hosts_do_not_keep_copies…`; two of `test_supervised` | A race; a slow acquittal; a wrong ranking; released parts that stayed cached. All were the product's, and are fixed. |
| `test_a_failed_preparation_costs_no_replica`; chaos seed 1000047 | Probably a race in the test; the order of two injected faults |
| 22 under the sanitizer | A new assertion about a type |
| `test_a_forked_child_neither_closes_nor_waits…` | It hung once. **Unknown.** |
| `test_a_fault_that_would_hit_the_whole_machine_is_refused[cpu-cores]`, `test_512_workers_work`, `test_a_host_that_is_slow_for_the_controller_too…`, `test_a_caller_that_reads_its_own_reply…`, and a sweep of interrupts | Once each, on crowded cores. **Not confirmed.** |

Others failed while their feature was being written, before it was merged. CI's whole script failed both of its runs, for the first three rows and for the sixth.
The suite and `make upgrade` then ran at fbc563f1, where only that sum's test failed. After its partial fix, only the tests of sending code ran.
