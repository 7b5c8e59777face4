# Older scripts and the sanitizer, on 0.8.0

Both ran once at 8b8816b, on a loaded machine.

## Scripts that earlier versions got wrong

6 of 253 failed, and none for a new bug. The same six failed with the source of 0de9f0e. Three others need Python 3.14, conda's Python or torch 2.14, which this run did not use, so their passes prove nothing.

| Script | Judgement |
|---|---|
| `store/known18_late_with_gil` | Listed: `test_repeated_holds_of_the_gil_do_not_delay_a_silent_links_error`. The error took 19 s. |
| `torch/known23_groups_share_an_order` | Listed: process groups that share an order. |
| `commands/aio_call_blocks_loop` | Overtaken by a rule: `aio` captures its arguments at once, on the loop. |
| `service/dropped_results_pile_up_behind_a_backlog` | Overtaken by a rule: it counts results by weak references, and a watched value is freed in its order. Without those the worker's peak was 29 MiB, against 1,146. |
| `operator/workers_use_agents_editable_package` | Its agent could not find an editable Oarlock. With the package in `site-packages` it passed. |
| `sums/pipe_send_blocks_early` | It could not run, since an ordinary user could not read that Python. With Debian's it passed. |

## `make sanitize`

The sanitizers reported nothing, and 2,430 tests passed. `test_the_values_of_abandoned_gets_are_freed` failed, because AddressSanitizer keeps 256 MB of what is freed, and that test bounds resident memory.
Alone it also failed with that quarantine, and passed without it. So `make sanitize` now runs it separately, with none.
