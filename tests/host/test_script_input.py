"""A script under `oarlock run` reads the command's standard input, or gets an error."""

import contextlib
import os
import socket
import subprocess
import sys

import pytest

import oarlock
from tests.support import sessions as rig

TEXT = "café\r\nend"
READS = {
    "text": "sys.stdin.read()",
    "lines": "''.join(sys.stdin)",
    "input": "input() + '\\n' + input()",
    "bytes": "sys.stdin.buffer.read().decode()",
    "descriptor": "os.read(0, 99).decode()",
    "path": "open('/dev/stdin', 'rb').read().decode()",
    "child": "subprocess.check_output('cat').decode()",
}


@pytest.fixture
def run(tmp_path):
    def run(source, *options, **streams):
        head = "import oarlock, os, subprocess, sys\nrank = oarlock.rank()\n"
        (tmp_path / "s.py").write_text(head + source)
        command = [sys.executable, "-m", "oarlock", "run", "-n", "2", *options, tmp_path / "s.py"]
        environment = rig.environment(PYTHONUTF8=1)
        done = subprocess.run(command, env=environment, capture_output=True, timeout=60, **streams)
        assert done.returncode == 0, done.stderr
        return sorted(done.stdout.decode().splitlines())

    return run


@pytest.mark.parametrize("read", READS.values(), ids=READS)
def test_a_script_reads_what_is_piped_in(run, read):
    assert run(f"rank and print(repr({read}))", input=TEXT.encode()) == [f"[rank 1] {TEXT!r}"]


@pytest.mark.parametrize("kind", ["file", "socket"])
def test_ranks_share_the_input_and_leave_the_rest(run, tmp_path, kind):
    source = (
        "for turn in range(2):\n    rank == turn and print(os.read(0, 2).decode())\n    oarlock.barrier()"
    )
    (path := tmp_path / "input").write_bytes(b"aabbcc")
    near, far = socket.socketpair()
    with near, far, path.open("rb") as file:
        near.sendall(b"aabbcc")
        stdin = file if kind == "file" else far
        assert run(source, stdin=stdin) == ["[rank 0] aa", "[rank 1] bb"]
        assert os.read(stdin.fileno(), 9) == b"cc"


def test_a_restart_has_the_input_too(run):
    source = "if os.environ['TORCHELASTIC_RESTART_COUNT'] == '0':\n    sys.exit(1)\nrank and print(input())"
    assert run(source, "--max-restarts", "1", input=b"kept") == ["[rank 1] kept"]


def test_no_read_on_a_fleet_takes_piped_input_for_empty(run):
    source = f"""
for name, read in {READS}.items() if rank else ():
    try:
        eval(read)
    except (OSError, subprocess.CalledProcessError) as error:
        print(name, "< /dev/null" in str(error))
"""
    with oarlock.local_fleet(1, 2) as fleet:
        said = run(source, "--hosts", fleet.hosts[0], input=TEXT.encode())
    assert said == sorted(f"[rank 1] {name} {name not in ('descriptor', 'path', 'child')}" for name in READS)


@pytest.mark.parametrize("kind", ["null", "terminal", "closed"])
def test_no_input_is_an_empty_one_on_a_fleet(run, kind):
    with contextlib.ExitStack() as stack:
        for fd in (terminal := os.openpty()):
            stack.callback(os.close, fd)
        streams = {
            "null": {"stdin": subprocess.DEVNULL},
            "terminal": {"stdin": terminal[1]},
            "closed": {"stdin": subprocess.DEVNULL, "preexec_fn": lambda: os.close(0)},
        }[kind]
        host = stack.enter_context(oarlock.local_fleet(1, 2)).hosts[0]
        assert run("rank and print(repr(sys.stdin.read()))", "--hosts", host, **streams) == ["[rank 1] ''"]
