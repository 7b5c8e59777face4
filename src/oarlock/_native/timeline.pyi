from typing import final

LATENCY_BOUNDS_S: tuple[float, ...]

@final
class Timeline:
    """One stream's commands, from `Numbering.post` until all their own ranks are known to have finished."""

    @property
    def unfinished(self) -> int: ...
    @property
    def peak(self) -> int:
        """The most that were unfinished at once, since `take_peak`."""
    def note_waiting(self, commands: int, /) -> None:
        """Has `peak` count so many more, which have no numbers yet."""
    def take_peak(self) -> int: ...
    def oldest_s(self) -> float:
        """The age of the first unfinished command, or zero."""
    def acknowledge(self, done: list[int], /) -> None:
        """Takes the last command that each rank has finished. Hearing the same again changes nothing."""
    def backdate(self, number: int, since_s: float, /) -> None:
        """Times an unfinished command from an earlier `time.monotonic()`."""
    def histogram(self) -> tuple[list[int], float]:
        """How many commands fell in each of the spans that `LATENCY_BOUNDS_S` part, and their total time."""
    def drop_unfinished(self) -> None: ...
