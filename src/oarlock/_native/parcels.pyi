def has_wanted_deliveries(within_ns: int, /) -> bool:
    """Whether a `BatchWriter` would lately have left a batch to the thread, since any dismissal."""

def call_deliverer() -> bool:
    """True if there is none. The caller must then have `deliver_parcels` called, once."""

def deliver_parcels() -> None:
    """The thread's whole work, for which it needs no GIL."""

def dismiss_deliverer() -> None:
    """Has any that has been called write what it has, and return."""

def are_writes_left() -> bool:
    """Whether the latest small batch was left to the thread. A flush then costs next to nothing."""
