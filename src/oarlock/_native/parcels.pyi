def has_wanted_deliveries(within_ns: int, /) -> bool:
    """Whether a `BatchWriter` would lately have left a batch to the thread."""

def expect_deliveries(is_expected: bool, /) -> None:
    """True comes before the thread starts. After False it writes what it has, and returns."""

def deliver_parcels() -> None:
    """The thread's whole work, for which it needs no GIL. One at a time."""

def are_writes_left() -> bool:
    """Whether the latest small batch was left to the thread. A flush then costs next to nothing."""
