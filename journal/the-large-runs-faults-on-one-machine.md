# The large runs' faults on one machine

**Found by** [the runs on 10 and 101 machines](wide-sessions-in-a-full-fleet.md). These trials had 18 cores that other work shared, at load averages of 110 to 290. Each ran once, and the benchmark had TLS.

**Moves with no slow host.** Hosts on the same cores are never compared, so 18 agents were held to three sets of six cores. Six sessions made no move, whether steps took 15 ms or fell over 10 s behind. But neither did they under 0.7.0, so this does not show that [the mended cause](a-share-of-cores-looked-like-a-slow-host.md) was the only one.

A later trial had the large run's crowding: up to 11 agents of 8 slots on each of two sets of 8 cores, default shares, and the benchmark's sessions with 8 workers on each set. Runs took 70 to 90 s, and other work shared the cores.
None of the ten had a move, an unused replacement, an error or a wrong answer. So the moves are still not reproduced.

| Sessions; commands a second each | Idle cores of 16: 0.7.0; 0.8.0 | The worst session's median step | The slowest step |
|---|---|---|---|
| 8; 3,000 | 6.1; 6.0 | 7; 8 ms | 0.12; 0.27 s |
| 6; 10,000 | 0.9; 0.4 | 60; 806 ms | 0.4; 4.8 s |
| The same | 0.5; 1.6 | 131; 53 ms | 1.2; 2.4 s |
| 8; 20,000 | 0.8; 0.4 | 3.2; 16 s | 9.6; 26 s |
| The same | 1.0; 0.4 | 0.6; 10 s | 8.0; 13 s |

Overload alone thus gives steps of over 8 s with no error. 0.8.0 fell further behind in both overloaded pairs. The other work varied, so these runs cannot say why. The gap [did not repeat](healthy-overload-on-0.8.md).

**Sessions that were counted as struck.** A replacement that was never used had no time of leaving, so the benchmark took it to be live for ever. It now counts only generations that answered or failed, and no session that served throughout. The test is `test_a_session_is_not_struck_by_the_loss_of_a_replacement_that_it_never_used`.

**Their steps of over 8 s.** We guessed that a lost replacement holds up the serving session. It does not: with a spare's host frozen, during its set-up or after it, the slowest of 1,554 steps took 80 ms.
With 72 agents and no cores to spare, steps took up to 14 s with no move at all. Those three sessions set up replacements because a host was slow, so that host is the likely cause. That is not shown.

**Wide starts that fail with `HostLost`** are still open. Of 12 sessions on 72 agents, the one of 72 workers failed three starts, each because an agent or relay did not answer within 6.5 s, and then served.
We guessed that agents' watching of cores held them up, but starts failed with `OARLOCK_CORES=shared` too. A process that gets no core cannot be told from a frozen one, which `test_a_session_outlasts_a_crowd_on_its_core` shows as an expected failure.
