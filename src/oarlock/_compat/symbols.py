"""Finds a function that a loaded library has but does not export."""

from __future__ import annotations

import contextlib
import ctypes
import mmap
import os
import struct

_SYMBOL_TABLE, _LOCAL_FUNCTION, _SYMBOL_BYTES = 2, b"\x02", 24


def function_address(library: str, name: str) -> int:
    """It may also be one that the library links to. Zero if the library is stripped, or has been replaced."""
    with contextlib.suppress(AttributeError):
        return ctypes.cast(ctypes.CDLL(library)[name], ctypes.c_void_p).value or 0
    with contextlib.suppress(FileNotFoundError, ValueError, struct.error), open(library, "rb") as file:
        with mmap.mmap(file.fileno(), 0, access=mmap.ACCESS_READ) as elf:
            offset = _offset(elf, name.encode())
        # Read last: if another file has taken the path since it was loaded, its lines end in "(deleted)".
        with open("/proc/self/maps", "rb") as maps:
            path = os.fsencode(f" {os.path.realpath(library)}\n")
            return offset + min(int(line.split(b"-")[0], 16) for line in maps if line.endswith(path))
    return 0


def _offset(elf: mmap.mmap, name: bytes) -> int:
    """From the symbol table of a 64-bit ELF file. Raises `ValueError` if the function is not there."""
    first, size, count = struct.unpack_from("Q10xHH", elf, 40)
    sections = [struct.unpack_from("4xI16xQQI", elf, first + size * index) for index in range(count)]
    ((_, start, length, names),) = (each for each in sections if each[0] == _SYMBOL_TABLE)
    symbols, (_, start, length, _) = elf[start : start + length], sections[names]
    at = symbols.index(struct.pack("I", elf[start : start + length].index(name + b"\0")) + _LOCAL_FUNCTION)
    if at % _SYMBOL_BYTES:
        raise ValueError(name)
    return int(struct.unpack_from("Q", symbols, at + 8)[0])
