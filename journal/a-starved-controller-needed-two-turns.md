# A starved controller needed two turns for everything

**Found by** CI. `test_16_workers_and_busy_loops_sharing_one_core_live[pipe]` ended with "the store did not answer rank 0". It [failed once more](the-fence-stopped-the-heartbeat.md) after the fixes here.

## What did not reproduce it

The test's workers import a module, which takes about twenty requests to the store. I logged every request that took over 1.5 s, with copies of the test on one core.

| On the core | Slowest request, s | Outcome |
|---|---|---|
| 7 copies | 1.8 | All lived |
| 3 copies, and up to 4 busy loops in POSIX sessions of their own | 3.1 | All lived |
| The same with 3 to 12 loops, and a small share of the core for the controllers' POSIX session | 6.8 | Many ended with `ControllerLost`, and none with CI's error |

The last is like a run of the suite: Linux shares a core among POSIX sessions, the workers have their own, and the controller is in the test runner's, whose weight is spread over all cores.
I first guessed at slow handshakes, and at clients that dial again too soon. The log had no second dial. **So the cause of CI's failure is inferred:** a request's limit is 6.5 s, and requests came near that only when the controller was starved.

## Two needless turns

1. [The store's lease](the-store-leases-from-its-members.md) had one question out to each member. A request that came meanwhile waited for that answer, which was too old for it, and then for another. Now the store asks again at once, and members answer in order.
2. A heartbeat was due 0.25 s after the last one's *echo was read*. A starved thread read the echo in one turn, and sent in the next. So a controller that ran every 2.6 s was called frozen after "5 s", and before that its workers' leases lapsed between heartbeats.
   It is now due 0.25 s after the last was *sent*. It still waits for the echo, which is all that [the fence](the-fence-on-a-slow-link.md) needs.

I stopped a controller with signals, and let it run for 0.2 s at a time, while its store was stopped. Four workers made requests for 22 s. Cells are the longest request in s, with a figure for each run.

| Gap between turns, s | 1.7 | 2.2 | 2.4 | 3 | 3.5 | 4.2 |
|---|---|---|---|---|---|---|
| Before | 5.3, 5.5 | 9.1, 7.2 | 15.2, 10.3 | Ended | Ended | |
| Only the first change | 3.7, 3.7 | 9.1, 9.1 | 10.3, 15.6 | Ended | Ended | |
| Only the second | 3.7 | 4.7 | 5.1 | 6.4 | 7.4 | 8.8 |
| Both | 1.9 | 2.3 | 2.6 | 3.2 | 3.6 | 8.1; three workers had 4.4 or less |

The test that failed is unchanged. A controller that gets no core for 5 s still looks frozen, which is a known issue.

**Tests.** tests/health/test_heartbeat.py, and `test_a_member_that_runs_only_now_and_then…` in tests/store/test_store_lease.py.

## What the quicker heartbeat uncovered

The simulation's seed 29 then had an error come after over 10 s. A controller with a silent link to the store was paused, ran just long enough for one heartbeat, and was paused again.
The monitor took two heartbeats with no report for a held GIL, which excuses a link. Before, that controller had sent no heartbeat in its short turn, and so was called frozen; in another phase it would have had the same excuse.
Now a held GIL counts only once a heartbeat has come *on time* with no report. I had landed the first change after only a quarter of the tests of health, and CI's script found this.
