"""A host that cannot start workers costs a supervisor one attempt, and is used again once it can."""

import contextlib
import fcntl
import itertools
import os
import resource
import signal
import socket
import sys
import threading
import time
from pathlib import Path

import pytest

import oarlock
from oarlock._controller.placement.connectors import Connector
from oarlock._controller.placement.host_probe import HostProbe
from oarlock._controller.placement.host_selection import SlotSearch
from oarlock._controller.placement.reservation import Reservation, ask_all
from oarlock._io.byte_stream import deadline
from oarlock._io.secret import load_secret
from oarlock._protocol.agent import Take
from tests.fleet.test_supervisor_hosts import drained_towards_one_spare
from tests.host.test_environments import permitted
from tests.support.fleet import (
    COMMAND,
    agent,
    check_serves,
    hosts_of,
    leased,
    replaced,
    running,
    state_of,
    status_of,
    until,
)

_AILMENT = """
import os

if os.path.exists(sick := os.environ.get("SICK_IF", "")):
    exec(open(sick).read())
"""
_AILMENTS = {
    "an import fails": "raise ImportError('a broken installation')",
    "memory runs out": "raise MemoryError",
    "workers die": "os.kill(os.getpid(), 9)",
    "workers exit": "os._exit(1)",
}


@pytest.fixture(scope="module")
def pair(tmp_path_factory):
    """Two agents, each of whose workers runs the file `ailment` if that exists."""
    folder = tmp_path_factory.mktemp("ailments")
    (folder / "ailment.py").write_text(_AILMENT)
    with (
        agent("--slots", "1", env={**os.environ, "SICK_IF": str(folder / "first")}) as first,
        agent("--slots", "1", env={**os.environ, "SICK_IF": str(folder / "second")}) as second,
    ):
        first.ailment, second.ailment = folder / "first", folder / "second"
        yield first, second


@pytest.mark.parametrize("ailment", _AILMENTS)
def test_a_supervisor_passes_over_a_sick_host_and_returns_to_it(pair, ailment, monkeypatch):
    hosts, failures = [each.host for each in pair], []
    monkeypatch.syspath_prepend(pair[0].ailment.parent)
    until(lambda: all(status_of(host).free for host in hosts), 30)
    pair[0].ailment.write_text(_AILMENTS[ailment])

    def fail(error):
        failures.append(error)
        assert len(failures) == 1, failures

    options = {"hosts": hosts, "preload": ["ailment"], "env": {"CASE": ailment}, "placement_timeout_s": 30}
    with oarlock.Supervisor(lambda session: session, 1, on_failure=fail, **options) as supervisor:
        assert hosts_of(state_of(supervisor)) == hosts[1:]
        assert leased(hosts) == [0, 1]
        pair[0].ailment.write_text("")
        until(lambda: status_of(hosts[0]).free, 30)
        session = replaced(supervisor)
        assert hosts_of(session) == hosts[:1]
        check_serves(session)


def test_a_refusal_by_every_host_is_final(pair):
    options = {"hosts": [each.host for each in pair], "preload": ["absent"], "placement_timeout_s": 30}
    supervisor = oarlock.Supervisor(lambda session: session, 1, **options)
    with supervisor, pytest.raises(oarlock.Refused, match="absent"):
        state_of(supervisor)


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="a trial has only the ranks that move")
def test_a_drain_moves_a_session_whose_preload_checks_its_size(tmp_path, monkeypatch, caplog):
    (tmp_path / "sized.py").write_text("import os; assert os.environ['WORLD_SIZE'] == '2'")
    monkeypatch.syspath_prepend(tmp_path)
    with drained_towards_one_spare(lambda session: session, preload=["sized"]) as (_, first, _):
        until(lambda: "sized.py" in caplog.text or first.ending, 30)
    assert "sized.py" not in caplog.text


def test_a_message_comes_with_all_of_its_descriptors_or_none():
    source = """if True:
        import os, resource
        from oarlock._io.fd_passing import FdSocket
        from oarlock._io.handshake import Hello
        near, far = FdSocket.pair()
        near.try_send(Hello("two"), [near.fd, near.fd])
        os.close(free := os.dup(1))
        resource.setrlimit(resource.RLIMIT_NOFILE, (free + 1, free + 1))
        print(far.receive()[1], os.dup(1) == free)
    """
    with running([sys.executable, "-c", source]) as program:
        assert program.stdout.read() == "[] True\n"


def test_an_agent_with_no_descriptors_left_says_so_to_operators_and_controllers():
    with agent("--slots", "1") as sick:
        used = {int(fd) for fd in os.listdir(f"/proc/{sick.pid}/fd")}
        soft = next(itertools.filterfalse(used.__contains__, itertools.count())) - 4
        hard = resource.prlimit(sick.pid, resource.RLIMIT_NOFILE)[1]
        resource.prlimit(sick.pid, resource.RLIMIT_NOFILE, (soft, hard))
        assert "RLIMIT_NOFILE" in status_of(sick.host).problem
        with pytest.raises(oarlock.FleetFull, match="RLIMIT_NOFILE"):
            oarlock.Session(1, hosts=[sick.host], placement_timeout_s=0.1)


_HOLD = """
import os, socket, sys

class Hold:
    def find_spec(self, name, *_):
        if name == {module!r} and os.getpid() == 1:
            with socket.socket(fileno={fd}) as test:
                test.send(b".")
                test.recv(1)

sys.meta_path.insert(0, Hold())
"""


@pytest.mark.parametrize("module", ["typer", "oarlock._host.agent"], ids=["command line", "after exec"])
def test_an_agent_that_is_pid_1_obeys_a_sigterm_that_comes_while_it_loads(module, tmp_path):
    container = permitted("unshare", "-Urpf", "--kill-child", "--mount-proc")
    ours, theirs = socket.socketpair()
    (tmp_path / "sitecustomize.py").write_text(_HOLD.format(module=module, fd=theirs.fileno()))
    path = os.pathsep.join(filter(None, [str(tmp_path), os.environ.get("PYTHONPATH")]))
    command = [*container, *COMMAND, "agent", "--listen", "127.0.0.1:0"]
    options = {"env": {**os.environ, "PYTHONPATH": path}, "pass_fds": [theirs.fileno()]}
    with ours, theirs, running(command, **options) as box:
        ours.settimeout(60)
        ours.recv(1)
        os.kill(int(Path(f"/proc/{box.pid}/task/{box.pid}/children").read_text()), signal.SIGTERM)
        ours.send(b".")
        box.wait(30)


def test_a_search_that_fails_waits_until_its_slots_are_free(pair, monkeypatch):
    host, seen = pair[1].host, []
    until(lambda: status_of(host).free, 30)
    held = Reservation(Connector(host, load_secret()), deadline(60, "the test"))
    ask_all([(held, Take(1))])
    monkeypatch.setattr(held, "close", lambda close=held.close: (seen.append(held.slots), close()))
    with contextlib.closing(HostProbe(load_secret())) as probe:
        probe.adopt(held)
    assert seen == [0]


def test_a_suspect_that_answers_first_is_not_taken_before_a_healthy_host_has_answered(pair, monkeypatch):
    suspect, healthy = hosts = [each.host for each in pair]
    until(lambda: all(status_of(host).free for host in hosts), 30)
    planned, query, plan = threading.Event(), HostProbe._query, SlotSearch._plan

    def query_late(probe, host):
        if host == healthy:
            planned.wait(60)
        query(probe, host)

    monkeypatch.setattr(HostProbe, "_query", query_late)
    monkeypatch.setattr(SlotSearch, "_plan", lambda *arguments: (plan(*arguments), planned.set())[0])
    (taken,) = SlotSearch(hosts, load_secret(), 1, {suspect}).run(time.monotonic() + 60)
    taken.close()
    assert taken.connector.host == healthy


def test_a_local_agent_that_cannot_finish_loading_names_the_hard_limit():
    source = """if True:
        import resource, oarlock
        resource.setrlimit(resource.RLIMIT_NOFILE, (14, 14))
        try:
            oarlock.Session(1)
        except oarlock.ResourceExhausted as error:
            print(error)
    """
    with running([sys.executable, "-c", source]) as program:
        assert "RLIMIT_NOFILE, `ulimit -n`, is 7, or 14 with its spare ones" in program.stdout.read()


def test_a_lock_that_a_preload_finds_taken_is_not_blamed_on_a_limit(tmp_path, monkeypatch):
    (tmp_path / "exclusive.py").write_text(
        f"import fcntl\nfcntl.flock(open({str(tmp_path / 'lock')!r}), fcntl.LOCK_EX | fcntl.LOCK_NB)\n"
    )
    monkeypatch.syspath_prepend(tmp_path)
    with open(tmp_path / "lock", "w") as held:
        fcntl.flock(held, fcntl.LOCK_EX)
        with pytest.raises(oarlock.Refused, match="flock"):
            oarlock.Session(1, preload=["exclusive"])
