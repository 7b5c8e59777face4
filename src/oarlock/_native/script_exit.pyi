def prepare_to_stay() -> None:
    """Chooses where C's `exit` may stay: after the handlers and destructors registered from now on."""

def stay_after_exit(
    done: memoryview,
    moved_ns: memoryview,
    idle: memoryview,
    stage: memoryview,
    ended: memoryview,
    command: int,
    last_stage: int,
    at_once: bool,
    /,
) -> None:
    """Has `exit` ignore signals, release file locks, show `last_stage` and `done`, and await `ended`.

    `at_once` does that now, keeping the GIL, and then calls `_exit(0)`.
    """

def discard(pipe: int, counter: int, /) -> None:
    """Reads the pipe to its end, without the GIL, and adds the bytes' number to an eventfd."""
