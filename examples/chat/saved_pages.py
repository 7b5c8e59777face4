"""Copies of full cache pages, which the hosts keep. They outlive their text and their replica.

- A page's key is a hash of the weights' version and of all tokens up to its end. So it fits any text that
  has that key: the same one on another replica, or a conversation's next turn.
- The pages that one step fills for one text are saved together, as a *run*. No text waits for a save.
- Only confirmed saves are found. A page that does not come back is computed, and saved in its place.
- Everything here runs on the event loop, and nothing blocks it.
"""

import asyncio
import hashlib
import time
from array import array
from collections import OrderedDict
from collections.abc import Sequence
from dataclasses import dataclass, field

import oarlock

from .model import PAGE_TOKENS
from .workers import Result, Workers

IDLE_S = 600
"""A run is released once no text has used it for this long."""
RENEW_S = 60
"""A run that is in use is renewed this often. If this process dies, its time to live frees it."""
STALL_S = 1
"""A text stops waiting for its runs once none has come for this long, nor any that was asked for earlier."""


def page_keys(version: bytes, tokens: Sequence[int]) -> list[bytes]:
    """One for each full page."""
    digest, keys = hashlib.sha256(version), []
    for end in range(PAGE_TOKENS, len(tokens) + 1, PAGE_TOKENS):
        digest.update(array("q", tokens[end - PAGE_TOKENS : end]))
        keys.append(digest.digest())
    return keys


@dataclass(eq=False)
class Run:
    saved: oarlock.Saved
    version: bytes
    keys: list[bytes]
    used_at: float = field(default_factory=time.monotonic)
    renewed_at: float = field(default_factory=time.monotonic)


class SavedPages:
    """Holds at most `max_tokens`, saves under way included. The runs that were used longest ago make room."""

    def __init__(self, max_tokens: int) -> None:
        self._max_pages, self._saved_pages, self._saving_pages = max_tokens // PAGE_TOKENS, 0, 0
        self._runs: OrderedDict[Run, None] = OrderedDict()
        self._run_of: dict[bytes, Run] = {}
        self._saves: set[asyncio.Task[None]] = set()
        self._restores: set[asyncio.Task[oarlock.Ref | None]] = set()
        self.restored_tokens = self.failed_saves = 0

    def saved_tokens(self) -> int:
        self._make_room()
        return self._saved_pages * PAGE_TOKENS

    def has_room(self, pages: int) -> bool:
        return self._saving_pages + pages <= self._max_pages

    def save(self, workers: Workers, tokens: Sequence[int], count: int, result: Result) -> None:
        """Begins to save the last `count` full pages of `tokens`, which `result` has a copy of."""
        if not self.has_room(count):
            return
        keys = page_keys(version := workers.checkpoint.version, tokens)
        self._use(keys[:-count])
        self._saving_pages += count
        self._make_room()
        self._saves.add(task := asyncio.create_task(self._save(workers, version, keys[-count:], result)))
        task.add_done_callback(self._saves.remove)

    def count(self, workers: Workers, tokens: Sequence[int]) -> int:
        """How many of `tokens` are in saved pages."""
        return PAGE_TOKENS * sum(key in self._run_of for key in page_keys(workers.checkpoint.version, tokens))

    async def restore(self, workers: Workers, tokens: Sequence[int]) -> dict[int, tuple[oarlock.Ref, int]]:
        """For the number of each page that `workers` now have: its run, and its place in that."""
        self._make_room()
        self._use(keys := page_keys(workers.checkpoint.version, tokens))
        found = {number: self._run_of[key] for number, key in enumerate(keys) if key in self._run_of}
        if not found:
            return {}
        tasks = {
            run: asyncio.create_task(workers.restore(run.saved)) for run in dict.fromkeys(found.values())
        }
        self._restores.update(tasks.values())
        try:
            await _wait_unless_stalled(set(tasks.values()), self._restores)
            refs = {run: task.result() for run, task in tasks.items() if task.done()}
        finally:
            for task in tasks.values():
                self._restores.remove(task)
                task.cancel()
        found = {number: run for number, run in found.items() if refs.get(run) is not None}
        self.restored_tokens += len(found) * PAGE_TOKENS
        return {number: (refs[run], run.keys.index(keys[number])) for number, run in found.items()}

    def release_all_but(self, version: bytes | None) -> None:
        for run in [run for run in self._runs if run.version != version]:
            self._release(run)

    async def close(self) -> None:
        if self._saves:
            await asyncio.wait(self._saves, timeout=STALL_S)
        self.release_all_but(None)

    async def _save(self, workers: Workers, version: bytes, keys: list[bytes], result: Result) -> None:
        try:
            run = Run(await workers.save(result, IDLE_S + RENEW_S), version, keys)
        except oarlock.OarlockError as error:
            self.failed_saves += 1
            if isinstance(error, oarlock.Refused):  # A host is full. Later pages matter more than the oldest.
                self._shrink(self._saved_pages * 3 // 4)
            return
        finally:
            self._saving_pages -= len(keys)
        replaced = {self._run_of[key] for key in keys if key in self._run_of}
        self._runs[run] = None
        self._run_of |= dict.fromkeys(keys, run)
        self._saved_pages += len(keys)
        for old in replaced:
            if not self._keys_of(old):
                self._release(old)

    def _use(self, keys: list[bytes]) -> None:
        now = time.monotonic()
        for run in filter(None, map(self._run_of.get, reversed(keys))):  # More texts share an earlier page.
            self._runs.move_to_end(run)
            run.used_at = now
            if now > run.renewed_at + RENEW_S:
                run.renewed_at = now
                run.saved.renew()

    def _make_room(self) -> None:
        self._shrink(self._max_pages - self._saving_pages)

    def _shrink(self, pages: int) -> None:
        while oldest := next(iter(self._runs), None):
            if self._saved_pages <= pages and time.monotonic() < oldest.used_at + IDLE_S:
                return
            self._release(oldest)

    def _keys_of(self, run: Run) -> list[bytes]:
        """Those that no later run has taken."""
        return [key for key in run.keys if self._run_of.get(key) is run]

    def _release(self, run: Run) -> None:
        for key in self._keys_of(run):
            del self._run_of[key]
        del self._runs[run]
        self._saved_pages -= len(run.keys)
        run.saved.release()


async def _wait_unless_stalled(mine: set[asyncio.Task[object]], ahead: set[asyncio.Task[object]]) -> None:
    """`ahead` includes `mine`."""
    while True:
        ahead = {task for task in ahead if not task.done()}
        _, mine = await asyncio.wait(mine, timeout=STALL_S)
        if not mine or not any(task.done() for task in ahead):
            return
