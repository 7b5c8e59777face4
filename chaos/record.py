"""The record: one append-only file of JSON lines for each process in each generation.

An event is one write(2), so it survives SIGKILL. A call is recorded before it is made and again after.
Times are the writer's CLOCK_MONOTONIC, and compare across processes only on one machine.
"""

import collections
import itertools
import math
import os
import time
from pathlib import Path

import msgspec
import numpy as np
import xxhash

import oarlock


def digest(array):
    if array is None:
        return None
    flat = np.ascontiguousarray(array).reshape(-1).view(np.uint8)
    return f"{array.dtype}{list(array.shape)}{xxhash.xxh3_64_hexdigest(flat)}"


def describe(error):
    return {
        "type": type(error).__name__,
        "ending": isinstance(error, oarlock.SessionEnded),
        "ours": isinstance(error, oarlock.OarlockError),
        "rank": getattr(error, "rank", None),
        "host": getattr(error, "host", None),
        "text": str(error)[-600:],
    }


class Recorder:
    """Appends to one file. Thread-safe."""

    def __init__(self, folder, name):
        os.makedirs(folder, exist_ok=True)
        self._fd = os.open(f"{folder}/{name}.jsonl", os.O_WRONLY | os.O_CREAT | os.O_APPEND, 0o600)
        self._ids = itertools.count()

    def write(self, event, **fields):
        os.write(self._fd, msgspec.json.encode({"e": event, "t": time.monotonic(), **fields}) + b"\n")

    def call(self, name, **fields):
        """A context that records a call. Put what came back into the dict that it gives."""
        number = next(self._ids)
        self.write("begin", id=number, call=name, **fields)
        return _Call(self, number)

    def tick(self):
        """Never returns. A gap between ticks shows a pause, and the last one shows when the process ended."""
        while True:
            self.write("tick", wall=time.time())
            time.sleep(0.25)


class _Call:
    def __init__(self, recorder, number):
        self._recorder, self._number, self._outcome = recorder, number, {}

    def __enter__(self):
        return self._outcome

    def __exit__(self, kind, error, traceback):
        self._recorder.write("end", id=self._number, error=error and describe(error), **self._outcome)
        if error is not None:
            error.recorded = True


class Hoard:
    """Holds the last few arrays that the runtime handed over, and records what became of each."""

    def __init__(self, recorder, what, count):
        self._recorder, self._what, self._count = recorder, what, count
        self._held = collections.deque()

    def hold(self, array):
        self._held.append((array, digest(array)))
        if len(self._held) > self._count:
            old, before = self._held.popleft()
            self._recorder.write("held", what=self._what, before=before, after=digest(old))


class Log:
    """Reads one file, afresh each time, so that a long run need not fit in memory."""

    def __init__(self, path):
        self.path = path
        self.name = path.stem

    def events(self, *kinds):
        prefixes = tuple(b'{"e":"%s"' % kind.encode() for kind in kinds)
        with open(self.path, "rb") as lines:
            for line in lines:
                if line.startswith(prefixes) and line.endswith(b"\n"):
                    yield msgspec.json.decode(line)

    def first(self, kind):
        return next(self.events(kind), None)

    def calls(self, *names):
        """Each call with its outcome. One that never returned has an infinite `end`."""
        pending = {}
        for event in self.events("begin", "end"):
            if event["e"] == "begin":
                if not names or event["call"] in names:
                    pending[event["id"]] = event
            elif begun := pending.pop(event["id"], None):
                yield {**begun, **event, "begin": begun["t"], "end": event["t"], "ok": not event["error"]}
        for begun in pending.values():
            yield {**begun, "begin": begun["t"], "end": math.inf, "ok": False, "error": None}


class Generation:
    """One attempt to run a session. `workers` lacks those who left no record."""

    def __init__(self, folder, epoch):
        self.epoch = epoch
        self.controller = Log(folder / f"{epoch}-controller.jsonl")
        paths = folder.glob(f"{epoch}-rank*.jsonl")
        self.workers = {int(path.stem.split("rank")[1]): Log(path) for path in paths}
        self.start = next(self.controller.calls("start"))
        self.hosts = self.start.get("hosts", [])
        self.size = len(self.hosts)
        self.logs = [self.controller, *self.workers.values()]


class History:
    """A whole run. With `one_clock`, it ran on one machine and the faults are known."""

    def __init__(self, folder):
        folder = Path(folder)
        self.conductor = Log(folder / "conductor.jsonl")
        self.one_clock = self.conductor.first("run")["one_clock"]
        epochs = sorted(int(path.name.split("-")[0]) for path in folder.glob("*-controller.jsonl"))
        self.generations = [Generation(folder, epoch) for epoch in epochs]
        healed = {event["index"]: event["t"] for event in self.conductor.events("healed")}
        self.faults = [
            {**fault, "healed": healed.get(fault["index"], math.inf)}
            for fault in self.conductor.events("fault")
        ]
        self.exits = {event["pid"]: event["t"] for event in self.conductor.events("exit")}
