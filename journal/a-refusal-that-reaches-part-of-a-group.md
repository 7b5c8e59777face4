# A refusal or a failure that reaches only part of a group

**Found by** the project's own known issues. All stay open, and none gives a wrong answer.

| How it shows: `CollectiveMismatch`, because | Expected failure |
|---|---|
| A refused group skips a wider collective. | `test_a_refusal_of_a_groups_sum_ends_no_step_that_goes_on_to_a_wider_one` |
| One rank of a stage has its `recv` refused for an unseen error, and skips the stage's collective. | `test_an_unseen_error_on_part_of_a_later_stage_ends_nothing` |
| So does a stage's only rank with a link, after a bad request. | `test_stages_whose_leaders_alone_send_outlive_a_bad_request` |
| A failed command's job enters a collective on only some ranks. | `test_a_failed_commands_job_may_be_far_behind_on_one_rank` |

**Cause.** The other members are already inside the collective, and nothing can call one off.

**Why it is left.** No fix was built. Members would have to agree, between hosts, on which of their bytes and counts belong to the abandoned call, and a mistake would pair the wrong sums. Today's error is prompt, and names the rank and what it raised.
[Standing in with dummy data](a-failure-revokes-messages.md) was weighed too.

**A hang beside it.** A failed command's thread is [refused](communication-belongs-to-a-command.md), and may die of that. Nothing shows that a later command waits for it on a queue, so only `command_timeout_s` reports that.
Ending the generation for each such death would end it for ordinary bad requests. `test_a_command_hears_that_a_failed_commands_thread_was_refused` is its expected failure.
