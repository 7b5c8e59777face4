def fail_at_exit(status: int, /) -> None:
    """Has the process exit with `status` where it would have exited with 0, once Python has finalized."""

def mark_inherited_handlers() -> None:
    """For a newly forked process: C's exit handlers and destructors so far are its parent's."""

def skip_inherited_handlers(status: int, /) -> None:
    """When the exit comes to those, it flushes C's streams and ends with `status`."""
