"""How a `with` block has ended, for the blocks whose commands belong together."""

from __future__ import annotations

import operator
from contextvars import ContextVar
from functools import partial
from typing import Any

from oarlock._native import end_block


class Ending:
    """`end` is one native call, safe from Ctrl-C. It takes what `__exit__` does.

    It also takes the block out of `inside`. Copies of the context keep it, which shows who has outlived it.
    """

    def __init__(self, inside: ContextVar[Any]) -> None:
        self._kinds: list[object] = []
        self.is_open = partial(operator.not_, self._kinds)
        self.end = partial(end_block, self._kinds, inside, self.is_open)

    @property
    def has_raised(self) -> bool:
        return bool(self._kinds) and self._kinds[0] is not None
