class Counters:
    """`count` growing numbers, `stride` bytes apart. `lease` holds the time until which `index` may write."""

    def __new__(
        cls, memory: memoryview, stride: int, count: int, index: int, lease: memoryview, /
    ) -> Counters: ...
    def may_answer(self) -> bool:
        """Whether the lease holds, and this is no forked child."""

    def leased(self) -> bool: ...
    def finish(self, value: int, /) -> bool:
        """Sets this process's counter and, 64 bytes on, the time. Only under the lease, not in a fork."""

    def reached(self, value: int, yield_ns: int, /) -> bool:
        """Whether all have reached `value`, after waiting for at most `yield_ns`."""

    def reached_by(self, index: int, value: int, yield_ns: int, /) -> bool: ...
    def sleep_until(self, value: int, /) -> bool:
        """Whether this worker's own counter has reached `value`, after sleeping for at most a slice."""

    def values(self) -> list[int]:
        """Ordered after this thread's earlier writes, and before its later reads."""
