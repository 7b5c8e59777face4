# Checking the tests that 0.9.0 replaced

**Problem.** 0.9.0's rules make some old programs illegal, so their authors rewrote or deleted tests. A test that is replaced must be as strict as before.
A model that wrote none of those changes read every changed line of the old tests, of `chaos/` and of the manual's guides and promises. Files that are wholly new were only consulted.

## Counts

These are test functions, without their parameters, at ec3351cd. Later commits were read up to 26f40696. 0.8.0 had 2,823.

| What became of it | Tests |
|---|---|
| Changed under the same name, mostly to `use()`, `step()` or `key=` | 305 |
| Moved to another file | 7 |
| Renamed or deleted | 109, of which 14 were expected failures |

Each of those 14 now passes, is refused by a tested rule, or is still an expected failure under another name. Nine cases were weaker, and one of them hid a wrong answer.

## The wrong answer

In 0.8.0 `sys.path` changed only between commands. [Fixing shared state](shared-state-is-fixed.md) let each stream carry the path instead, since "ranks are already held to one version of each module".
That holds for one file, and not for one name. The controller put a folder with a second `layer.py` first on its path, while another stream's command ran. Rank 0 had imported the old file, and rank 1 then imported the new one.
Their sum was 101, with no error. The real 0.8.0 gave 2. The manual had dropped the promise, and the changelog did not say so.

Only the last of these options was run.

| Option | Outcome |
|---|---|
| Restore the barrier | It brings back the waits behind loops that the rule removed. |
| The controller refuses a path that shadows any name | Two folders that both have a `utils.py` would have every call refused, though nobody imports it. Hosts may have other files, too. |
| Refuse the import only in commands that are older than the change | The program's retry would mix the two, since rank 0 keeps its module. |
| Compare by name in the store | Installed packages are not recorded there, and a checkout often shadows one. |
| Refuse a name for which any two paths differ | The first draft. It would also refuse the old file, which every rank takes if the controller has imported it. A rank that skips a version of the path would miss a difference. |
| **From a second stream or a depth, a worker imports only the first file that a name has meant** | Chosen. It needs no message, and refuses only an import that happens. Until the path or a chosen file changes, it searches nothing. It was not timed. |

## The weaker cases

| What was lost | Now |
|---|---|
| 1. No command sees two versions of the path | `test_a_change_of_path_under_another_streams_command_gives_its_ranks_no_two_files`, and the fix above |
| 2. Random changes, and Ctrl-C at each step of one, ran on one stream only | Both run with several too. Refusals are allowed, and mixed sums are not. Changes stop once the streams open, so that case asks for over 5 versions, and the other for over 20. |
| 3. A change whose first call could not be pickled, and the mutable variables behind a helper or `global`, had no test of their refusal | Two tests in `test_shared_state.py` |
| 4. Nor had a withdrawn call's mutable variable, or a call that was captured before the first depth | Two tests in `test_depth_under_trouble.py` |
| 5. The case of an overtaken `aio` call with an unchanged mutable variable was dropped. It is now refused. | The case asserts the refusal. |
| 6. A stage that is withdrawn at its call was no longer followed by natively issued calls while the line's thread is late | `test_nor_does_a_natively_issued_one_while_the_lines_thread_is_late` |
| 7. Every failed update could raise any of three types, and the text could match a traceback's lines of source. Reading a task's error by a thread's future became a failure, with no test. | Each case has one type, only messages count, and that failure has a test. |
| 8. No test opened markers that 0.8.0 saved in a named tuple, a mapping proxy, an `OrderedDict` or a nested dict | `held_markers`, recorded with 0.8.0's source |
| 9. An `irecv` that is posted a request ahead was tested only in steps | It runs between tagged bare calls too. |

Cases 2 to 9 found no bug.

## What was left as it is

- **One ending is new.** 0.8.0 refused another thread's `recover()` after a bare stage had raised. Now the next stage can wait until `WorkerStuck`. It is a [known issue](../docs/known-issues.md), with an expected failure.
- **The fault runs lift the refusal of `exclusive()`** on a supervisor's session, by a private flag. Their load and checks are the same, and `test_only_set_up_and_updates_may_open_exclusive` tests the rule. Supervised swaps are checked by `chaos/update_client.py`.
- **They no longer leave a child for `close` to kill,** since that now raises. Faults still do, and tests in `tests/host/` check the kill at a close.
- **One wait grew from 20 tries to 60 s,** in `test_an_error_whose_ref_another_stream_freed_first_counts_as_lost`. Its calls are now steps, whose lost error ends a generation after 5 s and not at once.
- **Generated scripts run on one stream.** They change their classes, which several streams refuse.

## One test was too narrow

`test_a_rank_that_skipped_its_swap_runs_nothing_while_the_values_stream_is_behind` asked for the words "failed alike", and failed in 6 of 24 runs under load.
All six had "could not load", which 0.8.0's test asked for. Both reports are true, they race, and they have one type, rank and cause. The test accepts either, and still checks those three.
