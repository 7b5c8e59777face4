"""A wheel, and pip given a git URL, each install a working Oarlock. Both use the last commit."""

import os
import re
import subprocess
import sys
from pathlib import Path

import pytest

from chaos.cluster import make_certificates

ROOT = Path(__file__).parents[1]

EXAMPLE = """
import numpy as np
import oarlock

def forward(x, w):
    return oarlock.allreduce(x @ w, "sum")

with oarlock.Session(workers=8) as session:
    w = session.scatter([np.full((4, 4), r, "float32") for r in range(8)])
    print(session.call(forward, np.ones((1, 4), "float32"), w).get())
"""
TWO_HOSTS = """
import oarlock

with oarlock.local_fleet(2, 1) as fleet, oarlock.Session(2, hosts=fleet.hosts) as session:
    print(session.call(lambda: int(oarlock.allreduce(1))).gather())
"""


@pytest.mark.timeout(900)
@pytest.mark.parametrize("source", ["wheel", "git"])
def test_an_installed_copy_runs_the_first_example_outside_the_checkout(source, tmp_path):
    environment = {name: value for name, value in os.environ.items() if name != "PYTHONPATH"}
    environment["XDG_CONFIG_HOME"] = str(tmp_path / "config")

    def run(*command):
        done = subprocess.run(command, cwd=tmp_path, env=environment, capture_output=True, text=True)
        assert done.returncode == 0, done.stdout + done.stderr
        return done

    run(sys.executable, "-m", "venv", "venv")
    tools, target = tmp_path / "venv" / "bin", f"git+{ROOT.as_uri()}"
    if source == "wheel":
        # By way of a source distribution, which shows that it lacks nothing that the build needs.
        run("git", "clone", "--quiet", ROOT, "checkout")
        run(sys.executable, "-m", "venv", "builder")
        run("builder/bin/pip", "install", "build")
        run("builder/bin/python", "-m", "build", "--outdir", "dist", "checkout")
        (target,) = (tmp_path / "dist").glob("*.whl")
    run(tools / "pip", "install", target)

    (tmp_path / "example.py").write_text(EXAMPLE)
    example = run(tools / "python", "example.py")
    assert (example.stdout, example.stderr) == ("[[112. 112. 112. 112.]]\n", "")
    package = Path(run(tools / "python", "-c", "import oarlock; print(*oarlock.__path__)").stdout.strip())
    assert package.is_relative_to(tmp_path / "venv")
    assert (package / "py.typed").exists()
    assert "agent" in run(tools / "oarlock", "--help").stdout

    if source == "git":  # Each release of it has another OpenSSL, and the other tests use only the newest.
        oldest = re.search(r'"cryptography>=([\d.]+)', (ROOT / "pyproject.toml").read_text())[1]
        run(tools / "pip", "install", f"cryptography=={oldest}")
    environment["OARLOCK_TLS"] = str(make_certificates(tmp_path / "keys"))
    assert run(tools / "python", "-c", TWO_HOSTS).stdout == "[2, 2]\n"
