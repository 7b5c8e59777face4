"""A trial on whichever Oarlock is on the path: the shared trials, and those that have no peer."""

import json
import math
import os
import signal
import tempfile
import time
from contextlib import suppress
from pathlib import Path

import numpy as np
from bench import oarlock_measures, oarlock_tasks
from bench.layout import Layout
from bench.meters import memory_mib, process_tree
from bench.recover import recover
from bench.serve import TRAFFIC, beside
from bench.workload import MIB, Reduction, digest, require, shard
from trials import TRIALS, load, read_spec

import oarlock

NOTICE_TIMEOUT_S = 12


def _growth_mib(action):
    """How far each of the session's processes peaked above where it began, and the action's result."""
    before = {}
    for pid in process_tree(os.getpid()):
        Path(f"/proc/{pid}/clear_refs").write_text("5")  # Resets the peak.
        before[pid] = memory_mib(pid)
    result = action()
    return {pid: memory_mib(pid, "VmHWM") - mib for pid, mib in before.items()}, result


def _sum_in_place(x):
    oarlock.allreduce(x, "sum", out=x)


def memory(system, spec):
    session = system.session
    reduction = session.call(oarlock_tasks.reduction, "float32", "sum", spec.seed)
    x = session.call(oarlock_tasks.term, reduction, spec.sizes["allreduce"], "float32")
    session.sync()
    in_allreduce, _ = _growth_mib(lambda: session.call(_sum_in_place, x).gather())
    session.call(Reduction.check, reduction, x).gather()
    data = shard(spec.sizes["push"], spec.seed)
    in_push, (_, digests) = _growth_mib(lambda: system.push([data]))
    require(digests == [digest(data)], "a shard was altered")
    in_push[session.members[-1].pid] -= data.nbytes / MIB
    return {"allreduce_mib": max(in_allreduce.values()), "push_mib": max(in_push.values())}


def beside_traffic(system, spec):
    return beside(system, load(spec), TRAFFIC, spec.sizes["transfer"])


def _reduce_until_ended(folder):
    x, note = np.zeros(4096, "float32"), Path(folder, str(oarlock.rank()))
    try:
        while True:
            oarlock.allreduce(x)
    except oarlock.SessionEnded:
        note.write_text(str(time.monotonic()))
        raise


def _notice_s(layout, fault):
    """From a signal to one worker, inside an allreduce, until the controller and every survivor raised."""
    with tempfile.TemporaryDirectory() as folder:
        session = layout.start(None)
        try:
            outcome = session.call(_reduce_until_ended, folder).fetch()
            time.sleep(0.5)
            *survivors, victim = session.members
            start = time.monotonic()
            os.kill(victim.pid, fault)
            error = outcome.exception(NOTICE_TIMEOUT_S)
            at_controller = time.monotonic()
            require(isinstance(error, oarlock.SessionEnded) and error.rank == victim.rank, f"got {error!r}")
            notes = [Path(folder, str(survivor.rank)) for survivor in survivors]
            while not all(note.exists() and note.read_text() for note in notes):
                if time.monotonic() > start + NOTICE_TIMEOUT_S:
                    return math.inf
                time.sleep(0.01)
            return max(at_controller, *(float(note.read_text()) for note in notes)) - start
        finally:
            with suppress(oarlock.SessionEnded):
                session.close()


def faults(layout, spec):
    return {"kill_ms": _notice_s(layout, signal.SIGKILL) * 1000, "pause_s": _notice_s(layout, signal.SIGSTOP)}


def recovery(layout, spec):
    return recover(layout, spec.sizes["shard"], 3, spec.seed)


def from_agents(layout, spec):
    with oarlock.local_fleet(1, layout.workers) as fleet:
        return oarlock_measures.start(Layout(layout.workers, list(fleet.hosts)), spec.duration_s)


def run(spec):
    hosts = os.environ["OARLOCK_HOSTS"].split(",") if spec.rack else spec.hosts
    layout = Layout(spec.workers, hosts, spec.transport)
    if trial := {"faults": faults, "recovery": recovery, "from_agents": from_agents}.get(spec.trial):
        return trial(layout, spec)
    with layout.system() as system:
        return (TRIALS | {"memory": memory, "beside": beside_traffic})[spec.trial](system, spec)


if __name__ == "__main__":
    print(json.dumps(run(read_spec())))
