from collections.abc import Callable

from oarlock._native.aliases import Bytes, Frames, Payload

class Ring:
    """Bytes from one writer. With `count` 2 its one reader bounds it; with 1 it has any number."""

    def __new__(cls, memory: memoryview, stride: int, count: int, index: int, /) -> Ring: ...
    def write(self, data: Bytes, /) -> int:
        """Takes what fits, and wakes readers who are asleep but not those who poll."""

    def write_frame(self, kind: int, detail: int, number: int, payload: Payload, /) -> bool:
        """Encodes a frame in place, if all of it fits."""

    def wake(self) -> None: ...
    def read(self, limit_bytes: int, /) -> bytes | None: ...
    def frames(self, enough_bytes: int, /) -> Frames:
        """Like `split`. Part of a frame stays in the ring, and `wait` then waits for the rest of it."""

    def gather(self, rings: tuple[Ring, ...], /) -> Frames:
        """All the whole frames of each of `rings`, which need not include this one."""

    def peek(
        self, rings: tuple[Ring, ...], room_bytes: int, resumes: bool, /
    ) -> tuple[list[memoryview], bool]:
        """Like `gather`, but as bytes in place, with only the headers checked. They last until `release`.

        It stops after the frame that fills the room, and says whether it left any. If it `resumes`, it gives
        only frames that the last call left.
        """

    def release(self, rings: tuple[Ring, ...], /) -> None:
        """Lets the writers reuse what the last `peek` gave."""

    def wait(self, room_bytes: int, spin_ns: int, poll_ns: int, sleep_ns: int, /) -> bool:
        """Spins, then polls, then sleeps. Returns whether there is so much room, or with 0, any input.

        A poll is a timed sleep that only `wake` cuts short. A reader that has caught up, and does not spin,
        polls whatever has come since.
        """

class Numbering:
    """The last command's number, and the cost of all so far: each one's size, and at least `least_cost`."""

    number: int
    spent: int
    limit: int
    least_cost: int
    barred: int
    """The identity of a thread that is treated as if `limit` left no room."""
    generation: object
    """Once its `cause`, a plain attribute, is not None, no limit leaves any room."""
    timeline: object
    """A `Timeline`, which gets each command that has a `noted` whose `mask` is not None."""
    def post(
        self,
        write: Callable[[bytes], object],
        kind: int,
        detail: int,
        payload: Payload,
        noted: object,
        limit: int | None,
        /,
    ) -> int:
        """In one step, numbers a frame, writes it and sets `noted.last`, unless that is None.

        Returns the number. If `spent` would pass `limit`, by default its own, it does nothing and
        returns minus the cost. `write` must be native: an unbounded ring's, or a queue's `append`.
        """
