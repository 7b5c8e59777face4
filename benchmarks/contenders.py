"""How each system is started, in each of the settings that it gets to try. All stay on loopback."""

import json
import os
import signal
import socket
import subprocess
import sys
import tempfile
import time
from contextlib import suppress
from dataclasses import dataclass, field
from pathlib import Path

from oarlock.cli.bench.meters import process_tree

HERE = Path(__file__).resolve().parent
ROOT = HERE.parent
OARLOCK, BASELINE = "Oarlock", "baseline"

_MPI = {"MPI4PY_RC_THREAD_LEVEL": "single", "FI_PROVIDER": "tcp", "FI_TCP_IFACE": "lo"}


def _loopback_only():
    """A command prefix. MPI's launchers listen on every interface, whatever they are told, so leave one."""
    if [name for _, name in socket.if_nameindex()] == ["lo"]:
        return []
    return ["unshare", "--map-root-user", "--net", "sh", "-c", 'ip link set lo up && exec "$@"', "sh"]


@dataclass(frozen=True)
class Contender:
    name: str
    program: str
    command: list[str]
    """Everything before the script's name."""
    environment: dict[str, str] = field(default_factory=dict)
    source: Path | None = None


def oarlock(name, checkout):
    return Contender(name, "on_oarlock", [sys.executable], source=checkout / "src")


def _bin(venv, program):
    return str(ROOT / f".venv-{venv}" / "bin" / program)


def _crowded(case):
    return case.workers + 1 > len(os.sched_getaffinity(0))


def _mpi(name, venv, case, options, environment):
    command = [_bin(venv, "mpiexec"), "-n", str(case.workers + 1), *options, _bin(venv, "python")]
    # With -m mpi4py, an exception in one process ends them all.
    return Contender(name, "on_mpi", [*command, "-m", "mpi4py"], _MPI | environment)


def _open_mpi(case, spinning):
    # It cannot pretend that one machine is two, so it takes such a layout with TCP throughout.
    tcp = case.transport == "tcp" or case.hosts > 1
    options = ["--allow-run-as-root", "--oversubscribe", "--bind-to", "core" if spinning else "none"]
    environment = {
        "OMPI_MCA_pml": "ob1",
        "OMPI_MCA_btl": "self,tcp" if tcp else "self,sm",
        "OMPI_MCA_btl_tcp_if_include": "lo",
        "OMPI_MCA_mpi_yield_when_idle": "0" if spinning else "1",
    }
    return _mpi(f"Open MPI, {'pinned' if spinning else 'yielding'}", "openmpi", case, options, environment)


def _mpich(case, pinned):
    options = [
        "-launcher",
        "fork",
        "-hosts",
        "127.0.0.1",
        "-iface",
        "lo",
        "-bind-to",
        "core" if pinned else "none",
    ]
    environment = {
        "MPIR_CVAR_CH4_NETMOD": "ofi",
        "MPIR_CVAR_NOLOCAL": str(int(case.transport == "tcp")),
        "MPIR_CVAR_NUM_CLIQUES": str(case.hosts),
        "MPIR_CVAR_CLIQUES_BY_BLOCK": "1",
    }
    setting = "pinned" if pinned else "unpinned"
    if _crowded(case):
        # MPICH yields only at this thread level. Without it a round trip to 64 workers is 40 times slower.
        environment |= {"MPI4PY_RC_THREAD_LEVEL": "multiple", "MPIR_CVAR_POLLS_BEFORE_YIELD": "1"}
        setting = "yielding"
    return _mpi(f"MPICH, {setting}", "mpich", case, options, environment)


def _gloo(case):
    devices = case.workers if case.trial == "push" else 1
    environment = {"GLOO_SOCKET_IFNAME": ",".join(["lo"] * devices)}
    name = "TCPStore" if case.trial == "store" else "gloo"
    return Contender(name, "on_gloo", [_bin("gloo", "python")], environment)


def peers(case):
    """With a core for every process, each MPI runs both pinned and unpinned. Without, it yields."""
    # Pushes over TCP take long, and pinning changed their rates by less than the noise.
    settings = [False] if _crowded(case) or (case.trial, case.transport) == ("push", "tcp") else [True, False]
    everyone = {
        "openmpi": [_open_mpi(case, pinned) for pinned in settings],
        "mpich": [_mpich(case, pinned) for pinned in settings],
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
        Path(folder, "bench").symlink_to(ROOT / "src/oarlock/cli/bench")
        path = os.pathsep.join(str(entry) for entry in [folder, HERE, contender.source] if entry)
        environment = {"PYTHONPATH": path, "OMP_NUM_THREADS": "1", "OPENBLAS_NUM_THREADS": "1"}
        # Every system starts from compiled bytecode, as an installed one would, whatever the shell says.
        environment |= {"PYTHONDONTWRITEBYTECODE": ""}
        spec = case.spec() | {"program": contender.program, "seed": seed, "launched": time.monotonic()}
        command = [*_loopback_only(), *contender.command, str(HERE / f"{script}.py"), json.dumps(spec)]
        return execute(command, environment | contender.environment, case.timeout_s)
