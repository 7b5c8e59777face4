"""The program of a `service` run: that of an `update` run, with steps, a check and an operator."""

import contextlib
import json
import random
import subprocess
import sys
import time
from concurrent.futures import ThreadPoolExecutor

import numpy as np

import oarlock
from chaos import update_client
from chaos.conductor_client import tell
from chaos.update_client import CLIENTS, LAYER_ITEMS, PATIENCE_S, versions_in

LINGER_S = 1.5


class Model(update_client.Model):
    is_sick = False

    def step(self):
        """Each stage reads one layer, and an update has time to come between them."""
        with self.session.step():
            first = self.session.call(versions_in, *[self.layers[0]] * 2)
            time.sleep(0.005)
            second = self.session.call(versions_in, *[self.layers[1]] * 2)
        return [each for stage in (first, second) for seen in stage.gather() for each in seen]

    def prepare(self, version):
        return version, self.session.put(np.full(LAYER_ITEMS, float(version)), keep=True)

    def load_prepared(self, prepared):
        self.load(prepared[0])

    def check(self):
        self.recorder.write("checked", epoch=self.epoch, versions=self.step())
        assert not self.is_sick


def update_ignores_steps(program):
    """Its stages then read the layers at different times."""
    oarlock.Session.step = lambda _: contextlib.nullcontext()


def ejection_is_ignored(program):
    program.supervisor.eject = lambda *_: None


def a_session_is_forgotten(program):
    program.forgotten = oarlock.Session(1, hosts=program.hosts)


BUGS = {
    update_ignores_steps: "whole_steps",
    ejection_is_ignored: "ejections",
    a_session_is_forgotten: "slots",
}
"""That check must catch each."""


class Program(update_client.Program):
    model = Model

    def __init__(self, folder, plan, hosts):
        super().__init__(folder, plan, hosts, check=Model.check)
        self.hosts, self.rng = hosts, random.Random(plan["seed"])

    def request(self, key=None, length_s=0):
        with (
            contextlib.suppress(Exception),
            self.recorder.call("request") as outcome,
            self.supervisor.use(key) as model,
        ):
            outcome.update(epoch=model.epoch, versions=(versions := []), steps=(steps := []))
            end = time.monotonic() + length_s
            while len(steps) < 3 or time.monotonic() < end:
                steps.append(model.step())
                versions += steps[-1]
            return model.epoch

    def update(self):
        version, between = next(self.versions), self.rng.choice(["requests", "steps"])
        fn, prepare = self.rng.choice([(Model.load, None), (Model.load_prepared, Model.prepare)])
        with contextlib.suppress(Exception), self.recorder.call("update", version=version, between=between):
            self.supervisor.update(fn, version, key="w", version=version, prepare=prepare, between=between)
        self.request()

    def command(self, *arguments):
        command = sys.executable, "-m", "oarlock", *arguments
        return subprocess.run(command, capture_output=True, timeout=PATIENCE_S, check=False).stdout

    def any_model(self):
        with self.supervisor.use() as model:
            return model

    def eject(self):
        self.supervisor.eject(model := self.any_model(), "the operator says so")
        self.recorder.write("ejected", epoch=model.epoch)

    def sicken(self):
        (model := self.any_model()).is_sick = True
        self.await_leaving(model, "sick")

    def drain(self):
        host = (model := self.any_model()).session.members[0].host
        self.command("drain", host)
        self.await_leaving(model, "drained", 5)  # A fault may have kept that from the agent, or left no room.
        while self.status()[host]["state"] != "up":
            self.command("drain", host, "--undo")

    def linger(self):
        self.request(length_s=LINGER_S)

    def await_leaving(self, model, why, limit_s=PATIENCE_S):
        overdue = time.monotonic() + limit_s
        while self.supervisor.is_serving(model) and time.monotonic() < overdue:
            time.sleep(0.02)
        self.recorder.write(why, epoch=model.epoch, has_left=not self.supervisor.is_serving(model))

    def operate(self):
        for action in self.plan["actions"]:
            time.sleep(random.uniform(0, 0.3))
            with contextlib.suppress(oarlock.OarlockError):  # Requests get that error too.
                getattr(self, action)()

    def status(self):
        shown = json.loads(self.command("status", "--json", "--hosts", ",".join(self.hosts)))
        return {each["host"]: each for each in shown["hosts"]}

    def count_slots(self, wanted):
        overdue = time.monotonic() + (2 if self.plan["bug"] else PATIENCE_S)
        while True:
            leased = sum(each["leased"] for each in self.status().values())
            if leased == wanted or time.monotonic() > overdue:
                return self.recorder.write("slots", leased=leased, wanted=wanted)

    def run(self):
        plan = self.plan
        with (
            contextlib.suppress(oarlock.SessionEnded),
            self.supervisor,
            ThreadPoolExecutor(CLIENTS + 1) as pool,
        ):
            try:
                for client in range(CLIENTS):
                    pool.submit(self.keep_requesting, client if client % 2 else None)
                operating = pool.submit(self.operate)
                while not (operating.done() and tell("is_calm")):
                    self.update()
                    time.sleep(random.uniform(0, 0.2))
                operating.result()
                self.lose_every_session()
                self.update()
                self.count_slots(plan["workers"] * (plan["replicas"] + plan["standby"]))
            finally:
                self.stopped.set()
        self.count_slots(0)


def main(folder):
    orders = tell("plan")
    program = Program(folder, orders["plan"], orders["hosts"])
    for bug in BUGS:
        if bug.__name__ == orders["plan"]["bug"]:
            bug(program)
    program.run()


if __name__ == "__main__":
    main(sys.argv[1])
