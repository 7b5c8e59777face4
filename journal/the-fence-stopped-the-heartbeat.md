# The store's fence stopped the heartbeat

**Found by** CI, in the same test as [before](a-starved-controller-needed-two-turns.md). Two transports of `test_16_workers_and_busy_loops_sharing_one_core_live` failed together.
One had "the store did not answer rank 11". The other had "at close, rank 7 was killed before it had exited". The three transports run at once, on one core, so it holds 48 workers and 9 loops.

## What the second error said

Its output lacked the relay's line "killed after 7 s of exiting". So the relay had given the one second of a fault, while the controller believed in a close. And 14 of 16 workers had exited in that second, so they were not the starved ones.

[The store's lease](the-store-leases-from-its-members.md) had brought that in. To stop granting, an ending shut the heartbeat's socket, slept for up to 50 ms, and only then had the I/O thread tell the store why.
A controller that needed 5 s for those steps was called frozen. A thread that takes the GIL for 7 s at that point gives CI's exact error, with no crowd.

## Three changes

| Change | Why |
|---|---|
| The fence stops only the grants. Heartbeats go on until the store has been told, as in 0.8.0. | The above. If Ctrl-C lands behind the fence, the I/O thread now finishes the ending, which the missing heartbeat used to do. |
| One write answers all the asks that wait, and carries the heartbeat if that is due | Each grant was a write, which wakes the store, which takes the core. So 16 asks could cost 16 turns, and no heartbeat left until all were answered. |
| The store sends a receipt every second for a request that waits for its lease | That wait was counted against the link, and made the client dial again after 2.5 s. Whoever owes the grant has a deadline of its own, on the same connection. |

I did not time them apart. The first has a test that fails without it, and the other two are why the first call below got shorter.

## Trials

Each run has the three copies on one core of a busy machine. Figures are seconds for the first call, which makes 12 requests to the store on each worker.

**A starved controller.** Its POSIX session has a low priority, and busy loops have sessions of their own.

| Niceness; loops | 0.8.0 | Before | With those three |
|---|---|---|---|
| 17; 1 | 1.8 to 4.8 | 3.6 to 10.6, in two runs | 5.6 to 10.6 |
| 14; 3 | | 2.2 to 15.7 | 1.9 to 14.5 |
| 15; 3 | 1.4 to 8.7 | No result in 280 s. Then 42 and 45, and **CI's error at close** | 4.0 to 21.8 |

**A slow core.** Threads share it equally, and a real-time loop takes a part, as a hypervisor would.

| Part taken | 0.8.0 | Before | With those three |
|---|---|---|---|
| 70% | 3.4 to 19 | | 11 to 26 |
| 75% | | 2 of 3 ended, one with **CI's error of the store** | 18 to 28 |
| 80% | 10 to 36, and none of 6 ended | 6 of 9 ended | 11 of 15 ended |
| 86% | 2 of 3 ended | 3 of 3 ended | |

So on a fifth of a core, 0.8.0 lived and this did not. A turn there takes about a second, and the lease makes a request five turns in place of three. Ranks drift 7 s apart, or leases lapse on their way.
I took that for an extreme case, and nearly stopped there.

## What did not help, at 70 to 80%

| Trial | Outcome |
|---|---|
| A waiting client looks around every 150 ms | 15 to 39 s, against 15 to 26 |
| Short turns for the store and the heartbeat's thread | 17 to 26 s, against 11 to 20; 4 of 6 ended at 80%. They have used up their share, so they are not eligible. |
| Workers give way from 4 a core, and not 32 | 41 to 48 s, and 4 of 6 ended. The workers are as short of time as the store. |

I first guessed that one process waited for seconds behind others' yields. On a whole core the longest wait was 0.3 s.

## The case that CI probably has

Why did CI fail twice, and six runs of the same script by hand never? Linux gives a POSIX session one share of a core, except for the first, whose *threads* each get one. My runs were in a session of their own, where the nine loops split a share.
If CI's are in the first, each loop weighs as much as a whole session of 16 workers, which gets a twelfth of the core. I cannot see CI's session, so that is inferred. But with each loop in a session of its own, **all three copies failed, with the three changes, and 0.8.0 lived.**

A twelfth is 80 ms a second, and an idle session of 16 used about 50 on that machine. A first call needs about 450. So small costs decide: workers that wait for the store woke every 20 ms, and starved the store that they waited for.

Cells are the copies that ended. *More* is the number of further loops, in sessions of their own.

| | None more | 3 more | 6 more | 8 more | 9 more |
|---|---|---|---|---|---|
| 0.8.0 | 0 of 6 | 0 of 12 | 0 of 3 | 3 of 12 | 3 of 24 |
| Before | | 4 of 6 | | | |
| With those three changes | 5 of 6 | 2 of 3 | | | |
| And a store's client looks around every 150 ms | 0 of 3 | 1 of 3 | 2 of 3 | | |
| In place of that, workers have a niceness of 8 | 0 of 3 | 0 of 3 | 0 of 3 | | |
| Both, with rarer receipts; workers give way and wake less from 8 a core | | 0 of 12 | | | 4 of 9 |
| … from 2 a core | | 0 of 12 | | | 3 of 9 |
| … from 4 a core | | 0 of 12 | | | 9 of 21 |
| **And the records of imports need no lease,** as now | | | | **0 of 12** | 4 of 15 |
| The same, with half the niceness | | | | 4 of 12 | |
| The same, with none, and slices of 20, 80 or 160 ms | | | | 30 of 36 | |

With one more loop, which is the most that the suite itself pins there, none of 24 copies of the final source ended, and 4 of 6 from before did.

So it now bears about what 0.8.0 did. The first call still takes up to twice as long there, since the store and the relay no longer skip their ticks. I did not find why it does so badly with no niceness, even without the lease.
Nor did I repeat the slow core, where niceness had not helped.

**Imports need no lease,** because a worker ignores the store's errors there: once the generation has ended, their records mean nothing. The flag is on the runtime's own client, so a program's request with the same key still waits.

**Two costs,** which a check of clients' records found. Receipts let a client outside the session wait for 10.6 s, if a relay froze and then the store. Such a client has no lease to bound it, so it now ignores them.
And if a thread takes the controller's GIL just behind the fence, requests wait for it, and then get the ending. That is a known issue.

**Tests.** The crowded test is unchanged. tests/health/test_heartbeat.py, and the last five of tests/store/test_store_lease.py. One of those at first used a fixed name for its socket, and failed 19 of 25 runs beside copies of itself.
