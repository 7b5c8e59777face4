def note_sigterms() -> None:
    """Call it each time that Python has just installed a handler for SIGTERM."""

def last_sigterm_ns() -> int:
    """By `now_ns`, or 0 if none has been noted."""
