"""The processes of one seeded run: agents and controllers, and what they leave behind.

Each run has loopback addresses and a secret of its own, so runs side by side cannot reach each other.
Signals go through pidfds, so a reused process id is never hit.
"""

import asyncio
import contextlib
import os
import random
import re
import resource
import secrets
import shutil
import signal
import subprocess
import sys
import time
from pathlib import Path

import oarlock
from chaos import processes
from chaos.proxy import CONTROLLER

ROOT = Path(__file__).resolve().parent.parent
LINGER_S = 12
SMALL_PARTS = "/memfd:oarlock-saved (deleted)"
AGENTS_HELPERS = ("oarlock-templ", "oarlock-log", "oarlock-disk")


def make_certificates(folder):
    """Runs the commands in docs/security.md, and returns the folder for `OARLOCK_TLS`."""
    commands = re.search(r"```sh\n(.*?)```", (ROOT / "docs/security.md").read_text(), re.S)[1]
    folder.mkdir()
    subprocess.run(["sh", "-ec", commands], cwd=folder, check=True, capture_output=True)
    return folder / "tls"


class Cluster:
    def __init__(self, plan, folder, recorder):
        self.plan, self.folder, self.recorder = plan, folder, recorder
        self.control = f"oarlock-chaos-{secrets.token_hex(8)}"
        self.subnet = f"127.{os.getpid() // 256 % 250 + 1}.{os.getpid() % 256}"
        self.addresses = [
            f"{self.subnet}.{host + 1}" for host in range(plan["hosts"] + plan["spare_hosts"] + plan["donor"])
        ]
        self.hosts = [f"{address}:0" for address in self.addresses]
        self.agents = [None] * len(self.hosts)
        self.controller = None
        self.exited = set()
        self.shared_files = set()
        self._pidfds, self._stdout = {}, os.pipe()
        self._temporary, self._states = folder / "tmp", folder / "states"
        self._temporary.mkdir()
        paths = [ROOT / "chaos" / "site", ROOT, Path(oarlock.__file__).parent.parent]
        paths += filter(None, [os.environ.get("PYTHONPATH")])
        self._environment = os.environ | {
            "PYTHONPATH": os.pathsep.join(map(str, paths)),
            "OARLOCK_TOKEN": secrets.token_hex(16),
            "OARLOCK_TLS": str(make_certificates(folder / "keys")) if plan["tls"] else "",
            "OPENBLAS_NUM_THREADS": "1",
            "PYTHONFAULTHANDLER": "1",
            "TMPDIR": str(self._temporary),
            "CHAOS_CONTROL": self.control,
        }
        if "save_mib" in plan:
            self._environment["OARLOCK_SAVE_MIB"] = str(plan["save_mib"])
        if plan["cores"]:  # Every process of the run inherits this.
            usable = sorted(os.sched_getaffinity(0))
            os.sched_setaffinity(0, random.sample(usable, min(plan["cores"], len(usable))))
        processes.adopt_orphans()
        resource.setrlimit(resource.RLIMIT_CORE, (0, 0))
        resource.setrlimit(resource.RLIMIT_NOFILE, (resource.getrlimit(resource.RLIMIT_NOFILE)[1],) * 2)

    async def spawn(self, host, *arguments, stdout=None):
        environment = self._environment | {"CHAOS_HOST": str(host)}
        child = await asyncio.create_subprocess_exec(
            sys.executable, *arguments, env=environment, stdout=stdout, cwd=ROOT
        )
        self.watch(child.pid)
        return child

    async def start_agents(self):
        """Starts those that are not running, on the ports that they had."""
        await asyncio.gather(*map(self._start_agent, range(len(self.agents))))

    async def _start_agent(self, host):
        if self.agents[host] and self.agents[host].pid not in self.exited:
            return
        options = ["--listen", self.hosts[host], "--slots", str(self.plan["workers"] // self.plan["hosts"])]
        state = self._states / str(host)
        shutil.rmtree(state, ignore_errors=True)  # It comes back with an empty disk.
        options += ["--state-dir", str(state)]
        self.agents[host] = await self.spawn(host, "-m", "oarlock", "agent", *options, stdout=-1)
        banner = (await self.agents[host].stdout.readline()).decode()
        self.hosts[host] = next(word for word in banner.split() if word.startswith(self.subnet)).rstrip(",.")

    async def start_controller(self, role, program="chaos.controller"):
        arguments = "-m", program, str(self.folder), role
        self.controller = await self.spawn(CONTROLLER, *arguments, stdout=self._stdout[1])

    def read_output(self, reading):
        """Starts or stops draining the controller's standard output."""
        loop, fd = asyncio.get_running_loop(), self._stdout[0]
        loop.add_reader(fd, os.read, fd, 1 << 20) if reading else loop.remove_reader(fd)

    def watch(self, pid):
        """Records when the process ends."""
        if pid in self._pidfds:
            return
        loop = asyncio.get_running_loop()

        def ended():
            self.exited.add(pid)
            self.recorder.write("exit", pid=pid)

        try:
            self._pidfds[pid] = pidfd = processes.open_pidfd(pid)
        except ProcessLookupError:
            self._pidfds[pid] = None
            ended()
        else:
            loop.add_reader(pidfd, lambda: (loop.remove_reader(pidfd), ended()))

    def signal(self, pids, number):
        for pid in pids:
            self.watch(pid)
            if pid not in self.exited:
                with contextlib.suppress(ProcessLookupError):
                    processes.send_signal(self._pidfds[pid], number)

    def note_shared_files(self, pids):
        for pid in pids:
            self.shared_files.update(p for p in processes.holdings(pid) if p.startswith("/dev/shm/"))

    def _beside_agents(self):
        agents = {agent.pid for agent in self.agents}
        others = [process for process in processes.descendants(os.getpid()) if process.pid not in agents]
        left = [f"process {p.name}" for p in others if p.parent not in agents or p.name not in AGENTS_HELPERS]
        left += [f"port {port}" for port in processes.listening(self.addresses) - set(self.hosts)]
        for pid in agents:
            held = [
                p for p in processes.holdings(pid) if p.startswith("/memfd:") and "oarlock-shard-" not in p
            ]
            if SMALL_PARTS in held:  # One stays open. `save` runs check that it is empty.
                held.remove(SMALL_PARTS)
            templates = sum(p.parent == pid and p.name == "oarlock-templ" for p in others)
            if len(held) > templates:  # Each has its settings.
                left.append(f"memory {held} in an agent")
        return left

    def _anything(self):
        left = [f"process {process.name}" for process in processes.descendants(os.getpid())]
        files = [*self._temporary.iterdir(), *filter(os.path.exists, self.shared_files)]
        return left + [f"file {path}" for path in files]

    async def _record_leftovers(self, find):
        deadline = time.monotonic() + LINGER_S
        while (left := find()) and time.monotonic() < deadline:
            await asyncio.sleep(0.25)
        for what in left:
            self.recorder.write("leftover", what=what)
        return left

    async def audit(self):
        """With the controller gone only agents may remain, and once they are killed, nothing."""
        if not await self._record_leftovers(self._beside_agents):
            self.signal([agent.pid for agent in self.agents], signal.SIGKILL)
            await self._record_leftovers(self._anything)

    async def clear(self):
        while left := processes.descendants(os.getpid()):
            self.signal([process.pid for process in left], signal.SIGKILL)
            await asyncio.sleep(0.05)
        for child in filter(None, [*self.agents, self.controller]):
            await child.wait()
