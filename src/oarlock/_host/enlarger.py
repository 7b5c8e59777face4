"""Gives a worker's new shard huge pages, from a process that has nothing else to do.

While it looks for one, the kernel holds its caller's address space, and waits for every busy core. In a
worker, each step that maps or frees memory would wait too. journal/steps-beside-new-memory.md has figures.
"""

from __future__ import annotations

import contextlib
import os

from oarlock._host.processes import fork_helper
from oarlock._os.pages import Pages
from oarlock._protocol.shard_cache import CHUNK_INDEX, chunk_bounds

_RUN_CHUNKS = 8
"""They share one such wait."""


def start_enlarger(_name: str, fd: int, asker: int) -> None:
    """It answers each chunk's index with a byte, until the worker hangs up. Raises `OSError`."""

    def serve(_: object) -> None:
        pages = Pages(os.fstat(fd).st_size)
        pages.share(fd)
        os.set_blocking(asker, True)
        done = set[int]()
        with contextlib.suppress(ConnectionError):  # A worker that is killed leaves an answer unread.
            while request := os.read(asker, CHUNK_INDEX.size):
                if (run := CHUNK_INDEX.unpack(request)[0] // _RUN_CHUNKS) not in done:
                    pages.enlarge(*chunk_bounds(pages.size_bytes, run * _RUN_CHUNKS, _RUN_CHUNKS))
                    done.add(run)
                os.write(asker, b".")

    fork_helper("oarlock-pages", [fd, asker], serve).close()
