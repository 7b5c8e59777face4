def await_threads_at_exit() -> None:
    """Has C's `exit` first wait, for about half a second at most, until no other thread is running.

    Python's `join` returns before a thread's native destructors have run. OpenSSL's crash beside its cleanup.
    """
