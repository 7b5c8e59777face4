"""The commands that workers run. They record what they are told and what they get, and judge nothing.

A client is one thread of the controller. Each of its commands carries a `tag`: the client, the stream, and
the client's next number, from 1 up.
"""

import atexit
import os
import subprocess
import threading
import time

import oarlock
from chaos import hangs, planted_bugs, work
from chaos.conductor_client import tell
from chaos.record import MAX_CLIENTS, Recorder, Retainer, digest
from oarlock._collectives.context import current_health

me = None


class Worker:
    def __init__(self, folder, epoch, faults):
        self.rank, self.size = oarlock.rank(), oarlock.size()
        self.recorder = Recorder(folder, f"{epoch}-rank{self.rank}")
        self.counters = self.recorder.counters()
        self.faults = [fault for fault in faults if (fault["target"], fault["rank"]) == ("worker", self.rank)]
        self.first_step_at = self.weights = None
        self.version, self.large_sum_s = 0, 0.005
        self.results, self.shards = (Retainer(self.recorder, what) for what in ("result", "shard"))

    def due(self, place, stream=None):
        """The fault that should strike here now, if any."""
        for fault in self.faults:
            is_ripe = self.first_step_at and time.monotonic() - self.first_step_at > fault["after_s"]
            own_place = fault["how"] if fault["how"] in hangs.PLACES else fault["point"]
            if is_ripe and own_place == place and stream in (None, fault["stream"]):
                return fault
        return None

    def spring(self, fault, delay_s=0.0):
        self.faults.remove(fault)
        return tell("point", index=fault["index"], delay_s=delay_s)

    def reach(self, place, stream=None):
        if self.faults and (fault := self.due(place, stream)):
            if fault["kind"] == "flip-memory" and "before" not in fault:
                fault["before"] = {begin: memory.copy() for begin, memory in hangs.shared_memory()}
            elif self.spring(fault):
                hangs.suffer(fault)


def _end_at_a_close(child):
    """`close` would wait for it, and raise. After any other ending, it is the runtime's to kill."""
    if current_health().cause.kind == oarlock.SessionClosed.__name__:
        child.kill()


def begin(folder, epoch, plan, faults):
    global me
    planted_bugs.plant(plan["bug"])
    me = Worker(folder, epoch, faults)
    if plan["files"]:
        os.chdir(f"{folder}/files/{os.environ['CHAOS_HOST']}")
    if plan["children"] and me.rank % 2:
        atexit.register(_end_at_a_close, subprocess.Popen(["sleep", "1000"], start_new_session=True))
    if plan["listen"]:
        threading.Thread(target=work.await_ending, args=[me.recorder, oarlock.store()], daemon=False).start()


def count(client, stream, number):
    """A small command, and the first thing that every other command does."""
    counters, at = me.counters, MAX_CLIENTS + 2 * stream
    counters[at], counters[at + 1] = counters[at + 1], time.monotonic()
    if number != counters[client] + 1:
        me.recorder.write("jump", client=client, number=number, after=counters[client])
    counters[client] = number


def nap(tag):
    count(*tag)
    time.sleep(0.01)


def aside(client, after):
    """A command for some ranks, issued just after the client's command `after`."""
    me.recorder.write("aside", issued_after=after, ran_after=me.counters[client])


def serve(number, part):
    """One part of a step that may be withdrawn."""
    me.recorder.write("served", number=number, part=part)
    time.sleep(0.002)


class Pickled:
    """Arrives as None, and gives the worker a place to hang while it unpickles a command."""

    def __init__(self, stream):
        self.stream = stream

    def __reduce__(self):
        return _unpickle, (self.stream,)


def _unpickle(stream):
    me.reach("unpickling", stream)


class _Result:
    """Arrives as its array, and gives the worker a place to hang while it pickles a reply."""

    def __init__(self, array, stream):
        self.array, self.stream = array, stream

    def __reduce__(self):
        me.reach("pickling", self.stream)
        return work.same, (self.array,)


def reduce(tag, job, result, _pickled=None):
    count(*tag)
    me.first_step_at = me.first_step_at or time.monotonic()
    stream, noises, version = tag[1], work.noise(job, me.rank), me.version
    me.reach("command", stream)
    with me.recorder.call("reduce", tag=tag) as outcome:
        outcome.update(turns=0, trail=work.extend("", result))
        for turn in range(job["rounds"]):
            x = work.tile(work.contribution(result, noises, turn, me.size), job["length"])
            result = (_large_allreduce if job["large"] else _allreduce)(x, job)
            outcome.update(turns=turn + 1, trail=work.extend(outcome["trail"], result))
        outcome["versions"] = [version, me.version]
    me.reach("after-sum", stream)
    if not job["large"]:
        me.results.hold(result)
    return _Result(result, stream) if me.due("pickling", stream) else result


def _allreduce(x, job):
    if job["salt"] % 5 == 0:
        x = x.repeat(2)[::2]
    return oarlock.allreduce(x, job["op"], out=x if job["salt"] % 2 else None)


def _large_allreduce(x, job):
    if (fault := me.due("bad-page")) and me.spring(fault):
        bad = hangs.with_bad_page(fault, x)
        return (
            oarlock.allreduce(bad, job["op"])
            if fault["upstream"]
            else oarlock.allreduce(x, job["op"], out=bad)
        )
    if (fault := me.due("timer")) and me.spring(fault, delay_s := fault["fraction"] * me.large_sum_s):
        hangs.signal_self_after(fault, delay_s)
    began = time.monotonic()
    result = _allreduce(x, job)
    me.large_sum_s = min(time.monotonic() - began, 0.05)
    return result


def exchange(tag, job):
    count(*tag)
    if me.rank in job["ranks"]:
        with me.recorder.call("exchange", tag=tag) as outcome:
            outcome["digest"] = digest(work.exchange(job, me.rank))


def receive(tag, value):
    count(*tag)
    me.recorder.write("received", tag=tag, digest=digest(value))
    if isinstance(value, dict):
        return value
    intact = value.copy()
    value[::4096] ^= 1  # What a worker does to its own copy must reach neither the cache nor other workers.
    me.shards.hold(value[1:])  # This view outlives the ref.
    return intact


def unload(tag):
    """The first half of a swap. No step may see this state."""
    count(*tag)
    me.version, me.weights = -1, None
    time.sleep(0.002)


def load(tag, version, weights):
    count(*tag)
    me.recorder.write("received", tag=tag, digest=digest(weights))
    me.version, me.weights = version, weights


def ask_store(tag, ranks):
    count(*tag)
    if me.rank in ranks:
        work.ask_store(me.recorder, oarlock.store(), f"{tag[2]}/{me.rank}")


def visit(place):
    me.first_step_at = me.first_step_at or time.monotonic()
    me.reach(place)
