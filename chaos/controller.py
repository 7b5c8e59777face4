"""The controller of a seeded run: a generation that meets the faults, then one that must be healthy."""

import contextlib
import contextvars
import functools
import itertools
import os
import sys
import threading
import time
from pathlib import Path

from safetensors.numpy import save_file

import oarlock
from chaos import planted_bugs, work
from chaos.conductor_client import tell
from chaos.plan import is_unwaited
from chaos.record import Recorder, describe
from chaos.traffic import KEPT_BYTES, KEPT_SALTS, Traffic

RECOVER_S = 30


def write_checkpoints(folder, copies):
    """The controller's file, and each host's copy of it, which may be wrong in some way."""
    for name, copy in [("controller", "same"), *enumerate(copies)]:
        path = Path(folder, "files", str(name), "model.safetensors")
        path.parent.mkdir(parents=True)
        if copy == "blocking":
            os.mkfifo(path)
        elif copy != "absent":
            arrays = work.checkpoint("current")
            arrays["layer1"][::50, 7] ^= copy == "stale"
            save_file(arrays, path)
            os.truncate(path, path.stat().st_size // (2 if copy == "truncated" else 1))
            os.utime(path, (1e9, 1e9))
    os.chdir(Path(folder, "files", "controller"))


def fill_donor(plan, host):
    """Returns a session that takes all of the host's slots, so that the one under test goes elsewhere."""
    donor = oarlock.Session(plan["workers"] // plan["hosts"], hosts=[host])
    for salt in KEPT_SALTS:
        donor.put(work.shard(salt, KEPT_BYTES), keep=True)
    donor.sync()
    return donor


def meet_faults(traffic, new_session):
    try:
        traffic.start(new_session)
    except oarlock.OarlockError:
        traffic.failed.set()
        return
    orders = []

    def await_orders():
        orders.append(tell("orders"))
        traffic.stop.set()

    traffic.run()
    threading.Thread(target=await_orders, daemon=True).start()
    traffic.stop.wait()
    if orders == ["restart"]:
        traffic.failed.set()
        return
    traffic.finish()
    if traffic.failed.is_set():
        traffic.await_ending()
    else:
        tell("closing")
        traffic.close()
    traffic.probe()


def recover(folder, plan, new_session, old):
    restarts = old and old.session and old.failed.is_set() and plan["recovery"] == "restart"
    if old and old.session and old.failed.is_set() and not restarts:
        old.close()
    deadline = time.monotonic() + RECOVER_S
    for epoch in itertools.count(len(list(Path(folder).glob("*-controller.jsonl")))):
        traffic = Traffic(folder, epoch, plan)
        try:
            traffic.start(old.session.restart if restarts else new_session, restarts=0 if restarts else None)
            break
        except oarlock.OarlockError:
            if traffic.session or time.monotonic() > deadline:
                raise
            time.sleep(0.2)
    traffic.run()
    if old and old.session:
        old.finish()
        old.probe()
        old.probe_from(traffic)
    tell("recovered")
    traffic.stop.wait(0.3)
    traffic.finish()
    traffic.close()


class Supervised:
    """Gives the traffic to whichever session the supervisor hands out."""

    def __init__(self, folder, plan, options):
        self.folder, self.plan, self.recorder = folder, plan, Recorder(folder, "supervisor")
        self.epochs, self.model, self.serving, self.retired = itertools.count(), 0, None, []
        self.last_set_up, self.live, self.blocks = time.monotonic(), {}, {}
        self.supervisor = oarlock.Supervisor(
            self.set_up, standby=plan["standby"], patience_s=RECOVER_S, on_failure=self.note, **options
        )

    def note(self, error):
        self.recorder.write("reported", error=describe(error))

    def set_up(self, session):
        traffic, model = Traffic(self.folder, epoch := next(self.epochs), self.plan), self.model
        since, self.last_set_up = self.last_set_up, time.monotonic()
        restarts = epoch - 1 if epoch and not self.plan["standby"] else None
        self.live[epoch] = session
        traffic.start(lambda: session, since=since, restarts=restarts)
        return traffic, model

    def replace(self):
        self.model += 1
        with contextlib.suppress(oarlock.OarlockError), self.recorder.call("replace", model=self.model):
            self.supervisor.replace()

    def follow(self):
        asked = time.monotonic()
        block = contextlib.ExitStack()  # In a context of its own, since the next is not inside it.
        traffic, model = contextvars.Context().run(block.enter_context, self.supervisor.use())
        if traffic is self.serving:
            block.close()
        else:
            if self.serving:
                self.serving.stop.set()
                self.retired.append(self.serving)
            self.serving, self.blocks[traffic] = traffic, block
            # Its swaps are checked within one generation, so no later session needs them.
            traffic.session._streams.exclusive.is_refused = False
            traffic.run()
        self.recorder.write("handed out", asked=asked, epoch=traffic.epoch, model=model)
        for each in self.retired:
            if not each.is_running:
                self.blocks[each].close()
        for epoch in [epoch for epoch, session in list(self.live.items()) if session.ending]:
            del self.live[epoch]
            tell("ended", epoch=epoch)
        time.sleep(0.02)

    def run(self):
        self.follow()
        helpers = [threading.Thread(target=tell, args=["orders"], daemon=True)]
        if self.plan["replace_after_s"] is not None:
            helpers.append(threading.Timer(self.plan["replace_after_s"], self.replace))
        for helper in helpers:
            helper.start()
        while any(helper.is_alive() for helper in helpers):
            self.follow()
        tell("over")
        self.follow()
        tell("recovered")
        time.sleep(0.3)
        for traffic in [*self.retired, self.serving]:
            traffic.finish()
            if traffic.session.ending:
                traffic.probe()
        with contextlib.suppress(oarlock.OarlockError), self.serving.recorder.call("close"):
            self.supervisor.close()


def main(folder, is_first):
    orders = tell("plan")
    plan, hosts = orders["plan"], orders["hosts"]
    planted_bugs.plant(plan["bug"])
    options = dict(workers=plan["workers"], hosts=hosts or None, transport=plan["transport"])
    if any(is_unwaited(plan, fault) for fault in plan["faults"]):
        options["command_timeout_s"] = 7  # Which makes the bound the same as for any other hang.
    new_session = functools.partial(oarlock.Session, **options)
    if not is_first:
        return recover(folder, plan | dict(faults=[]), new_session, None)
    if plan["recovery"] == "supervisor":
        return Supervised(folder, plan, options).run()
    if plan["donor"]:
        write_checkpoints(folder, plan["files"])
        donor = fill_donor(plan, hosts[-1])
    meet_faults(first := Traffic(folder, 0, plan), new_session)
    tell("over")
    recover(folder, plan, new_session, first)
    if plan["donor"]:
        with contextlib.suppress(oarlock.SessionEnded):
            donor.close()


if __name__ == "__main__":
    main(sys.argv[1], sys.argv[2] == "first")
