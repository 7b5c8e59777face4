"""The files of durable parts. Each is written as its chunks come, and removed when no save has it."""

from __future__ import annotations

import errno
import itertools
import os
from collections.abc import Callable, Collection, Iterable
from dataclasses import dataclass, field
from functools import partial

from oarlock._host.part_files import Draft, PartFiles
from oarlock._host.shard_server import Entry
from oarlock._host.state.folder import MOST_CHUNKS, Folder
from oarlock._host.state.keeper import Move, Remove, Reply
from oarlock._io.loop import Loop
from oarlock._protocol.holds import Part
from oarlock._protocol.shard_cache import DIGEST_BYTES, chunk_count

_RETRY_S, _READ_ERRORS = 1.0, 3


@dataclass(eq=False, slots=True)
class File:
    path: str
    """Within the folder of parts."""
    size_bytes: int
    saves: set[str] = field(default_factory=set)
    missing: set[int] = field(default_factory=set)
    """The chunks that are not on disk."""
    ready: dict[int, Entry] = field(default_factory=dict)
    """Those of them that are in memory, and where."""
    is_busy: bool = False
    problem: str = ""
    """Why its latest write failed."""

    @property
    def name(self) -> str:
        return self.path.partition(".")[0]

    def begin_anew(self) -> None:
        self.path, self.missing = f"{self.name}.{os.urandom(8).hex()}", {*range(chunk_count(self.size_bytes))}


class PartStore:
    def __init__(self, folder: Folder, on_change: Callable[[File], object]) -> None:
        """`on_change` hears of each file that has become whole, or has failed."""
        self._folder, self._on_change = folder, on_change
        self.by_save: dict[str, dict[str, File]] = {}
        self._shared: dict[str, File] = {}
        """By name, those that another save may use. A file that has yet to be verified is not."""

    def file(self, save: str, name: str, size_bytes: int) -> File:
        if not (file := self.by_save.get(save, {}).get(name) or self._shared.get(name)):
            (file := File(name, size_bytes)).begin_anew()
            self.share(file)
        self.add(save, file)
        return file

    def add(self, save: str, file: File) -> None:
        self.by_save.setdefault(save, {})[file.name] = file
        file.saves.add(save)

    def share(self, file: File) -> None:
        self._shared.setdefault(file.name, file)

    def keep_only(self, save: str, names: Collection[str]) -> None:
        files = self.by_save.get(save, {})
        for file in [files.pop(name) for name in [*files] if name not in names]:
            file.saves.remove(save)
            if not file.saves:
                file.ready.clear()
                if self._shared.get(file.name) is file:
                    del self._shared[file.name]
                self._go_on(file)
        if not files:
            self.by_save.pop(save, None)

    def compare(self, listed: Iterable[str]) -> list[File]:
        """Removes the files that no save has, and returns those that have gone from the disk."""
        files, paths = {file for each in self.by_save.values() for file in each.values()}, {*listed}
        self._remove(*paths.difference(file.path for file in files))
        return [
            file
            for file in files
            if file.path not in paths and len(file.missing) < chunk_count(file.size_bytes)
        ]

    def _remove(self, *paths: str) -> None:
        for at in range(0, len(paths), 256):
            self._folder.queue(partial(self._folder.ask, Remove([*paths[at : at + 256]]), bool))

    def fill(self, file: File, entry: Entry, chunks: Iterable[int]) -> None:
        """Those chunks of the entry are verified."""
        if new := file.missing.intersection(chunks):
            file.ready |= dict.fromkeys(new, entry)
            file.problem = ""
            self._go_on(file)

    def _go_on(self, file: File) -> None:
        if not file.is_busy and not file.saves:
            self._remove(file.path)
        elif not file.is_busy and file.ready:
            file.is_busy = True
            self._folder.queue(partial(self._write, file))

    def _write(self, file: File) -> None:
        if not file.ready:
            return self._written(file, [], None, Reply())
        entry = file.ready[min(file.ready)]
        chunks = [
            *itertools.islice((each for each in sorted(file.ready) if file.ready[each] is entry), MOST_CHUNKS)
        ]
        request = Move(
            file.path, file.size_bytes, entry.start, chunks, is_last=len(chunks) == len(file.missing)
        )
        self._folder.ask(request, partial(self._written, file, chunks, entry), entry.fd)

    def _written(self, file: File, chunks: list[int], _kept_alive: Entry | None, reply: Reply) -> None:
        file.is_busy = False
        if reply.problem:  # After a failed sync, nothing says what is on disk.
            self._remove(file.path)
            file.begin_anew()
            file.ready.clear()
            file.problem = self._folder.explain(reply.problem)
        else:
            file.missing.difference_update(chunks)
            for chunk in chunks:
                file.ready.pop(chunk, None)
        self._go_on(file)
        if file.problem or not file.missing:
            self._on_change(file)


class Loading:
    """Reads one file into memory. It counts as damaged only if the disk says so, and is otherwise retried."""

    def __init__(
        self, loop: Loop, folder: Folder, memory: PartFiles, file: File, on_done: Callable[[Loading], object]
    ) -> None:
        self._loop, self._folder, self._memory, self.file, self._on_done = loop, folder, memory, file, on_done
        self._draft: Draft | None = None
        self._digests, self._read_errors = bytearray(), 0
        self.is_done, self.problem = False, ""
        self.found: tuple[Part, Entry] | None = None
        folder.queue(self._read, is_load=True)

    def _read(self) -> None:
        file, first = self.file, len(self._digests) // DIGEST_BYTES
        try:
            draft = self._draft = self._draft or self._memory.draft(file.name, file.size_bytes)
        except (OSError, MemoryError) as error:
            return self._hear(Reply(f"it has no room in memory for a part ({error})"))
        chunks = [*range(first, chunk_count(file.size_bytes))[:MOST_CHUNKS]]
        self._folder.ask(
            Move(file.path, file.size_bytes, draft.entry.start, chunks, True), self._hear, draft.fd
        )

    def _hear(self, reply: Reply) -> None:
        self._digests += reply.digests
        self._read_errors += reply.error in (errno.EIO, errno.EBADMSG, errno.EUCLEAN, errno.EISDIR)
        self.problem = reply.problem and self._folder.explain(reply.problem)
        is_lost = reply.error == errno.ENOENT or self._read_errors >= _READ_ERRORS
        if not is_lost and len(self._digests) < DIGEST_BYTES * chunk_count(self.file.size_bytes):
            return self._loop.after(
                _RETRY_S * bool(reply.problem), partial(self._folder.queue, self._read, True)
            )
        part = Part(self.file.size_bytes, bytes(self._digests))
        if self._draft and not is_lost and part.name == self.file.name:
            self.found = part, self._draft.finish()
        self.is_done, self.problem, self._draft = True, "", None
        self._on_done(self)
