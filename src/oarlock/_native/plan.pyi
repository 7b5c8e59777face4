from collections.abc import Callable
from typing import Any, final

from oarlock._native.aliases import Bytes

MAX_MEMBERS: int

@final
class Step:
    """One step of a collective. It names its memory by regions: (buffer, start, stop), in bytes."""

def local_step(kernel: int, inputs: tuple[tuple[int, int, int], ...], out: tuple[int, int, int], /) -> Step:
    """Reduces `inputs`, in order, into `out`. With a kernel of 0 it copies the first."""

def fit_steps(
    steps: tuple[Step, ...], room_bytes: int, row_bytes: int, sent: list[int], received: list[int], /
) -> None:
    """For steps that only move parts of `room_bytes` each. Has them move parts of so many rows instead.

    It changes the steps, so they must not be running.
    """

def place_steps(steps: tuple[Step, ...], room_bytes: int, spans: object, /) -> None:
    """As `fit_steps`, but what was planned in the i-th `room_bytes` of any buffer goes to the i-th span.

    `spans` is a contiguous array of int64: their starts, and then their stops.
    """

def run_steps(
    steps: tuple[Step, ...],
    source: Bytes,
    result: Bytes,
    scratch: Bytes,
    tag: int,
    spin_ns: int,
    report: Callable[[int, int, int], object],
    /,
) -> bool:
    """Runs the steps without the GIL, and returns whether an integer overflowed.

    After each time slice, and on any fault, it calls `report(outcome, culprit, detail)`. It goes on unless
    that raises. The outcomes are in plan.h. A wait spins for at most `spin_ns` before it sleeps.
    """

class Runner:
    """From runner.c: runs a group's plans, and shows them in the status table. `Communicator` has its hooks.

    Each method first finishes the stream's nonblocking collectives, to keep the order. It returns only if
    the lease holds, and raises `OverflowError` if an integer overflowed.
    """

    running: Any
    entered_ns: int
    compared: int
    reductions: dict[tuple[object, ...], Any]

    def __init__(
        self,
        health: object,
        worker: object,
        words: Bytes,
        lease: Bytes,
        in_collective: Bytes,
        conditions: Bytes,
        version: Bytes,
        cursor: Bytes,
        counts: Bytes,
        members: Bytes,
        spin_ns: int,
        overlapping_spin_ns: int,
        borrows_slots: bool,
        /,
    ) -> None:
        """`cursor` is a command and its next serial number. Entering adds one to `counts[members]`.

        The first word of `conditions` chooses a plan's schedule, and a plan that `recounts` writes it.
        If any member's `version` is not its `compared`, all call `_compare` after the plan.
        A run that begins while another stream is in a collective spins for `overlapping_spin_ns`.
        """

    def run(self, plan: tuple[Any, ...], source: Bytes, result: Bytes, /) -> None: ...
    def run_at(self, plan: tuple[Any, ...], address: int, /) -> None:
        """In place. The caller vouches for the memory, and keeps it alive."""

    def repeat(self, name: str, op: str, x: Any, out: Any, /) -> Any:
        """Runs the `_Call` in `reductions[name, op, x.dtype, x.shape]`, and returns `out` or a new array.

        Returns None at once if there is none, or if `x` and `out` cannot be used as they are.
        """

    def forget_reductions(self) -> None: ...

worlds_by_stream: dict[object, Runner]
"""By the health of a stream, the runner of its group of all workers."""

def repeat_allreduce(args: tuple[Any, ...], named: dict[str, Any], /) -> Any:
    """`repeat` on the caller's stream, with the arguments of `allreduce`. It declines a guest's call."""

def set_up_repeats(sample: object, saving_signals: set[int], /) -> bool:
    """Returns whether that array is laid out as NumPy 2's are. Until one is, `repeat` always declines.

    It also declines to write to an `out` while `saving_signals` has any.
    """
