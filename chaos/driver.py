"""The controller of a seeded run: a generation that meets the faults, then one that must be healthy."""

import functools
import itertools
import sys
import threading
import time

import oarlock
from chaos.line import tell
from chaos.record import Recorder
from chaos.traffic import Traffic, start

RECOVER_S = 20


def meet_faults(plan, folder, fresh):
    recorder = Recorder(folder, "0-controller")
    session = start(recorder, fresh, plan["transport"])
    if session is None:
        return None
    tell(
        "started",
        pids=[member.pid for member in session.members],
        hosts=[member.host for member in session.members],
    )
    traffic = Traffic(session, recorder, plan["load"], plan["seed"], before_push=lambda: tell("push"))

    def await_orders():
        if tell("running") == "restart":
            with traffic.attempt(), recorder.call("restart"):
                session.restart().close()
        traffic.stop.set()

    orders = threading.Thread(target=await_orders, daemon=True)
    placed = [fault for fault in plan["faults"] if fault["place"]]
    traffic.begin(folder, 0, placed, False, flood=plan["flood"])
    orders.start()
    traffic.stop.wait()
    traffic.finish()
    if not traffic.failed:
        tell("closing")
        traffic.close()
    traffic.probe()
    if any(fault["kind"] == "restart" for fault in plan["faults"]):
        orders.join()
    return traffic


def recover(plan, folder, fresh, supervisor, old):
    deadline = time.monotonic() + RECOVER_S
    for epoch in itertools.count(1):
        recorder = Recorder(folder, f"{epoch}-controller")
        reuse = old and old.failed and epoch == 1 and plan["recovery"] != "anew"
        if old and old.failed and not reuse and epoch <= 2:
            old.close()
        begin = (supervisor.current if supervisor else old.session.restart) if reuse else fresh
        if session := start(recorder, begin, plan["transport"], old.layout if reuse else None):
            break
        if time.monotonic() > deadline:
            return
        time.sleep(0.5)
    tell("recovered")
    traffic = Traffic(session, recorder, plan["load"], plan["seed"] + 1)
    traffic.begin(folder, epoch, [], False)
    if old:
        old.probe_from(session)
    traffic.stop.wait(0.1)
    traffic.finish()
    traffic.close()


def main(folder, first):
    orders = tell("plan")
    plan = orders["plan"]
    options = dict(workers=plan["workers"], hosts=orders["hosts"] or None, transport=plan["transport"])
    fresh = functools.partial(oarlock.Session, **options)
    supervisor = None
    if first and plan["recovery"] == "supervisor":
        supervisor = oarlock.Supervisor(lambda session: session, patience_s=2, **options)
    old = meet_faults(plan, folder, supervisor.current if supervisor else fresh) if first else None
    tell("over")
    recover(plan, folder, fresh, supervisor, old)


if __name__ == "__main__":
    main(sys.argv[1], sys.argv[2] == "first")
