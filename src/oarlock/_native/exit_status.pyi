def fail_at_exit() -> None:
    """Has the process exit with status 1 where it would have exited with 0, once Python has finalized."""
