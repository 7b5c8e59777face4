# `Supervisor.close()` in a signal handler hung the program

**Found by.** An independent check of the operator's tools, run by a model.

**How it showed.** About one SIGTERM in eight, in a loop of `current().send(...)`, left `current()` blocked for ever.

**Cause.** The caller's thread changed the supervisor's state under a re-entrant lock, so the handler closed everything in the
middle of that.

**Fix.** Callers take no lock and change nothing. They read which session serves, or send the scheduler one message, look again
whether the supervisor is closed, and wait on a bare lock. A forked child's `close` does nothing, and its waits raise.

**Test.** `tests/fleet/test_supervisor_waits.py`: `test_a_signal_handler_may_close_the_supervisor_at_any_step`, with the tests of
Ctrl-C and of a fork beside it.
