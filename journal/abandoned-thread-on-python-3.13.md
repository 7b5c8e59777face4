# `close` succeeded over an abandoned thread on Python 3.13 and 3.14

**Found by** the first run of the whole suite on those versions. Until then only chosen tests had run there.

**How it showed.** A worker's thread that outlasted `close` was named on stderr, but the worker exited with 0, so `close` returned
and a supervisor reported no failure. Whatever the thread had still to save was lost.

**Cause.** The alarm that ends the wait raises inside `threading._shutdown`. Up to 3.12 that wait is Python, and the exception
reaches its caller. From 3.13 on it is C, which prints the exception and returns. The exit status rested on catching it.

**Fix.** The alarm records what it abandons, and the status follows from that.

**Tests.** `test_a_thread_that_never_ends_is_named_and_loses_no_data` and
`test_a_workers_thread_gets_the_old_sessions_time_or_is_reported[too long]` fail without it on 3.13 and 3.14. They pass either way on 3.11.
