"""A service whose updates can be recorded. As a program, it carries out the expressions on its input."""

import contextlib
import json
import os
import pickle
import subprocess
import sys
import threading
import time
from pathlib import Path

import numpy as np
from safetensors.numpy import save_file

import oarlock
from tests.record.dying import die_at
from tests.support.fleet import until

ROOT = Path(__file__).parents[2]
hooks = {}
"""By version, what its update also does in this process."""


def checkpoint(path, value, items=1 << 16):
    save_file({"w": np.full(items, value, np.float32), "bias": np.full(2, value, np.float32)}, path)
    return str(path)


class Model:
    def __init__(self, session):
        self.session, self.version, self.notes = session, 0, []
        path = os.environ.get("FIRST_WEIGHTS")
        self.weights = staged(self, path) if path else session.put({"w": np.zeros(2)})

    def answer(self):
        mean = self.session.call(lambda w: oarlock.allreduce(w["w"][-1:])[0] / oarlock.size(), self.weights)
        return int(mean.get())


def staged(model, source):
    if isinstance(source, oarlock.Saved):
        return model.session.restore(source)
    return model.session.load_checkpoint(source, {"w": 0, "bias": None})


def adopt(model, weights):
    model.weights = weights


def load(model, source):
    model.weights = staged(model, source)


def restore_from_file(model, path):
    load(model, pickle.loads(Path(path).read_bytes()))


def become(model, version):
    model.weights, model.version = model.session.put({"w": np.full(2, version)}), version
    hooks.get(version, bool)(model)


def note(model, *args):
    model.notes.append(args)


def supervisor_for(record, workers=1, **options):
    return oarlock.Supervisor(Model, workers, record=record, **{"name": "chat", "on_failure": id, **options})


def ask(supervisor, key=None):
    with supervisor.use(key) as model:
        return model.answer()


def lose_session(supervisor):
    with supervisor.use() as model:
        model.session.send(os._exit, 1)
    until(lambda: not supervisor.serving, 60)


def answers(supervisor, replicas):
    until(lambda: supervisor.serving == replicas, 60)
    return {ask(supervisor, key) for key in range(20 * replicas)}


def save(hosts, value, workers=1, **options):
    with oarlock.Session(workers, hosts=hosts, name="trainer") as trainer:
        return trainer.save(trainer.put({"w": np.full(1 << 16, value)}), **options).result()


class Traffic:
    """Notes when each request began, and its answer or its error."""

    def __init__(self, supervisor):
        self.log, self._is_over = [], False
        self._threads = [threading.Thread(target=self._run, args=[supervisor], daemon=True) for _ in range(2)]
        for each in self._threads:
            each.start()

    def _run(self, supervisor):
        while not self._is_over:
            began = time.monotonic()
            try:
                self.log.append((began, ask(supervisor)))
            except Exception as error:
                self.log.append((began, repr(error)))
            time.sleep(0.005)

    def stop(self):
        count = len(self.log)
        until(lambda: len(self.log) > count + 10, 60)
        self._is_over = True
        for each in self._threads:
            each.join()
        return self.log


class Program:
    def __init__(self, process):
        self.process, self.pid = process, process.pid

    def begin(self, expression):
        print(expression, file=self.process.stdin, flush=True)

    def end(self):
        """Raises `EOFError` if the program has died."""
        if not (line := self.process.stdout.readline()):
            raise EOFError
        return json.loads(line)

    def __call__(self, expression):
        self.begin(expression)
        return self.end()

    def kill(self):
        self.process.kill()
        self.process.wait()


@contextlib.contextmanager
def program(record, env=(), **options):
    code = "import sys; from tests.record.service import main; main(*sys.argv[1:])"
    command = [sys.executable, "-c", code, str(record), json.dumps(options)]
    pipes = {"stdin": subprocess.PIPE, "stdout": subprocess.PIPE, "text": True}
    with subprocess.Popen(command, cwd=ROOT, env=os.environ | dict(env), **pipes) as process:
        try:
            yield Program(process)
            process.stdin.close()
            process.wait(60)
        finally:
            process.kill()


def main(record, options):
    with supervisor_for(record, **json.loads(options)) as supervisor:
        names = globals() | {"supervisor": supervisor, "die_at": die_at}
        for line in sys.stdin:
            try:
                result = eval(line, names)
            except Exception as error:
                result = f"{type(error).__name__}: {error}"
            print(json.dumps(result, default=repr), flush=True)
