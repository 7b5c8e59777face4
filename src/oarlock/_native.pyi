"""The native module. A buffer is anything contiguous, including an array of any dtype."""

from collections.abc import Callable, Mapping
from typing import Any, NoReturn, TypeAlias, TypeVar

import numpy as np
from typing_extensions import Buffer

_Bytes: TypeAlias = Buffer | np.ndarray
_Payload: TypeAlias = _Bytes | list[Any]
_Guard: TypeAlias = tuple[Callable[..., Any], tuple[Any, ...], Any]
_T = TypeVar("_T")
_Frames: TypeAlias = list[tuple[int, int, int, bytes | bytearray]]

PATIENCE_NS: int
"""How long a wait in a collective yields the processor before it sleeps."""
YIELD_NS: int
"""How long a wait yields the processor before it sleeps."""
SLICE_NS: int
"""The longest that any wait blocks, unless the slice has been stretched."""
SENDERS: int
"""How many threads may swap beside a collective's own."""
MAX_PARTS: int
"""A payload may be a list of this many buffers, which are joined."""
MARSHAL_VERSION: int

def checksum(data: _Bytes, /) -> int:
    """CRC32C. Like the functions below, it releases the GIL from 512 KiB up."""

def verify(payload: _Bytes, expected: int, /) -> None:
    """Raises `CorruptFrame` unless the checksum is as expected."""

def encode(kind: int, detail: int, number: int, payload: _Payload, /) -> bytes: ...
def encode_header(kind: int, detail: int, number: int, payload: _Bytes, /) -> bytes: ...
def decode_header(header: _Bytes, limit_bytes: int, /) -> tuple[int, int, int, int, int]:
    """Returns kind, detail, number, payload length and payload checksum. Raises `CorruptFrame`."""

def split(data: _Bytes, limit_bytes: int, /) -> tuple[_Frames, int]:
    """Returns the whole frames at the start of `data`, verified, and how many bytes they took.

    Except in kind 0, a payload of 4 KiB or more is a `bytearray`, on which arrays need no further copy.
    """

def is_plain(value: object, /) -> bool:
    """Whether it is exactly an int, float, bool or None, or a str or bytes of length at most 65,536."""

def marshal_value(value: object, limit_bytes: int, /) -> bytes | None:
    """None if `value` is not plain, or comes to more than the limit."""

def pin(space: memoryview, kind: int, number: int, value: object, /) -> bool:
    """Overwrites `space` with a frame of the marshalled value, if that is plain and fits."""

def unpin(space: memoryview, number: int, /) -> tuple[int, int, int, Any] | None:
    """The frame that `pin` wrote, unmarshalled, unless it has another number or fails its checksum."""

def marshal_call(
    functions: dict[object, tuple[_T, int, tuple[_Guard, ...]]],
    function: object,
    args: tuple[object, ...],
    kwargs: dict[str, object],
    limit_bytes: int,
    /,
) -> tuple[_T | None, bytes | None]:
    """Returns the first of the function's entry, if it has one and its guards hold, and then a payload.

    That is the entry's number with `args`, marshalled, if they are plain and there are no `kwargs`.
    """

def fold(recipe: int, out: _Bytes, sources: list[memoryview], /) -> bool:
    """Folds contiguous sources in order. Returns whether an integer did not fit. `out` may be a source."""

def width(recipe: int, of_output: bool, /) -> int:
    """Bytes in one element of a recipe's input or output."""

def swap(
    views: tuple[Mapping[int, memoryview], Mapping[int, memoryview]],
    fds: _Bytes,
    totals: _Bytes,
    kind: int,
    tag: int,
    flags: int,
    sender: int,
    /,
) -> int | list[tuple[int, int]] | tuple[int, int, int]:
    """Sends and receives one frame for each entry of two dicts, by peer, for at most a slice or two.

    `fds` has two C ints for each peer, to read and to write, and `totals` two 64-bit counts of the bytes so
    moved. The views must be contiguous, and stay alive until the swap is done. Returns everyone's flags when
    it is; a list when it must be resumed, of each awaited frame's peer and, if it is being read, when it
    last moved, or empty if bytes moved; or what went wrong, the peer, and the errno or bytes received. The
    collective's own thread gives 0 as `sender`. Its senders count from 1, and sleep at once when they wait.
    """

def resume_swap(sender: int, /) -> int | list[tuple[int, int]] | tuple[int, int, int]: ...
def carry(state: _Bytes, span: _Bytes, fd: int, sending: bool, lender: int, address: int, /) -> int:
    """Works on one end of a span for a slice or two, without the GIL. Returns 0, an errno, or -1 at a hangup.

    `state` is four 64-bit numbers, at first zero: the bytes moved, those that a sender has summed, their
    checksum, and whether the memory of the process `lender` could not be read at `address`.
    """

def pour(ring: Ring, heading: bytes, data: _Bytes, at: int, kind: int, detail: int, number: int, /) -> int:
    """Writes any `heading` as a message with `detail`, and `data` as frames of `kind`, for at most a slice.

    It starts at byte `at` of the two together, and returns where it got to.
    """

def drain(ring: Ring, into: _Bytes, at: int, number: int, /) -> int:
    """Fills `into` from what `pour` wrote, and returns likewise. Raises `CorruptFrame`."""

def slice_ns() -> int:
    """How long this process's waits block between looks."""

def stretch_slice(times: int, /) -> None:
    """Hundreds of workers on a core, each looking every `SLICE_NS`, would starve those that they wait for."""

def set_patience(patience_ns: int, /) -> None:
    """Puts another time in the place of `PATIENCE_NS`, for this process."""

def relax(since_ns: int, /) -> bool:
    """Yields the processor once, unless a wait that began at `since_ns` should now sleep instead."""

def beat(stamp: memoryview, lease: memoryview, period_ms: int, grace_ns: int, /) -> NoReturn:
    """Without the GIL, keeps writing the time to `stamp`. Ends the process `grace_ns` after `lease`."""

def ping(fd: int, frame: bytes, period_ms: int, /) -> None:
    """Without the GIL, keeps sending `frame` until the socket fails or is shut down."""

class Counters:
    """`count` growing numbers, `stride` bytes apart. `lease` holds the time until which `index` may write."""

    def __new__(
        cls, memory: memoryview, stride: int, count: int, index: int, lease: memoryview, /
    ) -> Counters: ...
    def leased(self) -> bool: ...
    def finish(self, value: int, /) -> bool:
        """Sets this process's counter, if the lease holds and this is not a forked child."""

    def reached(self, value: int, yield_ns: int, /) -> bool:
        """Whether all have reached `value`, after waiting for at most `yield_ns`."""

    def reached_by(self, index: int, value: int, yield_ns: int, /) -> bool: ...
    def values(self) -> list[int]:
        """Ordered after this thread's earlier writes, and before its later reads."""

class Ring:
    """Bytes from one writer. With `count` 2 its one reader bounds it; with 1 it has any number."""

    def __new__(cls, memory: memoryview, stride: int, count: int, index: int, /) -> Ring: ...
    def write(self, data: _Bytes, /) -> int:
        """Takes what fits, and wakes readers who are asleep but not those who doze."""

    def wake(self) -> None: ...
    def expect(self, within_ns: int, /) -> None:
        """For that long, readers who wake by themselves yield rather than doze again."""

    def read(self, limit_bytes: int, /) -> bytes | None: ...
    def frames(self, enough_bytes: int, /) -> _Frames:
        """Like `split`. Part of a frame stays in the ring, and `wait` then waits for the rest of it."""

    def commands(self, enough_bytes: int, marshalled: int, /) -> list[tuple[int, int, int, Any]]:
        """Like `frames`. A payload of up to 256 bytes comes unmarshalled, if its kind has a bit set in
        `marshalled` and its detail is 0."""

    def drained(self, rings: tuple[Ring, ...], /) -> bool:
        """Whether `gather` would find nothing new."""

    def gather(self, rings: tuple[Ring, ...], /) -> _Frames:
        """All the whole frames of each of `rings`, which need not include this one."""

    def wait(self, for_room: bool, yield_ns: int, doze_ns: int, sleep_ns: int, /) -> bool:
        """Yields, then dozes, then sleeps. Returns whether there is something to read, or room to write.

        A reader that has caught up, and does not yield, dozes whatever has come since, until `wake`.
        """

class Numbering:
    """The last command's number, and the cost of all so far: each one's size, and at least `least_cost`."""

    number: int
    spent: int
    limit: int
    least_cost: int
    barred: int
    """The identity of a thread that is treated as if there were never room."""
    def post(
        self,
        write: Callable[[bytes], object],
        kind: int,
        detail: int,
        payload: _Payload,
        noted: object,
        forced: bool,
        /,
    ) -> int:
        """In one step, numbers a frame, writes it and sets `noted.last`, unless that is None.

        Returns the number. If `spent` would pass `limit` and this is not `forced`, it does nothing and
        returns minus the cost. `write` must be native: an unbounded ring's, or a queue's `append`.
        """

class Island:
    """Each method that reads a round first waits one slice for it, and returns a status.

    That is -1 when done, and -2 when done with some member's flag or an overflow. Otherwise nothing has
    happened: it is the index of a member that lags, or `count` plus that of one whose tag differs.
    """

    def __new__(
        cls,
        memory: memoryview,
        stride: int,
        count: int,
        index: int,
        berths: memoryview = ...,
        berth_bytes: int = 0,
        /,
    ) -> Island:
        """With `berths`, a member's slots are at the offset there that the sixth word of its line gives."""

    def resume(self) -> None:
        """Carries on from this member's counter, after other memory has been mapped at the same address."""

    def meet(self, tag: int, /) -> int:
        """A round with no bytes. It posts once, and is called again until done."""

    def post(
        self, data: _Bytes, start: int, stop: int, piece_bytes: int, tag: int, flag: int, step: int, /
    ) -> None:
        """Starts a round with pieces of `data[start:stop]`, `step` bytes apart or, with 0, adjacent."""

    def fold_into(
        self, recipe: int, piece: int, piece_bytes: int, items: int, out: _Bytes, at: int, /
    ) -> int:
        """Folds the first `items` of every member's piece number `piece` into `out[at:]`."""

    def fold_mine(
        self, source: _Bytes, mine: _Bytes, tag: int, recipe: int, start: int, stop: int, piece: int, /
    ) -> int:
        """Deals elements `start` to `stop` out, `piece` to a member, and folds this one's into `mine`."""

    def share_mine(
        self, mine: _Bytes, out: _Bytes, tag: int, flag: int, size: int, start: int, stop: int, piece: int, /
    ) -> int:
        """Fills elements `start` to `stop` of `out`, which have `size` bytes, with every member's `mine`."""

    def reduce(
        self, source: _Bytes, out: _Bytes, tag: int, recipe: int, start: int, stop: int, piece: int, /
    ) -> int:
        """`fold_mine` and then `share_mine`. All three post once, and are called again until done."""

    def reduce_pooled(
        self, source: _Bytes, out: _Bytes, tag: int, recipe: int, start: int, stop: int, piece: int, /
    ) -> int:
        """`reduce` in one round, in which any member folds any piece. The memory needs one more stride.

        While it waits for pieces that others have claimed, it returns this member's own index.
        """

    def collect(
        self, out: _Bytes, start: int, stop: int, piece_bytes: int, piece: int, first: int, step: int, /
    ) -> int:
        """Copies piece `piece` of members `first` onward into `out[start:stop]`, `step` bytes apart."""
