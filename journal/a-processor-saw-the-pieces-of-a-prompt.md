# A logits processor saw the pieces of a prompt

**Found by.** An independent check of [the replay](a-processor-forgot-the-real-logits.md), run by a model.

**How it showed.** A processor of the whole batch kept state from each call. After a killed worker, a request with a long prompt went on with other tokens, and no error. With no fault, its tokens also depended on what else was in the batch.

**Cause.** vLLM calls such a processor for each piece of a prompt, and throws those logits away. The pieces depend on the prefix cache, which a fault empties.

**Fix.** Each of a server's own processors gets a batch of its own, with only the requests that are about to get a token, and hears of that batch's changes. That replaces a special case for adapters.

**Cost.** A step whose rows differ from vLLM's copies their logits twice for each such processor. That was not timed. `update_state` now comes after the forward pass.

**Tests.** `test_a_processor_of_the_whole_batch_sees_the_same_pieces_of_a_prompt_again` and `test_a_processor_of_the_whole_batch_follows_requests_that_come_and_go`. Both failed before.
