# Text in bfloat16 after a fault

**Found by.** An independent review of the manual's caveats, run by a model. It noted that text in bfloat16 changes after a lost worker, while the fault tests ran only in float32.

**The question** was whether Oarlock causes that. These are how many of ten greedy GPT-2 answers, of 80 tokens on two workers, differed from a first run of all ten together. Each case ran once.

| Case | vLLM's own executor | Oarlock |
|---|---|---|
| The same again | 0 | 0 |
| One at a time, with no fault | 10 | 10 |
| Preempted after 20 tokens, by `/reset_prefix_cache` | 10 | 10 |
| A worker killed after 20 tokens | not run | 10 |

So in bfloat16 vLLM has no one text for a request: it depends on how its steps were batched. Nothing was changed.

**Test.** `test_no_token_is_lost_or_repeated_in_bfloat16_on_a_server_of_two_sequences` has the model count, which has no close choices, through a fault.
