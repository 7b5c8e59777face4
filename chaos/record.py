"""The record: one append-only file of JSON lines for each process in each generation.

An event is one write(2), so it survives SIGKILL. A call is recorded before it is made and again after.
Small commands are too many for that, so each worker counts them in a mapped file, which survives too.
"""

import collections
import contextlib
import itertools
import math
import mmap
import os
import time
from pathlib import Path

import msgspec
import numpy as np
import xxhash

import oarlock

MAX_CLIENTS = MAX_STREAMS = 16
COUNTERS = MAX_CLIENTS + 2 * MAX_STREAMS
"""Each client's last command number, then the start times of each stream's last two commands."""


def digest(value):
    if value is None:
        return None
    if isinstance(value, dict):
        return xxhash.xxh3_64_hexdigest(
            "".join(name + digest(value[name]) for name in sorted(value)).encode()
        )
    flat = np.ascontiguousarray(value).reshape(-1).view(np.uint8)
    return f"{value.dtype}{list(value.shape)}{xxhash.xxh3_64_hexdigest(flat)}"


def describe(error):
    return {
        "type": type(error).__name__,
        "ending": isinstance(error, oarlock.SessionEnded),
        "ours": isinstance(error, oarlock.OarlockError),
        "rank": getattr(error, "rank", None),
        "text": text if len(text := str(error)) < 900 else f"{text[:450]} [...] {text[-450:]}",
    }


class Recorder:
    """Appends to one file. Thread-safe."""

    def __init__(self, folder, name):
        os.makedirs(folder, exist_ok=True)
        self._stem, self._ids = f"{folder}/{name}", itertools.count()
        self._fd = os.open(f"{self._stem}.jsonl", os.O_WRONLY | os.O_CREAT | os.O_APPEND, 0o600)
        self.write("opened", pid=os.getpid(), wall=time.time())

    def write(self, event, **fields):
        os.write(self._fd, msgspec.json.encode({"e": event, "t": time.monotonic(), **fields}) + b"\n")

    @contextlib.contextmanager
    def call(self, name, **fields):
        """Records a call. Put what came back into the dict that this gives."""
        number, outcome = next(self._ids), {}
        self.write("begin", id=number, call=name, **fields)
        try:
            yield outcome
        except Exception as error:
            self.write("end", id=number, error=describe(error), **outcome)
            raise
        self.write("end", id=number, error=None, **outcome)

    def counters(self):
        with open(f"{self._stem}.counters", "w+b") as file:
            file.truncate(8 * COUNTERS)
            return memoryview(mmap.mmap(file.fileno(), 0)).cast("d")


class Retainer:
    """Holds the last few arrays that the runtime handed over, and records whether they changed."""

    def __init__(self, recorder, what):
        self._recorder, self._what, self._held = recorder, what, collections.deque()

    def hold(self, array):
        self._held.append((array, digest(array)))
        if len(self._held) > 2:
            old, before = self._held.popleft()
            self._recorder.write("held", what=self._what, before=before, after=digest(old))


class Log:
    """One file, read. Its times are the machine's monotonic clock, or else the writer's wall clock."""

    def __init__(self, path, on_wall_clock):
        self.name, self._events, self._calls = path.stem, collections.defaultdict(list), {}
        events = [msgspec.json.decode(line) for line in path.read_bytes().split(b"\n")[:-1]]
        self.pid = events[0]["pid"] if events else None
        offset_s = events[0]["wall"] - events[0]["t"] if on_wall_clock and events else 0
        for event in events:
            event["t"] += offset_s
            if event["e"] == "begin":
                self._calls[event["id"]] = event | dict(begin=event["t"], end=math.inf, ok=False, error=None)
            elif event["e"] == "end":
                self._calls[event["id"]].update(event, end=event["t"], ok=not event["error"])
            else:
                self._events[event["e"]].append(event)
        counters = np.zeros(COUNTERS)
        with contextlib.suppress(FileNotFoundError, ValueError):
            counters += np.fromfile(path.with_suffix(".counters"))
        self.last_numbers = counters[:MAX_CLIENTS].astype(int)
        self.last_starts = counters[MAX_CLIENTS:].reshape(-1, 2) + offset_s

    def events(self, kind):
        return self._events[kind]

    def calls(self, *names):
        """Each call with its outcome. One that never returned has an infinite `end`."""
        return [call for call in self._calls.values() if not names or call["call"] in names]

    def failures(self):
        return sorted((call for call in self._calls.values() if call["error"]), key=lambda call: call["end"])


class Generation:
    """One attempt to run a session. `workers` lacks those who left no record."""

    def __init__(self, epoch, logs):
        self.epoch, self.controller = epoch, logs[f"{epoch}-controller"]
        prefix = f"{epoch}-rank"
        self.workers = {int(name[len(prefix) :]): logs[name] for name in logs if name.startswith(prefix)}
        self.logs = [self.controller, *self.workers.values()]
        self.start = self.controller.calls("start")[0]
        self.hosts = self.start.get("hosts", [])


class History:
    """A whole run, from all the records under `folders`. Its clocks agree to within `skew_s`."""

    def __init__(self, folders, skew_s=0.0, faults=()):
        paths = [path for folder in folders for path in Path(folder).rglob("*.jsonl")]
        logs = {path.stem: Log(path, on_wall_clock=skew_s > 0) for path in paths}
        self.skew_s, self.conductor, self.supervisor = skew_s, logs["conductor"], logs.get("supervisor")
        self.logs, self.plan = logs, self.conductor.events("plan")[0]["plan"]
        started = [name for name in logs if name.endswith("-controller") and logs[name].calls("start")]
        self.generations = [
            Generation(epoch, logs) for epoch in sorted(int(n.split("-")[0]) for n in started)
        ]
        healed = {event["index"]: event["t"] for event in self.conductor.events("healed")}
        self.faults = [
            {**f, "healed": healed.get(f["index"], math.inf)} for f in self.conductor.events("fault")
        ]
        self.faults += faults
        self.exits = {event["pid"]: event["t"] for event in self.conductor.events("exit")}
        self.pids = {event["epoch"]: set(event["pids"]) for event in self.conductor.events("generation")}
