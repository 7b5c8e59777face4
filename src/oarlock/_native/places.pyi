from typing import Any

def directory_identity() -> tuple[int, ...]:
    """That of the working directory, since another folder may have taken its name. Zeros if it is unknown."""

def is_in_place(tracker: Any, seen: list[Any], /) -> bool:
    """Whether the one item of `seen` has the present directory, `sys.path`, count of modules and
    `tracker.place`. It may be None.
    """
