"""`oarlock bench controller-loss`: a service's program is killed, and the next serves its recorded version.

Another program waits for slots throughout. The checkpoints are deleted first, so only hosts have the weights.
"""

from __future__ import annotations

import contextlib
import json
import os
import random
import secrets
import subprocess
import sys
import tempfile
import time
from collections.abc import Iterator
from pathlib import Path
from typing import Annotated, Any

import numpy as np
import typer
from safetensors.numpy import save_file

import oarlock
from oarlock._controller.placement.host_list import hosts_in_setting

from .meters import Figures
from .options import Hosts, Json, Seed, choose_seed, report
from .workload import WrongAnswer

_LIMIT_S, _IN_LINE_S = 600, 2.0


def _forward(weights: dict[str, np.ndarray], x: int) -> int:
    return int(oarlock.allreduce(int(weights["w"][x % len(weights["w"])]) * x)) // oarlock.size()


class _Model:
    weights: oarlock.Ref

    def __init__(self, session: oarlock.Session, path: str, work_s: float) -> None:
        self.session = session
        load(self, path)
        with session.busy(work_s + 60):
            session.call(time.sleep, work_s).get()


def load(model: _Model, path: str) -> None:
    model.weights = model.session.load_checkpoint(path, {"w": 0})


def serve(settings: str) -> None:
    """The service's program. It says when one replica, and then all, have given checked answers."""
    options = json.loads(settings)
    first, newer, work_s, wanted = (options.pop(key) for key in ("first", "newer", "work_s", "wanted"))

    def check(model: _Model) -> None:
        x = random.randrange(1, 1 << 20)
        if (answer := model.session.call(_forward, model.weights, x).get()) != wanted * x:
            raise WrongAnswer(f"a replica served version {answer / x:g}, and not {wanted}")

    with oarlock.Supervisor(lambda session: _Model(session, first, work_s), **options) as supervisor:
        if newer:
            supervisor.update(load, newer, key="weights", version=wanted)
        checked, overdue = set[_Model](), time.monotonic() + _LIMIT_S
        while len(checked) < options["replicas"]:
            if time.monotonic() > overdue:
                raise TimeoutError(f"the replicas were not all serving after {_LIMIT_S} s")
            with supervisor.use(random.random()) as model:
                if model not in checked:
                    check(model)
                    checked.add(model)
                    print(time.monotonic(), flush=True)
            time.sleep(0.001)
        sys.stdin.read()


@contextlib.contextmanager
def _program(**settings: Any) -> Iterator[tuple[subprocess.Popen[bytes], list[float]]]:
    """Gives it once all its replicas serve, with the time at which each began to."""
    code = f"import sys, {__name__} as bench; bench.serve(sys.argv[1])"
    command = [sys.executable, "-c", code, json.dumps(settings)]
    with subprocess.Popen(command, stdin=subprocess.PIPE, stdout=subprocess.PIPE) as process:
        assert process.stdout
        if not all(lines := [process.stdout.readline() for _ in range(settings["replicas"])]):
            raise WrongAnswer("the service's program failed: see its error above")
        yield process, [*map(float, lines)]


def measure(hosts: list[str], count: int, workers: int, work_s: float, mib: float, seed: int) -> Figures:
    name, versions = f"bench-{secrets.token_hex(4)}", random.Random(seed).sample(range(1, 1 << 20), 2)
    with tempfile.TemporaryDirectory() as folder:
        paths = [str(Path(folder, f"{each}.safetensors")) for each in versions]
        for path, version in zip(paths, versions, strict=True):
            save_file({"w": np.full(workers * max(1, int(mib * (1 << 18))), version, np.int32)}, path)
        settings = {"first": paths[0], "work_s": work_s, "wanted": versions[1], "replicas": count}
        settings |= {"workers": workers, "hosts": hosts, "name": name, "record": folder}
        with contextlib.ExitStack() as stack:
            stack.callback(forget, hosts, name)
            old, _ = stack.enter_context(_program(newer=paths[1], **settings))
            rival = stack.enter_context(oarlock.Supervisor(id, workers, hosts=hosts, on_failure=id))
            rival.resize(count)
            time.sleep(_IN_LINE_S)
            had = rival.serving
            for path in paths:
                os.unlink(path)
            old.kill()
            killed_at = time.monotonic()
            _, times = stack.enter_context(_program(newer="", **settings))
            return {
                "first_serves_s": times[0] - killed_at,
                "all_serve_s": times[-1] - killed_at,
                "beyond_one_set_up_s": times[-1] - killed_at - work_s,
                "rival_replicas_waiting": count - had,
                "rival_replicas_gained": rival.serving - had,
            }


def forget(hosts: list[str], name: str) -> None:
    command = [sys.executable, "-m", "oarlock", "release", name, "--hosts", ",".join(hosts)]
    subprocess.run(command, capture_output=True, check=False)


def controller_loss(
    count: Annotated[int, typer.Option("--replicas", min=1, help="Sessions that serve at once.")] = 8,
    workers: Annotated[int, typer.Option(min=1, help="Worker processes in each replica.")] = 4,
    hosts: Hosts = "16",
    work_s: Annotated[float, typer.Option(min=0, max=300, help="How long a set-up takes.")] = 2,
    shard_mib: Annotated[float, typer.Option(min=0, help="Each worker's weights.")] = 16,
    seed: Seed = None,
    as_json: Json = False,
) -> None:
    """Seconds from the kill of a service's program until the next serves the recorded version."""
    if hosts.isdecimal() and not int(hosts):
        raise typer.BadParameter("replicas need at least one host", param_hint="--hosts")
    addresses = [] if hosts.isdecimal() else [*map(str, hosts_in_setting(hosts, "--hosts"))]
    settings = {"replicas": count, "workers": workers, "work_s": work_s, "seed": (seed := choose_seed(seed))}
    with (
        report(as_json, benchmark="controller-loss", shard_mib=shard_mib, **settings) as figures,
        contextlib.ExitStack() as stack,
    ):
        if not addresses:
            slots = -(-count * workers // int(hosts))
            addresses = stack.enter_context(oarlock.local_fleet(int(hosts), slots)).hosts
        figures |= measure(addresses, count, workers, work_s, shard_mib, seed)
