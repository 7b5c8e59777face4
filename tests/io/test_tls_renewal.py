"""The commands in docs/security.md can change certificates and authorities under running sessions."""

import re
import select
import shutil
import subprocess
import sys
from pathlib import Path

import numpy as np
import pytest

import oarlock
from tests.support.sessions import PROMISE_S, Program, fleet_of, python, works

_MANUAL = (Path(__file__).parents[2] / "docs/security.md").read_text()
*AUTHORITY, NEW_KEY, SIGN = re.search(r"```sh\n(.*?)```", _MANUAL, re.S)[1].splitlines()


def run(place, *lines):
    place.mkdir(exist_ok=True)
    subprocess.run(
        ["sh", "-ec", "\n".join([*AUTHORITY[:2], *lines])], cwd=place, check=True, capture_output=True
    )


@pytest.fixture
def places(tmp_path, monkeypatch):
    """Where the controller's folder is and where the hosts' is, and the hosts."""
    run(controllers := tmp_path / "controller", *AUTHORITY, NEW_KEY, SIGN)
    shutil.copytree(controllers, agents := tmp_path / "agents")
    monkeypatch.setenv("OARLOCK_TLS", str(agents / "tls"))
    with fleet_of(1, 1) as hosts:
        monkeypatch.setenv("OARLOCK_TLS", str(controllers / "tls"))
        yield {"controller": controllers, "agents": agents}, hosts


def pushes(session):
    works(session)
    assert session.call(np.sum, session.put(np.ones(1 << 20))).gather() == [1 << 20] * 2


@pytest.mark.parametrize("side", ["controller", "agents"])
def test_sessions_run_and_start_while_a_new_key_awaits_its_certificate(places, side):
    folders, hosts = places
    with oarlock.Session(2, hosts=hosts) as first:
        run(folders[side], NEW_KEY)
        pushes(first)
        with first.restart() as session:
            pushes(session)
            run(folders[side], SIGN)
            with session.restart() as renewed:
                pushes(renewed)


def test_an_agent_logs_a_renewal_that_it_cannot_use(tmp_path, monkeypatch):
    def await_log(words):
        while True:
            assert select.select([agent.process.stderr], [], [], 30)[0], f"it never logged {words!r}"
            line = agent.process.stderr.readline().decode()
            assert line, "it has exited"
            if words in line:
                return line

    run(tmp_path, *AUTHORITY, NEW_KEY, SIGN)
    monkeypatch.setenv("OARLOCK_TLS", str(tmp_path / "tls"))
    with Program(sys.executable, "-m", "oarlock", "agent", "--listen", "127.0.0.1:0") as agent:
        agent.line()
        run(tmp_path, NEW_KEY)
        assert "tls.key" in await_log("the last good files stay in use")
        run(tmp_path, SIGN)
        await_log("good again")


def test_an_authority_that_was_taken_out_is_not_trusted_during_a_renewal(places, tmp_path):
    folders, hosts = places
    oarlock.Session(2, hosts=hosts).close()
    run(folders["agents"], NEW_KEY)
    run(tmp_path / "next", *AUTHORITY)
    shutil.copy(tmp_path / "next/ca.crt", folders["agents"] / "tls")
    with pytest.raises(oarlock.Refused, match="certificate"):
        oarlock.Session(2, hosts=hosts)


def test_two_authorities_are_trusted_side_by_side(places, tmp_path):
    folders, hosts = places
    run(new := tmp_path / "next", *AUTHORITY)
    both = (folders["agents"] / "ca.crt").read_text() + (new / "ca.crt").read_text()
    for place in folders.values():
        (place / "tls/ca.crt").write_text(both)
        for name in ("ca.crt", "ca.key"):
            shutil.copy(new / name, place)
    for place in folders.values():
        run(place, NEW_KEY, SIGN)
        with oarlock.Session(2, hosts=hosts) as session:
            works(session)


@pytest.mark.parametrize("options", [{}, {"preload": ["numpy"]}], ids=["old template", "new template"])
def test_a_second_renewal_falls_back_on_the_latest_pair(places, tmp_path, options):
    folders, hosts = places
    oarlock.Session(2, hosts=hosts).close()
    run(new := tmp_path / "next", *AUTHORITY)
    for place in folders.values():
        shutil.copytree(new, place, dirs_exist_ok=True)
        run(place, NEW_KEY, SIGN)
    oarlock.Session(2, hosts=hosts).close()
    run(folders["agents"], NEW_KEY)
    with oarlock.Session(2, hosts=hosts, **options) as session:
        pushes(session)


@pytest.mark.parametrize("side", ["controller", "agents"])
def test_sessions_run_and_start_while_the_authority_is_being_written(places, side):
    folders, hosts = places
    with oarlock.Session(2, hosts=hosts) as first:
        (folders[side] / "tls/ca.crt").write_text("")
        pushes(first)
        with first.restart() as session:
            pushes(session)


def test_an_unusable_authority_brings_back_none_that_was_taken_out(places, tmp_path):
    folders, hosts = places
    run(folders["agents"], NEW_KEY)
    run(tmp_path / "next", *AUTHORITY)
    for text in ((tmp_path / "next/ca.crt").read_text(), ""):
        (folders["agents"] / "tls/ca.crt").write_text(text)
        with pytest.raises(oarlock.Refused, match="certificate"):
            oarlock.Session(2, hosts=hosts)


@pytest.mark.parametrize("side", ["controller", "agents"])
def test_sessions_run_and_start_while_reads_of_a_certificate_stall(places, side):
    source = """
        import os, sys, oarlock
        from tests.io.test_tls_renewal import pushes
        folder, *hosts = sys.argv[1:]
        with oarlock.Session(2, hosts=hosts) as first:
            os.mkfifo(f"{folder}/stalled")
            os.rename(f"{folder}/stalled", f"{folder}/tls/tls.crt")
            pushes(first)
            with first.restart() as session:
                pushes(session)
    """
    folders, hosts = places
    with python(source, folders[side], *hosts) as program:
        program.output()


def test_a_stall_beside_an_authority_too_large_to_pass_on_hangs_no_controller(places):
    source = """
        import os, sys, oarlock
        from tests.io.test_tls_renewal import pushes
        folder, *hosts = sys.argv[1:]
        with oarlock.Session(2, hosts=hosts) as session:
            os.mkfifo(f"{folder}/stalled")
            os.rename(f"{folder}/stalled", f"{folder}/tls/tls.key")
            pushes(session)
    """
    folders, hosts = places
    with (folders["controller"] / "tls/ca.crt").open("a") as authority:
        authority.write("# A comment.\n" * 5000)
    with python(source, folders["controller"], *hosts) as program:
        program.output(60)


_STALL = """
import os, resource, sys, oarlock
from tests.io.test_tls_renewal import pushes
folder, *hosts = sys.argv[1:]

def stall():
    os.mkfifo(f"{folder}/stalled")
    os.rename(f"{folder}/stalled", f"{folder}/tls/tls.crt")

def leave_room(size_bytes):
    with open("/proc/self/statm") as sizes:
        used_bytes = int(sizes.read().split()[0]) * resource.getpagesize()
    resource.setrlimit(resource.RLIMIT_AS, (used_bytes + size_bytes, -1))
"""


@pytest.mark.parametrize("options", [{"preload": ["numpy"]}, {"env": {"NEW": "1"}}], ids=["preload", "env"])
def test_a_new_template_starts_while_reads_of_a_certificate_stall(places, options):
    source = f"""
stall()
with oarlock.Session(2, hosts=hosts, **{options}) as session:
    pushes(session)
"""
    folders, hosts = places
    with python(_STALL + source, folders["agents"], *hosts) as program:
        program.output(60)


def test_a_limit_on_address_space_does_not_make_a_stall_block(places):
    source = """
with oarlock.Session(2, hosts=hosts) as session:
    leave_room(16 << 30)
    stall()
    pushes(session)
"""
    folders, hosts = places
    with python(_STALL + source, folders["controller"], *hosts) as program:
        program.output(60)


def test_a_stall_does_not_block_a_process_that_is_near_its_limit_on_address_space(places):
    source = """
oarlock.Session(2, hosts=hosts).close()
leave_room(256 << 20)
stall()
print("stalled")
oarlock.Session(2, hosts=hosts).close()
"""
    folders, hosts = places
    with python(_STALL + source, folders["controller"], *hosts) as program:
        assert program.line() == "stalled"
        program.output(PROMISE_S)


def test_a_local_session_starts_while_reads_of_a_certificate_stall(places):
    source = """
oarlock.Session(2).close()
stall()
with oarlock.Session(2) as session:
    pushes(session)
"""
    folders, hosts = places
    with python(_STALL + source, folders["controller"], *hosts) as program:
        program.output(60)
