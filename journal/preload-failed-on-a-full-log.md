# A preload that printed was refused when the agent's log was full

**Found by.** An independent check of the operator's tools, run by a model.

**How it showed.** With the agent's output on a full disk or a closed pipe, a `print` in a preloaded module raised.

**Cause.** Templates write to the agent's output with Python's usual streams.

**Fix.** Theirs skip what cannot be written, as the agent's log does.

**Test.** `tests/fleet/test_host_fitness.py`: `test_a_preload_may_print_though_the_agents_log_is_full`.
