# A third check of 0.8.0

Three independent checks, each run by a model, made 14 finds at 8b8816b: one of clients' records, one of the operator's tools, and one of the clients and connectors.
The record had 447,000 operations and 258 faults, with TLS, 64 workers, 2 GB shards, 512 MB sums and pauses of 30 s. It lost no confirmed value. The operator's check lost one in two ways, both now fixed.
The README worked from a clone, a wheel and a git URL, and the examples of 0.7.0's manual gave the same output.

Three checks then made 26 finds in the fixes, and a fourth made 5 in the fixes of those. About half were regressions, [once more](checking-the-later-fixes-of-0.8.md).
Most were in code that guesses from a program's text or frames: markers, signal handlers, imports and an update's catches. 443ed55 has had no such check.

## Scripts of known bugs

They ran at f2bb731, and the three for vLLM at 63a8ac7. The same 5 of the losses and wrong answers fail as before, and the same 4 of the rest.
Of the eleven programs that guard the rules of steps, the one with `run_in_executor` gets [its refusal](a-value-keeps-to-its-step.md).

## Tests that failed

| Test | Cause |
|---|---|
| `make chaos` at fd779c7, in many runs, until it was stopped | [A wait for scripts' programs](a-successful-job-killed-its-compressor.md) also delayed a session's `close`. All 150 runs passed at a546e55. |
| `test_metrics_count_a_lease_that_lapses`, once, beside the fault runs | **Not found.** The generation ended and its slots were freed, but no lapse was counted. The first guess was that the test's dropped session began to close. Sixty more runs passed, twenty of them with the pause at other instants. |
| `test_a_sum_that_follows_the_news_of_such_a_request_is_refused_only_until_its_error_is_got`, 8 times in 25 | The new test waited neither for its model nor for the right news. |
| New tests of a starved swap, 2 in 25, and of a returning host, 6 in 25 | Gaps in their fixes, both mended |
| `test_the_values_of_abandoned_gets_are_freed`, under `make sanitize` | The sanitizer keeps freed memory. That test now runs without its quarantine. |

## Changed tests that a check called weaker

- The gate in `test_a_request_that_one_replica_cannot_load_ends_nothing` forces one order. The test before it now has the other.
- [The fault runs' pipelines](the-fault-runs-sent-a-plain-message-after-a-raise.md) are in steps where a raise is planned.
- Tests of markers with no source, or beside much data, now expect a refusal.
- The test of a stalled holder has since been made stricter, with no further check.
- Harder cases replaced two forms of signal handler, and a split step that only fetches.

## Leads with no test

- `load_checkpoint` cuts fused tensors whose names it does not know, such as `in_proj_qkv` and `input_linear`, just as the rule says.
- The manual has two silent caveats with no row: tensors travel without their gradients, and with `py_modules` an old value can meet new code if a module's function assigns that global.
- An object whose `__dict__` is its class's dict arrived as two.
- One vLLM request timed out after 200 s, under priority scheduling and faults in a row. Its guidance backend may keep state through a reset.
- Three Ctrl-Cs were swallowed in a `WeakSet`'s callback, whose owner was not traced.
- Restarting every agent while a supervisor keeps weights waits for ever, by the code.
