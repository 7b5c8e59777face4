# Checking the fixes of 0.8.0

Three independent checks of 0.7.0, each run by a model, made 35 finds: one of clients' records, one of the store and the operator's tools, and one of the clients and connectors.
Five more tried to break the fixes, and made about 50. **Over half of those were regressions,** so a fix that has had no such check should not be trusted yet.

Three fixes were undone, each because it did something new for the program where it could have refused:
making a class's shared object one, interrupting a survivor's command, and signalling a script's children.

## Scripts of known bugs

At 9ac5d03, 138 of the 142 scripts that 0.7.0 fails were run. Three for vLLM, and one that needs Python 3.12, had passed earlier.

| Kind | Still fail |
|---|---|
| Lost data, wrong answers and security | 5 of 80. Four are listed. The fifth expects a `TypeError` from the call, and gets [the worker's](a-copied-function-forgot-its-attribute.md) as a `CommandError`. |
| The rest | 10 of 58, all listed |

## Tests that failed in full runs

| Test | Cause |
|---|---|
| `test_a_save_goes_on_beside_other_commands` | The records of imports changed `num_keys()`. It leaves them out now. |
| `test_wait_tensor_waits_for_an_eager_operation` | An earlier test's failure in the shared session now refuses plain messages. The fixture recovers, which could hide a refusal. |
| `test_commands_that_fail_for_want_of_a_withdrawn_result_refuse_no_sum` | [It required a sum over half a step.](a-withdrawn-input-left-half-a-step.md) |
| `test_100_sessions_leave_descriptors_threads_and_memory_level` | [The allocator's arenas](arenas-passed-for-a-leak.md) |

## Changed tests that a check called weaker

- `test_cuts` now covers only format 1. `test_exact_cuts` has format 2.
- Two thirds of `test_depth_model`'s seeds use an update's block, since an error in `exclusive` now ends the generation.
- Tests of pipelines that go on after an error do so only inside `step()`, and the sweep of Ctrl-C in a block accepts an ending.
- `test_last_writes` lost the cases of the interruption that was undone.

## Gaps that have no test

A module's class change refused a step that awaited another thread's step. It was only a lead. The others are mended.
