# An agent that is PID 1 drops an early SIGTERM

It is open, and shown by a test that holds Python's start in a PID namespace.

**Cause.** The kernel drops a signal to PID 1 unless it has a handler, and none of Oarlock's code has run yet.

**Why it was left.** Nothing records the dropped signal. A native launcher would only shorten the gap. The agent holds no session or value by then, and an init process avoids it.

**Test.** `test_an_agent_that_is_pid_1_obeys_a_sigterm_during_pythons_own_start`, an expected failure.
