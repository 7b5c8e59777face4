# A thinking budget repeated tokens

**Found by.** An independent check of vLLM and the example servers, run by a model.

**How it showed.** After a killed worker, a request with `thinking_token_budget` got the start of its closing phrase twice, or the whole phrase again in its answer.

**Cause.** vLLM builds that state from the prompt alone whenever a request joins the batch, and then moves it on once for each step.

**Fix.** The state is shown every length of the output exactly once, so that it catches up after any preemption. Each search for a phrase then needs only the end of the output.

**The other options.** Of the fields of `SamplingParams`, seeds were already restored. Penalties, `bad_words` and `min_tokens` read the output's tokens, and grammars and stops live in the engine.
Watermarks and trace replay need the model runner that is refused. One's own logits processor is [replayed too](vllm-state-that-a-request-lost-or-gained.md).

**Cost.** A replay takes one call for each earlier token.

**Tests.** vllm_checks/test_thinking.py compares 500 seeded answers with vLLM's undisturbed state, and `test_a_thinking_budget_goes_on_where_it_was` kills a worker.
