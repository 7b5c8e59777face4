# A review of the last tests of 0.9.0

I read every change to the tests and the source from be6f1f21 to d7178fd2, none of which I had written. The question for each changed test was whether it is as strict as before.

## Changed tests

| Test or fixture | Verdict |
|---|---|
| `no_switch_on_silence`: test_long_requests.py, the slow standby, the drain, the status, and the same in the forked child | **Weaker in one respect.** None of them silences anything, but a false silence would have failed them. tests/health/test_false_silences.py now checks that. |
| `test_each_session_is_shown…` with `_HUNG_S` at 600 | As strict. It holds a set-up on purpose and checks what is shown. `test_a_restarts_set_up_runs_alone…` checks the limit. |
| `hosts_of_a_test`, `hosts_of_a_module` | As strict. They forget only after a test or module, so what a program remembers within one is still tested. |
| Ten steps in test_fleet_bench.py | As strict. A step is due each 100 ms, so ten are the former second. The assertions are the same. |
| The `[block]` sweep | As strict for the controller, with the same places, limits and assertions. No case of this test covers its workers' full exit any more, on which it asserted nothing. |
| `test_an_update_reaches_a_shadow_though…` on the middle core | As strict. Its own replica still fills the one core. |
| test_giving_way.py | Stricter. Silences were ignored, and now one counts if a process is stopped. `shadow.kill()` comes after the last check. |
| `test_a_program_that_ends_by_an_error…` | Stricter: a longer message, at two timeouts |
| test_etcd.py, test_output.py and the imports of `syntax` | Only names that moved |
| `test_a_standby_that_was_too_slow…` | As strict. The held job still seems hung, and must still be the only one. |
| `test_on_failure_runs_one_call_at_a_time…` | As strict on overlap and count. It no longer requires the third call before the replicas serve, which is not its subject. |
| `test_a_save_that_meets_a_silent_host…` | As strict. It counts only its own failures. |
| test_requests.py | Stricter: its tasks now start late |
| test_heartbeat.py, simulated_fleet.py | Only a new word and a new field |

## False silences

On the simulated clock, a generation that is idle, sums or serves a long request is suspect at none of 400 moments. A pause of one ping causes no suspicion, and one of two seconds does.
A real session must stop being suspect while it is idle, and during a long request. That finds a silence for want of traffic, whatever the machine's speed. A brief false silence of a real command link is left to the tests that do not use the fixture.

## New tests

**`test_updates_that_have_lost_their_saves_are_mended_in_turn` depended on speed.** It raised the recorder's limit to 300 s, but left the planner's at 10 s. With set-ups of 11 s, sessions were set up one after another, and it had not ended after 100 s. It now raises the one limit that both get, and passed with such set-ups in 29 s.

**A wrong guess:** that `test_a_small_value_needs_no_thread` would near its bound of 50 threads on crowded cores. It started none in eight cases, four of them on one core.

Twenty-two of the new and changed cases gave their expected results in three runs each under `disturb pause`, on four crowded cores.

## The source

Reading found no wrong answer, loss or hang.

| Change | Why it holds |
|---|---|
| Stripes on long links | The delay comes from the agreed conditions, which are in each plan's fingerprint |
| Grants | The heartbeat stores the time and then reads the fence. `stop_granting` does the reverse, so one sees the other. |
| A small `aio.scatter` | A try that would block takes nothing from the captured values, so the second finds them |

**One risk, not measured:** workers now lower their priority above 4 to a core, where it was 32, and by up to 9 steps. That also yields to unrelated programs, and slows the workers' own heartbeats beside them.
