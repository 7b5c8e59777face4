"""Writes a trace of every rank's commands and collectives, in the JSON format that Perfetto opens.

Each rank is a process and each stream a thread. Hosts are lined up by their time of day.
"""

from __future__ import annotations

import contextlib
import os
import threading
import weakref
from collections.abc import Iterator, Sequence
from typing import Any

import msgspec

from oarlock._controller.commands.api import SessionCommands
from oarlock._controller.commands.exclusive_and_busy import Block
from oarlock._controller.exhaustion import naming_limits
from oarlock._protocol.spec import Member
from oarlock.errors import SessionEnded

_tracing: weakref.WeakKeyDictionary[SessionCommands, threading.Lock] = weakref.WeakKeyDictionary()


@contextlib.contextmanager
def record(
    session: SessionCommands, members: Sequence[Member], path: str | os.PathLike[str]
) -> Iterator[None]:
    if not (lock := _tracing.setdefault(session, threading.Lock())).acquire(False):
        raise RuntimeError("this session is recording a trace already")
    with contextlib.ExitStack() as stack:
        stack.callback(lock.release)
        with naming_limits():
            from oarlock._collectives import tracing  # It needs NumPy.

            file = stack.enter_context(open(path, "wb"))  # First, so that a bad path costs no run.

        def write() -> None:
            with Block(session._queue.sequencer.enter_exclusive):
                recorded = session.call(tracing.stop)
            with naming_limits(), file:
                file.write(msgspec.json.encode({"traceEvents": list(_events(members, recorded.gather()))}))

        with Block(session._queue.sequencer.enter_exclusive):
            session.send(tracing.start)
        try:
            yield
        except Exception:
            with contextlib.suppress(SessionEnded):
                write()
            raise
        except BaseException:  # Such as Ctrl-C, which must not wait for workers.
            session._queue.sequencer.end_trace()
            raise
        write()


def _events(members: Sequence[Member], recorded: list[Any]) -> Iterator[dict[str, Any]]:
    starts = (shift + span[2] for shift, streams in recorded for spans in streams.values() for span in spans)
    origin_ns = min(starts, default=0)
    for member, (shift_ns, streams) in zip(members, recorded, strict=True):
        # Perfetto gives process 0 and thread 0 special meanings, and wants thread ids to be unique.
        pid = member.rank + 1
        yield {
            "ph": "M",
            "pid": pid,
            "name": "process_name",
            "args": {"name": f"rank {member.rank} on {member.host}"},
        }
        for stream, spans in streams.items():
            where = {"pid": pid, "tid": 1000 * pid + stream}
            yield {"ph": "M", **where, "name": "thread_name", "args": {"name": f"stream {stream}"}}
            for kind, name, start_ns, end_ns in sorted(spans, key=lambda span: (span[2], -span[3])):
                times_us = {"ts": (start_ns + shift_ns - origin_ns) / 1000, "dur": (end_ns - start_ns) / 1000}
                yield {"ph": "X", **where, "cat": kind, "name": name, **times_us}
