# Compiled code kept an earlier call's globals

**Found by** an independent check of the clients and connectors, run by a model.

**How it showed.** A script's function that reads a global was passed to a command, which handed it to `flex_attention`, `torch.cond` or a compiled function in a `Ref`. As the global went 1, 2, 3, the answers were 1, 1, 1.

**Cause.** Our hook guarded a traced function's globals through the very dict that it had when traced. The next call's copy has the same code and a new dict. Code is renewed only if torch has seen it as an outermost frame.

**Fix.** The guards read `__globals__` through the function itself. Where torch has no way back to the function, the code is marked as seen, and so renewed. Marking it always would be simpler,
but then every call compiles anew, and `flex_attention` raises at the ninth.

An independent check of this fix, run by a model, found two gaps. Code was marked by its id, but torch may hand over an equal code object, so a factory's lambda still went stale. And a generator was always renewed.

**Still open.** The first test showed exactly that error for a function that calls another of the script. Its earlier copy is in a cycle with its globals, and so still holds the code, which is therefore renewed.
The answers are right until torch's limit, and then it raises under `fullgraph`, or runs eagerly. No fix was tried.

**Cost.** None was seen.

**Tests.** `test_compiled_code_that_a_worker_keeps_sees_the_globals_of_each_calls_argument`, and the expected failure `test_an_argument_that_calls_a_helper_is_not_compiled_anew_for_each_call`.
