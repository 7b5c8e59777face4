"""Keeps `torch.compile` from carrying one command's globals into the next.

It stores what it compiles on the code object, with guards that read the globals of that first run. So a code
object that it has seen must not run with other globals.
"""

from __future__ import annotations

import sys
from types import CodeType

from oarlock._compat.bytecode import nested_code

COMPILER = "torch._dynamo.convert_frame"
"""Nothing has been compiled unless this module has been imported."""
_is_torch_named = False
_tied = set[int]()
"""Hashes, since torch may trace one code object in place of an equal one."""


def note_code(code: CodeType) -> bool:
    """For code that travels. Returns whether it may call `torch.compile`."""
    global _is_torch_named
    names = {name.partition(".")[0] for each in nested_code(code) for name in each.co_names}
    _is_torch_named |= "torch" in names
    return "compile" in names


def is_torch_used() -> bool:
    """Whether this process has imported PyTorch, or sent code that does."""
    return _is_torch_named or "torch" in sys.modules


def note_tied(code: CodeType) -> None:
    """It was traced as part of other code, with guards that read the globals which it had then."""
    _tied.add(hash(code))


def has_seen(codes: list[CodeType]) -> bool:
    seen = getattr(sys.modules.get(COMPILER), "input_codes", ())
    return any(each in seen or (_tied and hash(each) in _tied) for each in codes)


def unseen_copy(code: CodeType) -> CodeType:
    consts = tuple(unseen_copy(const) if type(const) is CodeType else const for const in code.co_consts)
    return code.replace(co_consts=consts)
