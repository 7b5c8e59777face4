"""Syntax trees, in a process that other tests have left threads and garbage in."""

import ast
import gc


def parse(source):
    """Python 3.11 raises `SystemError` if a collection lets a finalizer or a thread parse meanwhile."""
    was_enabled = gc.isenabled()
    gc.disable()
    try:
        return ast.parse(source)
    finally:
        if was_enabled:
            gc.enable()
