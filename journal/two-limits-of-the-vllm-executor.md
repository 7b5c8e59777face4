# Two wrong limits of the vLLM executor

**Found by.** An independent check of vLLM and the example servers, run by a model.

| How it showed | Cause | Fix | Test |
|---|---|---|---|
| `--max-num-seqs 2` exited with a bare `AssertionError`. | The warm-up always had three requests and 12 tokens. | It fits the limits on requests, tokens and length. | `test_no_token_is_lost_or_repeated_in_bfloat16_on_a_server_of_two_sequences` |
| A long prompt failed as "lost 4 times in a row", with ten good steps before each fault. | Losses were counted at equal lengths, which no step of a prompt changes. | A good step resets the count. | `test_a_long_prompt_outlives_four_faults_with_good_steps_between` |

That alone would let a long prompt that kills its workers in its last piece do so for ever, so the old count stays, with a limit of 12.

**Cost.** Such a prompt now costs 12 restarts in place of 4.
