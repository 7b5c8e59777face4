# A worker crashed as it exited

**Found by.** An independent check of the record of clients' requests, run by a model.

**How it showed.** Twice in about 15 clean closes of 64 workers with 16 streams, a thread with no Python state died of SIGSEGV
while the main thread was in C's `exit`.

**Cause.** A thread that has dialled has used OpenSSL, which frees its share in a destructor as the thread ends. Python's `join`
returns before that, and OpenSSL's exit handler frees the same memory. A plain program with no Oarlock crashed in 2 of 3,036 exits
if its threads had computed an HMAC, and in 0 of 3,288 if not. The worker's own crash was not caught in a debugger.

**Fix.** An exit handler that runs before all others waits until no other thread is running, for about half a second at most.

**Not kept.** Waiting in Python was not built. It gives up the GIL, so another thread could begin to end just after the last look.

**Also.** A second check found the same crash when a daemon thread was in a matrix product as OpenBLAS was torn down. The same wait covers a
product that ends within it.

**Test.** `test_exit_handlers_wait_for_a_thread_that_is_ending` in tests/host/test_exit_time.py.
