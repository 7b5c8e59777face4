"""Syntax trees, in a process that has other threads and garbage."""

from __future__ import annotations

import ast
import gc
import operator
from functools import partial
from typing import Any


def parse(source: str | bytes) -> ast.Module:
    """`ast.parse`, with the collector off.

    Python 3.11 raises `SystemError` if a collection lets a finalizer or a thread parse meanwhile.
    """
    build = partial(compile, source, "<unknown>", "exec", ast.PyCF_ONLY_AST, dont_inherit=True)
    steps: list[Any] = [gc.isenabled, gc.disable, build]
    results: list[Any] = []
    try:
        results += map(operator.call, steps)  # One native call, so no thread turns it on in between.
    finally:
        if results[:1] == [True]:
            gc.enable()
    tree: ast.Module = results[-1]
    return tree
