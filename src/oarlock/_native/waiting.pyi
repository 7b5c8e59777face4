COLLECTIVE_SPIN_NS: int
"""How long a wait in a collective may spin before it sleeps."""

SPIN_NS: int
"""How long any other wait may spin before it sleeps."""

SLICE_NS: int
"""The longest that any wait blocks, unless the slice has been stretched."""

def slice_ns() -> int:
    """How long this process's waits block between looks."""

def stretch_slice(times: int, /) -> None:
    """Hundreds of workers on a core, each looking every `SLICE_NS`, would starve those that they wait for."""

def relax(since_ns: int, /) -> bool:
    """Yields the processor once, unless a wait that began at `since_ns` should now sleep instead."""

def may_linger(streams: int, /) -> bool:
    """Whether this thread should go on spinning for its next command, with so many streams in each worker.

    Only soon after a collective, and on a core that nobody else wants. Ask again after each `SPIN_NS`.
    """

def set_home(first: int, place: int, workers: int, allowance: memoryview, /) -> None:
    """This thread is the `place`-th of `workers` on its machine.

    Their homes start at the `first`-th core that the thread may use, counting round and round.
    `allowance` is the status table's head from `CORES` on. The process keeps the first for good.
    """
