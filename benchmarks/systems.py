"""How each system is started, in each of the settings that it gets to try. None can leave this machine."""

import json
import os
import signal
import subprocess
import sys
import tempfile
import time
from collections import Counter
from contextlib import suppress
from dataclasses import dataclass, field, replace
from pathlib import Path

from rack import CONTROLLER, INTERFACE

from oarlock.bench.meters import process_tree

HERE = Path(__file__).resolve().parent
ROOT = HERE.parent
OARLOCK, BASELINE = "Oarlock", "baseline"
PLAIN, BASELINE_PLAIN = "Oarlock, plain", "baseline, plain"
OURS = {"oarlock": OARLOCK, "plain": PLAIN, "baseline": BASELINE, "baseline-plain": BASELINE_PLAIN}
"""By their names in `--systems`. On a rack, those that are not plain use TLS."""

_MPI = {"MPI4PY_RC_THREAD_LEVEL": "single", "FI_PROVIDER": "tcp", "FI_TCP_IFACE": "lo"}
_OPEN_MPI_TUNING = {
    "smsc": "^cma",
    "btl_sm_eager_limit": 66000,
    "btl_sm_rndv_eager_limit": 66000,
    "btl_sm_max_send_size": 66000,
    "coll_tuned_use_dynamic_rules": 1,
    "coll_tuned_allreduce_algorithm": 6,
}


@dataclass(frozen=True)
class Contender:
    name: str
    program: str
    command: list[str]
    """Everything before the script's name."""
    environment: dict[str, str] = field(default_factory=dict)
    source: Path | None = None
    agents: str | None = None
    """The kind that it needs on a rack."""


def oarlock(name, checkout):
    agents = "plain" if name in (PLAIN, BASELINE_PLAIN) else "tls"
    return Contender(name, "on_oarlock", [sys.executable], source=checkout / "src", agents=agents)


def _bin(venv, program):
    return str(ROOT / f".venv-{venv}" / "bin" / program)


def _crowded(case):
    if case.rack:
        return case.rack.slots > case.rack.cores
    return case.workers + 1 > len(os.sched_getaffinity(0))


def _mpi(name, venv, case, options, environment):
    command = [_bin(venv, "mpiexec"), "-n", str(case.workers + 1), *options, _bin(venv, "python")]
    # With -m mpi4py, an exception in one process ends them all.
    return Contender(name, "on_mpi", [*command, "-m", "mpi4py"], _MPI | environment)


def _open_mpi(case, tuned):
    options = ["--allow-run-as-root", "--oversubscribe", "--bind-to", "none"]
    settings = {
        "pml": "ob1",
        "btl": "self,tcp" if case.transport == "tcp" else "self,sm",
        "btl_tcp_if_include": "lo",
        "mpi_yield_when_idle": 1,
        **(_OPEN_MPI_TUNING if tuned else {}),
    }
    environment = {f"OMPI_MCA_{name}": str(value) for name, value in settings.items()}
    return _mpi("Open MPI" + ", tuned" * tuned, "openmpi", case, options, environment)


def _intel_mpi(case, pinned, tuned=False):
    root, interface = ROOT / ".venv-intel", INTERFACE if case.rack else "lo"
    between = "ofi" if case.transport == "tcp" else "shm:ofi" if case.hosts > 1 else "shm"
    environment = {
        "I_MPI_ROOT": str(root),
        "LD_LIBRARY_PATH": str(root / "lib"),
        "FI_PROVIDER_PATH": str(root / "lib"),
        "PATH": f"{root}/bin:{os.environ['PATH']}",
        "I_MPI_FABRICS": between,
        "I_MPI_PIN": str(int(pinned)),
        "FI_TCP_IFACE": interface,
    }
    if _crowded(case):  # It cannot tell that its hosts share their cores.
        environment |= {"I_MPI_THREAD_YIELD": "2", "I_MPI_SPIN_COUNT": "1"}
    if sleeping := _crowded(case) and case.rack:
        environment |= {"I_MPI_WAIT_MODE": "1"}
    if tuned:  # Its topology-aware reduce and broadcast: journal/benchmarks-on-a-rack.md.
        environment |= {"I_MPI_ADJUST_ALLREDUCE": "4"}
    # On loopback, the controller joins the first host's workers.
    first = CONTROLLER if case.rack else "host0"
    counts = Counter([first])
    counts.update({f"host{host}": case.workers // case.hosts for host in range(case.hosts)})
    options = ["-iface", interface, "-bootstrap", "ssh", "-bootstrap-exec", str(HERE / "simulated-host")]
    machines = ROOT / "build" / f"machines-{case.workers}-{case.hosts}-{first}"
    machines.parent.mkdir(exist_ok=True)
    machines.write_text("".join(f"{host}:{count}\n" for host, count in counts.items()))
    options += ["-machinefile", str(machines)]
    if _crowded(case):
        name = "Intel MPI" + (", sleeping" if sleeping else ", yielding") + ", pinned" * pinned
    else:
        name = "Intel MPI" + ("" if pinned else ", unpinned")
    return _mpi(name + ", tuned" * tuned, "intel", case, options, environment)


def _intel_settings(case):
    if not _crowded(case):
        return [_intel_mpi(case, pinned) for pinned in (True, False)]
    if case.rack:
        return [_intel_mpi(case, pinned, tuned) for pinned in (True, False) for tuned in (False, True)]
    return [_intel_mpi(case, pinned=False)]


def _gloo(case):
    devices = case.workers if case.trial == "push" else 1
    environment = {"GLOO_SOCKET_IFNAME": ",".join(["lo"] * devices)}
    name = "TCPStore" if case.trial == "store" else "gloo"
    return Contender(name, "on_gloo", [_bin("gloo", "python")], environment)


def peers(case):
    """Only settings that sometimes win: journal/peers.md has the others."""
    # Open MPI cannot pretend that one machine is two, so it runs such a layout only where all is TCP.
    tunings = [True, False] if case.transport == "tcp" else [True] if case.hosts == 1 else []
    everyone = {
        "openmpi": [_open_mpi(case, tuned) for tuned in tunings],
        "intel": _intel_settings(case),
        "gloo": [_gloo(case)],
    }
    return [contender for peer in case.peers for contender in everyone[peer]]


def execute(command, environment, timeout_s):
    """The JSON object that a command printed last, or an "error". Past the limit, kills its whole tree."""
    with tempfile.TemporaryFile("w+") as out, tempfile.TemporaryFile("w+") as err:
        process = subprocess.Popen(
            command, env=os.environ | environment, stdin=subprocess.DEVNULL, stdout=out, stderr=err
        )
        try:
            process.wait(timeout_s)
        except subprocess.TimeoutExpired:
            return {"error": f"no result in {timeout_s:.0f} s"}
        finally:
            if process.poll() is None:
                for pid in process_tree(process.pid):
                    with suppress(ProcessLookupError):
                        os.kill(pid, signal.SIGKILL)
                process.wait()
        out.seek(0)
        err.seek(0)
        results = [line for line in out if line.startswith("{")]
        if process.returncode or not results:
            return {"error": f"exit status {process.returncode}: {err.read()[-2000:]}"}
        return json.loads(results[-1])


def run(contender, case, seed):
    """One trial's figures, in fresh processes."""
    script = "first_answer" if case.trial == "first_answer" else contender.program
    with tempfile.TemporaryDirectory() as folder:
        # Under a name of its own, today's benchmark code runs on any system and on any older Oarlock.
        Path(folder, "bench").symlink_to(ROOT / "src/oarlock/bench")
        path = os.pathsep.join(str(entry) for entry in [folder, HERE, contender.source] if entry)
        environment = {"PYTHONPATH": path, "OMP_NUM_THREADS": "1", "OPENBLAS_NUM_THREADS": "1"}
        # Every system starts from compiled bytecode, as an installed one would, whatever the shell says.
        environment |= {"PYTHONDONTWRITEBYTECODE": ""}
        spec = case.spec() | {"program": contender.program, "seed": seed, "launched": time.monotonic()}
        if case.rack:
            network = replace(case.rack, agents=contender.agents).prefix()
        else:
            network = [HERE / "loopback-only"]
        command = [*network, *contender.command, HERE / f"{script}.py", json.dumps(spec)]
        return execute(command, environment | contender.environment, case.timeout_s)
