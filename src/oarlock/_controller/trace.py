"""Writes a trace of every rank's commands and collectives, in the JSON format that Perfetto opens.

Each rank is a process and each stream a thread. Hosts are lined up by their time of day.
A file is replaced only by a whole one.
"""

from __future__ import annotations

import contextlib
import os
import secrets
import shutil
import threading
import weakref
from collections.abc import Callable, Iterator, Mapping, Sequence
from typing import Any

import msgspec

from oarlock._controller.commands.all_streams import SessionCommands
from oarlock._controller.commands.exclusive_and_busy import Block
from oarlock._controller.exhaustion import naming_limits
from oarlock._controller.output import Output
from oarlock._health.spans import Recorded, unpack
from oarlock._protocol.spec import Member
from oarlock.errors import SessionEnded

_tracing: weakref.WeakKeyDictionary[SessionCommands, threading.Lock] = weakref.WeakKeyDictionary()


@contextlib.contextmanager
def record(
    session: SessionCommands, members: Sequence[Member], output: Output, path: str | os.PathLike[str]
) -> Iterator[None]:
    session._queue.streams.steps.refuse_exclusive("trace")
    if not (lock := _tracing.setdefault(session, threading.Lock())).acquire(False):
        raise RuntimeError("this session is recording a trace already")
    with contextlib.ExitStack() as stack:
        stack.callback(lock.release)
        with naming_limits():
            from oarlock._collectives import tracing  # It needs NumPy.

            save = stack.enter_context(_saver(path))  # First, so that a bad path costs no run.

        def write() -> None:
            try:
                with Block(session._queue.sequencer.enter_exclusive):
                    answers = session.call(tracing.stop)
                with naming_limits():
                    recorded = dict(enumerate(answers.gather()))
            except SessionEnded:
                recorded = unpack(output.take_spans())
                if any(any(streams.values()) for _, streams in recorded.values()):
                    save(_events(members, recorded))
                raise
            save(_events(members, recorded))

        with Block(session._queue.sequencer.enter_exclusive):
            session.call(tracing.start)  # A `send` would begin a run of them that is not recorded.
        stack.callback(_end, session)
        try:
            yield
        except Exception:  # Not Ctrl-C, which must not wait for workers.
            with contextlib.suppress(SessionEnded):
                write()
            raise
        write()


def _end(session: SessionCommands) -> None:
    with contextlib.suppress(SessionEnded):
        session._queue.sequencer.end_trace()


@contextlib.contextmanager
def _saver(path: str | os.PathLike[str]) -> Iterator[Callable[[Iterator[dict[str, Any]]], None]]:
    """Only a device or a pipe is written in place."""
    is_special, target = os.path.exists(path) and not os.path.isfile(path), os.path.realpath(path)
    draft = os.path.join(os.path.dirname(target), f".oarlock-trace-{secrets.token_hex(8)}")

    def save(events: Iterator[dict[str, Any]]) -> None:
        with naming_limits(), file:
            file.write(msgspec.json.encode({"traceEvents": list(events)}))
            if not is_special:
                file.flush()
                os.fsync(file.fileno())
                with contextlib.suppress(FileNotFoundError):
                    shutil.copymode(target, draft)
                os.replace(draft, target)

    if not is_special:
        with contextlib.suppress(FileNotFoundError):
            os.close(os.open(path, os.O_WRONLY))  # A file that is read-only stays so.
    try:
        with open(path if is_special else draft, "wb") as file:
            yield save
    finally:
        with contextlib.suppress(OSError):
            os.unlink(draft)


def _events(members: Sequence[Member], recorded: Mapping[int, Recorded]) -> Iterator[dict[str, Any]]:
    origin_ns = min(
        (
            shift + span[2]
            for shift, streams in recorded.values()
            for each in streams.values()
            for span in each
        ),
        default=0,
    )
    for member in members:
        shift_ns, streams = recorded.get(member.rank, (0, {}))
        # Perfetto gives process 0 and thread 0 special meanings, and wants thread ids to be unique.
        pid = member.rank + 1
        yield {
            "ph": "M",
            "pid": pid,
            "name": "process_name",
            "args": {"name": f"rank {member.rank} on {member.host}" + " (no record)" * (not streams)},
        }
        for stream, spans in streams.items():
            where = {"pid": pid, "tid": 1000 * pid + stream}
            yield {"ph": "M", **where, "name": "thread_name", "args": {"name": f"stream {stream}"}}
            for kind, name, start_ns, end_ns in sorted(spans, key=lambda span: (span[2], -span[3])):
                times_us = {"ts": (start_ns + shift_ns - origin_ns) / 1000, "dur": (end_ns - start_ns) / 1000}
                yield {"ph": "X", **where, "cat": kind, "name": name, **times_us}
