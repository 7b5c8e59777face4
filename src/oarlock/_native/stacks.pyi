def guard_stack_dumps(number: int, /) -> None:
    """Call it once, after `faulthandler.register(number)`. A dump then stops at a bad pointer."""

def signal_thread(process: int, thread: int, number: int, /) -> bool:
    """Signals one thread, by its native id. Returns whether it exists."""
