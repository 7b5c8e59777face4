"""Runs a command beside hosts that have addresses, names and cores of their own, on one machine.

On loopback, Oarlock needs no TLS and plans for one machine. Here it does what it does between machines.
Each host is a network namespace on the command's bridge, which leads nowhere else. This program is the
first process of a PID namespace, so whatever the command leaves behind ends with it.
"""

import json
import os
import secrets
import socket
import subprocess
import sys
import time
from dataclasses import asdict, dataclass
from pathlib import Path
from typing import Literal

CONTROLLER, INTERFACE = "controller", "eth0"
_AGENT_PORT = 7420
_AGENT_TIMEOUT_S = 60
_FOLDER = Path("/dev/shm")
_ISOLATED = "unshare --map-root-user --net --mount --uts --ipc --pid --mount-proc --kill-child"


@dataclass(frozen=True)
class Rack:
    hosts: int
    cores: int
    """Of each host, or 0 to share all. The command gets those that are left, or shares all if none are."""
    slots: int
    gbit: float = 0
    """The most that a host or the command may send, in Gbit/s. 0 is no limit."""
    agents: Literal["tls", "plain"] | None = None

    def prefix(self) -> list[str]:
        """Goes before the command, which finds any agents in `OARLOCK_HOSTS`."""
        return [*_ISOLATED.split(), sys.executable, __file__, json.dumps(asdict(self))]

    def fits(self) -> bool:
        return self.hosts * self.cores <= len(os.sched_getaffinity(0))


@dataclass(frozen=True)
class _Host:
    name: str
    address: str
    enter: str = ""
    """Goes before a command that is to run there."""

    def run(self, *commands: str) -> None:
        subprocess.run([*self.enter.split(), "sh", "-ec", "\n".join(commands)], check=True)

    def configure(self, gbit: float) -> None:
        self.run(
            f"hostname {self.name}",
            f"ip address add {self.address}/24 dev {INTERFACE}",
            f"ip link set {INTERFACE} up",
            "ip link set lo up",
        )
        if gbit:
            self.run(f"tc qdisc add dev {INTERFACE} root tbf rate {gbit}gbit burst 128kb latency 50ms")


def _add_host(controller: _Host, number: int, cores: list[int]) -> _Host:
    # This process keeps the host's namespaces alive, and closes its output once they exist.
    hold = ["unshare", "--net", "--uts", "sh", "-c", "exec sleep infinity >&-"]
    holder = subprocess.Popen(hold, stdout=subprocess.PIPE)
    holder.stdout.read()
    controller.run(
        f"ip link add port{number} type veth peer name {INTERFACE} netns {holder.pid}",
        f"ip link set port{number} master {INTERFACE} up",
    )
    enter = f"nsenter --target {holder.pid} --net --uts taskset --cpu-list {','.join(map(str, cores))}"
    return _Host(f"host{number}", f"198.18.0.{number + 2}", enter)


def _credentials(tls: bool) -> dict[str, str]:
    sys.path.append(str(Path(__file__).resolve().parents[1]))
    from chaos.cluster import make_certificates

    return {
        "OARLOCK_TOKEN": secrets.token_hex(32),
        "OARLOCK_TLS": str(make_certificates(_FOLDER / "keys")) if tls else "",
        "OARLOCK_PLAINTEXT": "" if tls else "1",
        "XDG_STATE_HOME": os.environ.get("XDG_STATE_HOME") or str(_FOLDER / "state"),
    }


def _listens(host: _Host) -> bool:
    with socket.socket() as probe:
        return probe.connect_ex((host.address, _AGENT_PORT)) == 0


def _start_agents(hosts: list[_Host], slots: int) -> str:
    """Returns their addresses, once all listen."""
    command = [sys.executable, "-m", "oarlock", "agent", "--slots", str(slots)]
    agents = [subprocess.Popen([*host.enter.split(), *command], stdout=sys.stderr) for host in hosts]
    deadline = time.monotonic() + _AGENT_TIMEOUT_S
    for host, agent in zip(hosts, agents, strict=True):
        while not _listens(host):
            if agent.poll() is not None or time.monotonic() > deadline:
                sys.exit(f"the agent on {host.name} did not start")
            time.sleep(0.05)
    return ",".join(f"{host.address}:{_AGENT_PORT}" for host in hosts)


def _run(rack: Rack, command: list[str]) -> int:
    cores, controller = sorted(os.sched_getaffinity(0)), _Host(CONTROLLER, "198.18.0.1")
    controller.run(f"mount -t tmpfs tmpfs {_FOLDER}", f"ip link add {INTERFACE} type bridge")
    shares = [cores[n * rack.cores :][: rack.cores] or cores for n in range(rack.hosts)]
    hosts = [_add_host(controller, *each) for each in enumerate(shares)]
    names = "127.0.0.1 localhost\n"
    for host in controller, *hosts:
        host.configure(rack.gbit)
        names += f"{host.address} {host.name}\n"
        os.environ[f"BENCH_ENTER_{host.name}"] = host.enter  # For `simulated-host`.
    (_FOLDER / "names").write_text(names)
    controller.run(f"mount --bind {_FOLDER}/names /etc/hosts")
    os.environ["BENCH_ROOT_PID"] = str(os.getpid())
    if rack.agents:
        os.environ |= _credentials(rack.agents == "tls")
        os.environ["OARLOCK_HOSTS"] = _start_agents(hosts, rack.slots)
    os.sched_setaffinity(0, cores[rack.hosts * rack.cores :] or cores)
    child = subprocess.Popen(command)
    while True:  # Orphans come to this process too.
        pid, status = os.wait()
        if pid == child.pid:
            return os.waitstatus_to_exitcode(status)


if __name__ == "__main__":
    if os.getpid() != 1:
        sys.exit("this would change the machine's own network: use `make bench BENCH=rack`")
    sys.exit(_run(Rack(**json.loads(sys.argv[1])), sys.argv[2:]))
