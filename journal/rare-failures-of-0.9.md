# Rare failures of 0.9.0

Seven runs of CI's script in a row failed, each in one to three different tests of 7,500. 0.8.0 and 76b3c689 had passed reliably, so I searched the 461 test functions that were added or changed since then.

## What finds them

All runs were on five crowded cores, with 7 to 16 pytest workers. A pass over the changed tests takes a quarter of an hour there, so plain repeats could not find what fails one run in twenty.

| Method | Cases | Failures |
|---|---|---|
| Plain runs | 486 | 0 |
| Every 2 to 5 s, stop a quarter of the processes, or all, for 0.3 to 1.2 s | 650 | 5 |
| Sleep 0.1 or 0.3 s before most lines of the test function, by `sys.settrace` | 465 | 3 |
| Both, on tests that were changed during the search | 28 | 1 |
| `disturb pause`, on the tests of health, the record and the store | 913 | 1 |
| Reading tests for races, and the source for state that outlives a test | | 7 suspects, of which 3 were then made to fail |

Sleeping between a test's lines costs no CPU, and finds a race in one pass. Reading found what depends on the tests that ran before, which no repeat of one test can.
I also tried to collect margins with pytest's `enable_assertion_pass_hook`. It compares large passing values as text, so six cases ran into their time limit. Those are not counted as failures above, and it gave no margins that I used.

## Causes

| Test | Cause | Shown by | Change |
|---|---|---|---|
| `test_copies_moves_and_repairs_keep_a_value_in_two_domains[agents]` | A program remembers each address's domain for good. Linux picks such ports from about 7,000, so after 500 agents 9% of new ones are believed to have an earlier agent's domain. | 1 of 3 failed with half of all ports remembered | A fixture forgets each test's hosts |
| `test_a_save_that_meets_a_silent_host…` | Likewise for an address's last failure | Reading | It counts failures from its own start |
| `test_it_reports_a_rate_for_tasks_and_threads…` | **The product's.** `bench requests` divided by zero if its clients began after the duration, which is 50 ms there. | A sleep of 60 ms | Each client sends at least one request. The test keeps the sleep. |
| `test_each_replica_of_a_service…`, `test_a_skipped_command…` | They served for a second, which the first step could use up | A sleep of 1 s | They serve ten steps |
| `test_a_standby_that_was_too_slow…` | It called every job hung. If it was slow to undo that, a restart was abandoned while it held the old session, and the new one leaked. No real restart seems hung, since it is not in the program's code. | 3 of 31 under stops, and 3 of 3 with a sleep of 0.3 s; then 0 of 3 | Only the held job seems hung |
| `test_each_session_is_shown_with_its_role…` | It holds a standby's set-up while `oarlock status` starts. After 5 s the supervisor rightly starts a third session. | Twice on crowded cores | That limit is raised. It passes with 6 s before each command. |
| `test_on_failure_runs_one_call_at_a_time…` | A retry could reach the barrier before the third failure was reported | Reading | It counts set-ups |
| `test_an_update_reaches_a_shadow_though…` | It pinned its host to the core that other tests fill with busy loops | Reading | It takes the middle core |
| `test_a_forked_child_neither_closes…`, `test_a_drain_leaves_the_only_open_replica…`, `test_an_update_that_fails_on_the_second_session…`, and that of the slow standby | They count on which session serves, and a silence of 0.75 s rightly causes a switch | Once each under stops. The first one's error names a switch; the rest are inferred. | `no_switch_on_silence`, only for tests that silence nothing |
| `test_an_interrupted_call_holds_up_no_other_thread…[block]` | It restarts 191 times, and each waited for its workers' full exit. That took up to 208 s of its 240. | Side by side, 0.87 s a restart before and 0.30 after | Its workers leave in an exit handler |

**A wrong guess:** that a core which is wanted between two commands would fail the tests of lingering. All 75 crowded runs passed.

## Still open

- **`test_no_session_ends…`** lost one session under stops. Its outage lasts 3.6 s, and with a pause the promise is 3 s. So a stall of about a second, at the wrong moment, still fails it.
- **Other tests with a standby or a shadow** can still meet a switch on silence. Turning it off everywhere would hide false silences.
- **Retries outlive their tests.** In 183 cases, five ports were dialled about a hundred times each during later tests, by the thread for saved values. A later listener can get such a port. I saw no failure from that.
- **`test_silent_hosts_are_not_waited_for_a_second_time`** took 3.06 s of its 3, with up to 0.6 s of my sleeps inside. It is unchanged.
- **`test_status_names_the_host_whose_real_link_is_slow`** named no host in 300 s, in its one run under `disturb pause` on full cores. **Unknown.** Either the crowding or the new rule for crowded fleets may hide a slow link.
- **`test_moved_arrays_match_numpy_among_many_nodes`** failed once, at a load of 150: a worker sat for 7 s in the kernel, faulting in pages. Not reproduced.

## A review of the late fixes

I read these against the promises and with their tests, and found no broken promise and no weaker test.

| Fix | Note |
|---|---|
| The bounds of a restore | A search that begins after its last moment, 8.75 s, has only its own limit. So a stall of 0.75 s there could cost seconds. I could not make the tests reach that. |
| The first appointment of a link | It only raises a timeout sooner |
| The monitor's rule for a held GIL | It excuses less than before, and needs a heartbeat on time since the last report |
| The store's queue of grants | It is right only if each question gets one answer, in order. A relay withholds one only as it ends, and then withholds all. |
| A heartbeat's period | It still waits for the echo, which is what the fence needs |
| Notes of a record from any version | A note is plain data, whose later fields have defaults, and agents run none of it |
