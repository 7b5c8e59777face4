"""Times the step of `oarlock bench experts` on a rack, for Oarlock with TLS and for its unencrypted peers.

    make .venv-intel/peer-installed .venv-gloo/peer-installed
    python benchmarks/experts_beside_peers.py [--hosts 8] [--cores 4] [--systems oarlock intel gloo]

Hosts have 8 workers each. With `--cores 0` they share all the cores. Further options describe the layer.
"""

import argparse
import os
import sys
import tempfile
from dataclasses import replace
from pathlib import Path

import cases
import systems
from rack import INTERFACE, Rack

_PEER = [str(systems.HERE / "experts_on_peers.py")]
_GLOO = """
for rank in $(seq 0 $((WORLD_SIZE - 1))); do
    RANK=$rank $(printenv BENCH_ENTER_host$((rank / 8))) "$@" &
done
wait
"""


def contenders(system, rack):
    """Each one's name, the agents that it needs, its command and its environment."""
    workers = rack.hosts * rack.slots
    if system == "oarlock":
        line = f'"$0" -m oarlock bench experts --workers {workers} --hosts "$OARLOCK_HOSTS" --json "$@"'
        yield "Oarlock", "tls", ["sh", "-c", line, sys.executable], {}
    elif system == "gloo":
        python = str(systems.ROOT / ".venv-gloo/bin/python")
        meeting = {"MASTER_ADDR": "host0", "MASTER_PORT": "7400", "WORLD_SIZE": str(workers)}
        command = ["sh", "-c", _GLOO, "gloo", python, *_PEER, "gloo"]
        yield "gloo", None, command, meeting | {"GLOO_SOCKET_IFNAME": INTERFACE}
    else:
        case = replace(cases.CASES["rack-64"], workers=workers, hosts=rack.hosts, rack=rack)
        for pinned in (True, False):
            mpi = systems._intel_mpi(case, pinned)
            (machines := systems.ROOT / "build/machines-experts").write_text(
                "".join(f"host{host}:{rack.slots}\n" for host in range(rack.hosts))
            )
            command = [*mpi.command, *_PEER, "mpi"]
            command[command.index("-n") + 1] = str(workers)
            command[command.index("-machinefile") + 1] = str(machines)
            yield mpi.name, None, command, mpi.environment


if __name__ == "__main__":
    parser = argparse.ArgumentParser(description=__doc__, allow_abbrev=False)
    parser.add_argument("--hosts", type=int, default=8)
    parser.add_argument("--cores", type=int, default=4)
    parser.add_argument(
        "--systems", nargs="+", choices=(names := ["oarlock", "intel", "gloo"]), default=names
    )
    options, layer = parser.parse_known_args()
    rack = Rack(options.hosts, options.cores, 8)
    with tempfile.TemporaryDirectory() as folder:
        Path(folder, "bench").symlink_to(systems.ROOT / "src/oarlock/bench")
        os.environ |= {"PYTHONPATH": folder, "OMP_NUM_THREADS": "1", "OPENBLAS_NUM_THREADS": "1"}
        for system in options.systems:
            for name, agents, command, environment in contenders(system, rack):
                whole = [*replace(rack, agents=agents).prefix(), *command, *layer]
                figures = systems.execute(whole, environment, 180)
                print(
                    f"{rack.hosts * rack.slots} workers, {name}:",
                    figures.get("error") or f"{figures['step_ms']:.3g} ms",
                    *layer,
                    flush=True,
                )
