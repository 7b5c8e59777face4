# Older bugs of commands that stay open

0.7.0 listed these. No fix was tried for 0.8.0, for these reasons.

| Test | Why it was left |
|---|---|
| `test_a_change_behind_a_new_loop_on_some_ranks_is_refused` | A command for only some ranks may be a stage whose partner is the caller's next call. Waiting for it would hang sound pipelines. |
| `test_a_change_may_come_between_stages_that_are_in_no_step` | Outside `step()`, nothing says that a second stage is to come. |
| `test_a_change_waits_for_a_command_that_is_only_slow` | No timer tells a slow command from an endless one. Waiting longer would trade a refusal for a hang. |
| `test_a_global_that_only_the_commands_function_reads_is_no_change_to_its_model` | `torch.compile` needs the function and the model to share their globals. Parting them would trade a refusal for stale compiled code. |
| `test_a_coroutines_push_holds_up_no_other_tasks_command` | The manual promises that a stream's `aio` calls keep their order, pushes included. |
| `test_a_tensor_with_gaps_keeps_its_strides` | Keeping the gaps would make each column shard take the memory of its whole matrix. |
