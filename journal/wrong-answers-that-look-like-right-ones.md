# Wrong answers that make the calls of right ones

**Found by** the project's own known issues. All four stay open.

**Cause.** The runtime sees commands, their order, their errors and their messages. It does not see what a function means. Each case has a correct twin in which all of those are the same, so any rule treats both alike.
The twins are in `tests/collectives/test_lookalikes.py`, and 0.7.0's manual allows each.

| How it shows | Its twin | Expected failure |
|---|---|---|
| A program gets a plain swap's error, goes on, and sums weights of 1 and 100. | It handles a bad request, and sums each rank's count of tokens, 1 and 100. | `test_a_program_that_gets_a_plain_swaps_error_and_goes_on_mixes_nothing` |
| A swap in `step()` passes a message and fails in the last stage. The next request mixes the weights. | A request does so, and the next adds up the stages' counts. | The same row of the README |
| Outside a step a stage skips its `send`, and the `recv` takes the next one's value. | The sender's first command only prepares, and its second sends. | `test_a_send_that_is_skipped_outside_any_step_shifts_nothing` |
| Another thread's plain command swaps between a step's stages. | It is a health probe. | `test_a_plain_command_of_another_thread_changes_nothing_between_a_steps_stages` |

Comparing the workers' memory would not separate the first two, whose twins write the same bytes. Only the program can say which it means, and it has the means: `exclusive` for a swap, and `step()` for a request.

**A fix that failed.** For the last case, a rule can delay the twin and need not refuse it. In a prototype, a plain call waited for its stream's half-issued steps, as a change to a class does: for 2 s, after which the rest of the step was refused.
The swap was then refused in time. But with a probe every 0.2 s, three of three steps that lasted 3 s were refused, so no retry could succeed. An `aio` probe cannot wait, since the step's next call queues behind it: one every 20 ms had 35 of 200 short steps refused.
Without the prototype, and on 0.7.0, none was. Waiting with no limit hangs a step that awaits such a call, and letting it through after the wait permits the mixture again. Nor would any of these cover other streams.

**Nor would deferring it do,** which was weighed on paper. The call could return at once, and its command be numbered when the step ends. But a step may wait for a thread that gets such a call's result, as the twin does.
The command must then run between the stages, or one of the two must be refused, or both hang. The first mixes a swap whose result is got, and the others break the probe. A hang would not even be reported, since no worker would be waiting.
