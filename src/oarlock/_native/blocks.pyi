from contextvars import ContextVar
from typing import Any, ClassVar

class Ending:
    """How a `with` block has ended."""

    inside: ClassVar[ContextVar[Any]]
    """A subclass gives it. It has a tuple of blocks, each of which is an `Ending`, or has one as `ending`."""
    @property
    def closed(self) -> list[object]:
        """Gets an item: the class of the exception that ends the block, or None."""
    @property
    def afterwards(self) -> list[object]:
        """Native functions for `end` to call once, each followed by its argument."""
    def is_open(self) -> bool: ...
    def has_raised(self) -> bool: ...
    def end(self, kind: object, *_: object) -> None:
        """Safe from Ctrl-C. It takes what `__exit__` does.

        It also takes the block out of `inside`. Copies of the context keep it, which shows who outlives it.
        """
    def end_and_finish(self, kind: object, *_: object) -> None:
        """`end`, then a subclass's `finish(kind)`, and always its `let_go()`: twice, if that raises."""

def smallest_set(sets: list[set[Any]], turn: int, /) -> int:
    """Its index. Of equals, it is the first from `turn`, round the list."""
