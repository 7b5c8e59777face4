def fail_at_exit(status: int, /) -> None:
    """Has the process exit with `status` where it would have exited with 0, once Python has finalized."""
