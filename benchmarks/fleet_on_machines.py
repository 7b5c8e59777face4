"""One machine's whole part in a run of `oarlock bench fleet`: its agents, its controllers and its loss.

Run it on all the machines at once, with the same arguments but for INDEX. They need the same Oarlock,
`OARLOCK_TOKEN` and `OARLOCK_TLS`, and clocks that agree. Machine 0 runs no agents, since it times `status`.
The last domain runs no controllers, and freezes halfway through. Further options go to the benchmark.
Afterwards, `--summarize` merges the machines' folders. Each also has its counters, in `load.jsonl`.
"""

from __future__ import annotations

import argparse
import contextlib
import json
import os
import signal
import subprocess
import sys
import tempfile
import threading
import time
from collections import Counter
from collections.abc import Iterator
from pathlib import Path
from typing import NamedTuple

from oarlock.bench.meters import process_tree

OARLOCK = [sys.executable, "-m", "oarlock"]
FIRST_PORT, LINGER_S = 7420, 30


class Plan(NamedTuple):
    """The first three are for each machine."""

    agents: int
    slots: int
    sessions: float
    cores: str
    options: str


PLANS = {
    "busy": Plan(9, 8, 1.2, "", "--replicas 2"),
    "large": Plan(
        50,
        4,
        10,
        "shared",
        "--widest 256 --fill 0.9 --rate 1 --step-ms 2000 --step-kib 1 --shard-mib 1 --replicas 16",
    ),
}


def descendants() -> list[int]:
    return [*process_tree(os.getpid())][1:]


def send(number: int, pids: list[int]) -> None:
    for pid in pids:
        with contextlib.suppress(ProcessLookupError):
            os.kill(pid, number)


def kind_of(pid: int) -> str:
    if (name := Path(f"/proc/{pid}/comm").read_text().strip()).startswith("oarlock-"):
        return name.rstrip("0123456789")
    command = Path(f"/proc/{pid}/cmdline").read_text()
    return next((word for word in ("agent", "status", "fleet") if word in command), name)


def meter(path: Path) -> None:
    """Notes the kernel's totals every second, and those of each kind of live process every fifth."""
    with path.open("w", buffering=1) as file:
        while True:
            ticks = [*map(int, Path("/proc/stat").read_text().split()[1:9])]
            names, counts = (
                line.split() for line in Path("/proc/net/snmp").read_text().splitlines() if "Tcp:" in line
            )
            tcp = dict(zip(names, counts, strict=True))
            line = {name: int(tcp[name]) for name in ("ActiveOpens", "CurrEstab", "OutSegs", "RetransSegs")}
            cpu_s = {"busy": (sum(ticks[:3]) + sum(ticks[5:7])) / 100, "stolen": ticks[7] / 100}
            if (at := time.time()) % 5 < 1:
                kinds = Counter[str]()
                for pid, fields in process_tree(os.getpid()).items():
                    with contextlib.suppress(OSError):
                        kinds[kind_of(pid)] += int(fields[11]) + int(fields[12])
                cpu_s |= {kind: total / 100 for kind, total in kinds.items()}
            print(json.dumps({"at": round(at, 2), **line, "cpu_s": cpu_s}), file=file)
            time.sleep(1 - time.time() % 1)


@contextlib.contextmanager
def running_agents(plan: Plan, count: int, domain: str, out: Path) -> Iterator[None]:
    agents = []
    with tempfile.TemporaryDirectory() as state, (out / "agents.log").open("a") as log:
        try:
            for port in range(FIRST_PORT, FIRST_PORT + count):
                options = f"--slots {plan.slots} --listen 0.0.0.0:{port} --domain {domain}".split()
                command = [*OARLOCK, "agent", *options, "--state-dir", f"{state}/{port}"]
                environment = os.environ | ({"OARLOCK_CORES": plan.cores} if plan.cores else {})
                agents.append(subprocess.Popen(command, env=environment, stdout=log, stderr=log))
            yield
        finally:
            send(signal.SIGSTOP, descendants())
            send(signal.SIGKILL, descendants())
            for agent in agents:
                agent.wait()


def run(arguments: argparse.Namespace, further: list[str]) -> None:
    plan, index, out = PLANS[arguments.plan], arguments.index, arguments.out
    plan = plan._replace(agents=arguments.agents or plan.agents)
    machines = arguments.machines.read_text().split()
    size, ports = arguments.domain, range(FIRST_PORT, FIRST_PORT + plan.agents)
    # Machines alternate within a domain, because a session's store runs on its first host.
    domains = [
        [f"{machine}:{port}" for port in ports for machine in machines[at : at + size]]
        for at in range(1, len(machines), size)
    ]
    out.mkdir(parents=True, exist_ok=True)
    (hosts := out / "hosts.txt").write_text("".join(f"{host}\n" for domain in domains for host in domain))
    staying = len(machines) - len(domains[-1]) // plan.agents
    sessions = round(plan.sessions * sum(map(len, domains)) / PLANS[arguments.plan].agents)
    start, duration = arguments.start_at, arguments.duration
    threading.Thread(target=meter, args=(out / "load.jsonl",), daemon=True).start()
    with running_agents(plan, plan.agents * bool(index), f"rack{(index - 1) // size}", out):
        if index >= staying:
            time.sleep(max(0, start + duration / 2 - 2 - time.time()))
            pids = descendants()  # That is slow on a busy machine.
            time.sleep(max(0, start + duration / 2 - time.time()))
            at = time.time()
            send(signal.SIGSTOP, pids)
            send(signal.SIGSTOP, descendants())
            (out / "fault-at").write_text(str(at))
            (out / "lost.txt").write_text("\n".join(domains[-1]))
        else:
            options = f"--slots {plan.slots} --sessions {sessions} --services {sessions // 100} --seed 1 "
            options += f"--duration {duration} --start-at {start} --machines {staying} --index {index} "
            command = [*OARLOCK, "bench", "fleet", "--hosts", hosts, *(options + plan.options).split()]
            with (out / "part.json").open("w") as part:
                subprocess.run([*command, *further], stdout=part, check=False)
        time.sleep(max(0, start + duration + LINGER_S - time.time()))


def summarize(folder: Path, further: list[str]) -> int:
    at = min(path.read_text() for path in folder.rglob("fault-at"))
    fault = "--lost", next(folder.rglob("lost.txt")), "--fault-at", at
    command = [*OARLOCK, "bench", "fleet", "--summarize", *folder.rglob("part.json"), *fault, *further]
    return subprocess.run(command, check=False).returncode


if __name__ == "__main__":
    if sys.argv[1:2] == ["--summarize"] and sys.argv[2:]:
        sys.exit(summarize(Path(sys.argv[2]), sys.argv[3:]))
    parser = argparse.ArgumentParser(description=__doc__, allow_abbrev=False)
    parser.add_argument("plan", choices=PLANS)
    parser.add_argument("machines", type=Path, help="a file with each machine's address")
    parser.add_argument("index", type=int, help="this machine's place in that file, from 0")
    parser.add_argument("start_at", type=float, help="a Unix time by which all agents will be ready")
    parser.add_argument("out", type=Path, help="a new folder for this machine's results")
    parser.add_argument("--domain", type=int, default=4, help="machines in each")
    parser.add_argument("--agents", type=int, help="on each machine, in place of the plan's")
    parser.add_argument("--duration", type=float, default=180)
    run(*parser.parse_known_args())
