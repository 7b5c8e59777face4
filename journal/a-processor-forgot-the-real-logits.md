# A logits processor forgot what it had learned from real logits

**Found by.** The model that wrote [the first replay](vllm-state-that-a-request-lost-or-gained.md), which noted it as a limit. It had no row or test.

**How it showed.** A processor chose each token from all those that the model had preferred so far. After a killed worker, a preemption, or another request's fault, the very next token differed, with no error.

**Cause.** An adapter's processor was shown stand-in logits for the earlier tokens. A processor of the whole batch was shown nothing.

**Fix.** On a server with processors of its own, a fault makes each request a new one. Workers are told which token to choose until it has caught up, and the scheduler keeps those from the client.
Its grammar, seed and thinking budget begin again with it. A request that is set aside for a suspect begins again too. On the same workers, a request keeps its adapter's processor.

| Option | Why not |
|---|---|
| Fail every request that has a processor | Most have no state, and nothing tells which requests a processor of the whole batch acts on. |
| Fail one whose processor reads the stand-in's values | One that keeps a single token's logit reads it too, and has no state. |
| Compute the earlier logits in one pass | A processor sees them only after the grammar's mask and the other processors. |

**A mistake in that fix.** An independent check of it, run by a model, killed a second worker while 24 requests caught up. All became suspects, and caught up one by one.
Now two lost steps make a suspect only at the same token (`test_requests_catch_up_together_after_a_second_fault`).

**Cost.** On such a server, every request's pause is as long as its tokens took. One that kills its workers after its first token gets twelve tries, not four. Other servers pay nothing.

**Not Oarlock's.** When vLLM preempts a request, a processor of the whole batch is told that it left and joined, as on vLLM's own executor. What it keeps then is up to it.

**Later.** [The pieces of a prompt](a-processor-saw-the-pieces-of-a-prompt.md) and [a grammar's state](a-grammar-stayed-ended.md) also changed a replay.

**Tests.** `test_a_processor_keeps_what_it_has_learned_from_real_logits`, whose three cases failed before, and `test_a_request_that_begins_again_goes_on_from_the_tokens_that_it_had_drawn`.
