"""Tells this Python's marshalled code from another's, without loading it."""

from __future__ import annotations

import opcode
import re
from typing import Any

CODE_START = re.compile(rb"[c\xe3](?:.\0\0\0){3}..\0\0.{4}[s\xf3](.{3}\0)", re.DOTALL)
"""Three counts of arguments, the stack's size, the flags, and the length of the instructions that follow."""
_CACHES: Any = opcode._inline_cache_entries  # type: ignore[attr-defined]
_CACHE_WORDS = {
    number: _CACHES.get(name, 0) if isinstance(_CACHES, dict) else _CACHES[number]
    for name, number in opcode.opmap.items()
    if 0 < number < 256
}
"""How many empty words follow each instruction. Each release changes that for some of the commonest."""


def is_this_pythons(marshalled: bytes) -> bool:
    """Whether that holds for every code object in those bytes."""
    for start in CODE_START.finditer(marshalled):
        operations = marshalled[start.end() : start.end() + int.from_bytes(start[1], "little") : 2]
        steps = re.findall(rb"[^\0]\0*", operations)
        if opcode.opmap["RESUME"] not in operations or any(
            _CACHE_WORDS.get(s[0]) != len(s) - 1 for s in steps
        ):
            return False
    return True
