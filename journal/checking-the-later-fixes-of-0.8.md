# Checking the later fixes of 0.8.0

Three more independent checks, each run by a model, made 36 finds at 899036f: one of clients' records, one of the operator's tools, and one of the clients and connectors.
The record had 335,000 operations and 301 faults, with 64 workers, 512 MB sums and 2 GB pushes. Its slowest error took 8.9 s. None of that check's 12 finds needed a fault: they were where two features meet.

Three checks then made 38 finds in the fixes, and a fourth made 14 in the fixes of those. About half were regressions each time, as [before](checking-the-fixes-of-0.8.md). Nothing after 688ccdd has had such a check.

Four fixes were undone: two ways of telling that an update had caught an error, blaming a slow finalizer, and passing large first messages around a held GIL.

## Scripts of known bugs

They ran at 0b33728, beside other work. Three for vLLM were not run, and one that needs Python 3.12 had passed earlier.

| Kind | Still fail |
|---|---|
| Lost data, wrong answers and security | The same 5 of 80 as before |
| The rest | 4 of 58, all listed |

Two more failed once, and then passed twice. One lets 60 values expire in 8 s, so the load probably made its saves too slow.
In the other, a new session took the slots of a service whose host was cut off for 10 s. **That cause was not found, and it has no test.**

## Tests that failed

| Test | Cause |
|---|---|
| `test_every_sum_is_of_one_version_whatever_changes_on_other_streams` | [A class changed between two passes.](a-class-changed-between-two-passes.md) |
| `test_one_error_clears_the_commands_that_needed_its_result_on_any_stream` | A regression of the fix for other streams' swaps, in half its runs |
| Two in `test_depth_under_trouble` | One patched a function that had gained an argument. One expected an ending where a refusal now comes first. |
| `make chaos`: 7 runs of 420 (seeds 5, 6, 69, 3000000 twice, 3000003 and 3000008) | Probably a load of 130 to 250, since the checker itself lagged by up to 8.7 s. Each passed later under less. |
| `make chaos` at 53fc0e1, on a quiet machine: seed 70 of 150 | [Its load was one that the manual refuses.](the-fault-runs-sent-a-plain-message-after-a-raise.md) |
| `test_a_save_that_failed_while_its_agent_was_out_of_reach_keeps_nothing` | Its stand-in for a function lacked a new argument. |
| `test_a_request_that_one_replica_cannot_load_ends_nothing` | It raced with the news of its error, which now refuses other streams' sums. A gate holds that back. No independent check has read this change. |
| `test_past_the_most_entries_the_least_recently_used_goes` | It timed out once at a load of 200. By itself it takes 16 s, as in 0.7.0. |
| Repeats of new tests of frees, upgrades, `busy` and split racks | Four real races, each mended |
| Two new tests of held receivers | They timed out while workers imported their module under load, and now import it first. |
| The new test of SIGTERM under vLLM | vLLM may abort the request first. It now accepts that. |

## Changed tests that a check called weaker

- Three expected failures on bad requests were replaced by tests that required the refusal. They are back, beside those.
- Where a fix was undone or cut back, its new test followed: two of markers of format 1, early TLS messages, and the update that gives way. Three cases became expected failures.
- The tests of SIGTERM under vLLM, and of half a step whose error nobody can get, accept more outcomes.

## Leads with no test

- A random mix of a depth, 2 MiB sends, bad requests and swaps inside steps ended in a cycle of waits in 2 runs of 7, and later in 2 of 4. It had [three causes](a-swap-inside-a-step-deadlocked-two-streams.md).
- A vLLM logits processor whose state depends on real logits was not rebuilt after a fault. [It now is.](a-processor-forgot-the-real-logits.md)
- A frozen relay blocks `print`, and a save of 27 s was lost once. [It has since been reproduced, and has a test.](a-lost-relay-cost-its-scripts-their-saves.md)
- Dropped objects that are not plain data now wait for a whole line: 519 MiB against 54 in one trial.
- `test_an_update_may_leave_a_gather_of_fetches` and the test of an undone drain also pass without their fixes.
