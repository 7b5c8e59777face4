# Waits for a `send` that nobody can foresee

**Found by** the model that was fixing failure detection, from the leads of independent checks. Each repeats on real processes, and all are open.

| How it showed | Cause | Why there is no fix |
|---|---|---|
| A `recv` was never answered, and no error came in 14 s, while the program fetched the sender's values. | A rank's own fetches and commands are its progress. | A program that saves a rank's state and then has it send issues the same commands. `test_a_ranks_own_work_among_them_is_progress` is one. |
| A `recv`, a slow push for a third rank, and then the `send`: the sender "did not start" its command. | Only a push for the sender is its progress. | A program that never sends looks the same until the push ends. `test_no_other_push_hides_a_hang` is one. |
| A `recv`, 400 commands of 200 KB for a third rank, and then the `send`: the same error. With 70 there is none. | The receiver has finished none of them, so the queue fills and the `send` cannot be issued. It is a real deadlock. | It needs a queue for each rank, or one with no bound. Not attempted. |

**Why no rule can be right for both.** Take a program that issues a `recv`, keeps the workers busy for 11 s, and then issues the `send`. Take another that never issues it.
For those 11 s every process does the same in both, and no member has hung. So a monitor that reports the second within 10 s ends the first.

**A rule that was weighed.** Only work that was issued before the wait began, or in the waiter's step, would be progress. That reports both hidden `recv`s.
But it ends every stage that waits in a lasting loop while its sender is given other commands, which the manual allows. `test_a_ranks_own_work_among_them_is_progress` and
`test_a_send_may_wait_behind_another_ranks_full_queue` are such programs. `command_timeout_s` still bounds the wait.

**Tests.** Three expected failures: `test_the_senders_own_fetches_hide_no_recv_that_will_never_be_answered`, `test_commands_that_keep_the_queue_full_hide_no_recv_that_will_never_be_answered`
and `test_traffic_for_a_third_rank_may_come_between_a_recv_and_its_send`.
