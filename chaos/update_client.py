"""The program of an `update` run: threads send requests through `use`, while another updates the weights."""

import contextlib
import itertools
import os
import random
import sys
import threading
import time
from concurrent.futures import ThreadPoolExecutor
from functools import partial

import numpy as np

import oarlock
from chaos.conductor_client import tell
from chaos.record import Recorder

CLIENTS, PATIENCE_S, LAYER_ITEMS = 4, 60, 1 << 15


def versions_in(first, second):
    """On a worker: the lowest and the highest version in any rank's layers."""
    both = np.concatenate([first, second])
    highest = oarlock.allreduce(np.array([-both.min(), both.max()]), "max")
    return [-int(highest[0]), int(highest[1])]


def update_reaches_one_replica(real, supervisor, fn):
    with supervisor.use() as model:
        fn(model)


def later_sessions_lack_the_update(real, supervisor, fn):
    is_over = threading.Event()
    real(supervisor, lambda model: is_over.is_set() or fn(model))
    is_over.set()


def failed_update_stays(real, supervisor, fn):
    real(supervisor, fn)
    raise TimeoutError


def half_of_an_update_is_lost(real, supervisor, fn):
    def load_one_layer(model):
        old = model.layers[1]
        fn(model)
        model.layers[1] = old

    real(supervisor, load_one_layer)


def error_is_swallowed(real, supervisor, fn):
    with contextlib.suppress(oarlock.CommandError):
        real(supervisor, fn)


def error_reaches_a_request(real, supervisor, fn):
    def use_once(error, key):
        vars(supervisor).pop("use", None)
        raise error

    try:
        real(supervisor, fn)
    except oarlock.CommandError as error:
        supervisor.use = partial(use_once, error)
        raise


BUGS = {
    update_reaches_one_replica: "old_weights",
    later_sessions_lack_the_update: "old_weights",
    failed_update_stays: "failed_weights",
    half_of_an_update_is_lost: "whole_weights",
    error_is_swallowed: "unreported",
    error_reaches_a_request: "alarms",
}
"""Each takes the place of `Supervisor.update`, and that check must catch it."""


class Model:
    def __init__(self, epoch, session, recorder):
        self.recorder = recorder
        self.epoch, self.session, self.set_up_by = epoch, session, threading.current_thread()
        members = session.members
        tell("started", epoch=epoch, pids=[m.pid for m in members], hosts=[m.host for m in members])
        self.layers = [session.put(np.zeros(LAYER_ITEMS))] * 2

    def step(self):
        return [each for seen in self.session.call(versions_in, *self.layers).gather() for each in seen]

    def load(self, version):
        """A fault that is due strikes between the two layers."""
        layer = np.full(LAYER_ITEMS, float(version))
        self.layers[0] = self.session.put(layer, keep=True)
        is_run_again = threading.current_thread() is self.set_up_by
        if tell("half_updated", epoch=self.epoch, awaited=None if is_run_again else version) == "raise":
            self.session.send(divmod, 1, 0)
        time.sleep(0.02)
        self.layers[1] = self.session.put(layer)
        self.recorder.write("loaded", version=version)


class Program:
    model = Model

    def __init__(self, folder, plan, hosts, **options):
        self.plan, self.recorder = plan, Recorder(folder, "supervisor")
        self.epochs, self.versions, self.models = itertools.count(), itertools.count(1), []
        self.stopped = threading.Event()
        settings = {name: plan[name] for name in ("workers", "replicas", "standby", "shadow")}
        self.supervisor = oarlock.Supervisor(
            self.set_up, hosts=hosts, patience_s=PATIENCE_S, **settings, **options
        )

    def set_up(self, session):
        hosts, epoch = [each.host for each in session.members], next(self.epochs)
        self.recorder.write("session", epoch=epoch, generation=session.generation, hosts=hosts)
        self.models.append(model := self.model(epoch, session, self.recorder))
        return model

    def request(self, key=None):
        with (
            contextlib.suppress(Exception),
            self.recorder.call("request") as outcome,
            self.supervisor.use(key) as model,
        ):
            outcome.update(epoch=model.epoch, versions=(versions := []))
            for _ in range(3):
                versions += model.step()
            return model.epoch

    def keep_requesting(self, key):
        while not self.stopped.wait(random.uniform(0, 0.04)):
            self.request(key)

    def update(self):
        version = next(self.versions)
        with contextlib.suppress(Exception), self.recorder.call("update", version=version):
            self.supervisor.update(partial(Model.load, version=version), key="weights")
        self.request()

    def lose_every_session(self):
        """Their successors have only what the supervisor remembers."""
        self.recorder.write("all-lost", first_new=(first_new := next(self.epochs)))
        while (self.request() or 0) < first_new or self.supervisor.serving < self.plan["replicas"]:
            with ThreadPoolExecutor(1) as outsider:  # This thread may call only inside its blocks.
                outsider.submit(self.kill_sessions, first_new).result()
            time.sleep(0.02)

    def kill_sessions(self, first_spared):
        for model in list(self.models):
            with contextlib.suppress(oarlock.SessionEnded):
                if model.epoch < first_spared:
                    model.session.call(os._exit, 1).get()

    def run(self):
        with contextlib.suppress(oarlock.SessionEnded), self.supervisor, ThreadPoolExecutor(CLIENTS) as pool:
            for client in range(CLIENTS):
                pool.submit(self.keep_requesting, client if client % 2 else None)
            while self.supervisor.serving < self.plan["replicas"]:
                time.sleep(0.02)
            while not tell("is_calm"):
                self.update()
                time.sleep(random.uniform(0, 0.2))
            self.lose_every_session()
            self.update()
            self.stopped.set()


def main(folder):
    orders, real = tell("plan"), oarlock.Supervisor.update
    for bug in BUGS:
        if bug.__name__ == orders["plan"]["bug"]:
            oarlock.Supervisor.update = lambda *args, key, bug=bug: bug(partial(real, key=key), *args)
    Program(folder, orders["plan"], orders["hosts"]).run()


if __name__ == "__main__":
    main(sys.argv[1])
