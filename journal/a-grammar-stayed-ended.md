# A grammar stayed ended when its request began again

**Found by.** A lead from [an independent check](a-third-check-of-0.8.md), run by a model.

**How it showed.** With vLLM's guidance backend and a logits processor that has state, a request with `ignore_eos` lost its worker after its grammar had ended. Its next token differed, with no error.

**Cause.** [The replay](a-processor-forgot-the-real-logits.md) called the grammar's `reset`. Guidance's leaves its `terminated` flag set, so the processor saw the replayed logits with no mask.

**Fix.** A replay gets a new grammar, from any backend.

**Cost.** The engine compiles each replayed request's grammar again, unless the backend has cached it.

**Test.** `test_a_grammar_that_had_ended_begins_again_with_its_request`, which failed before.
