"""`oarlock status`, metrics and health checks, and an agent's survival."""

import contextlib
import http.client
import json
import os
import resource
import socket
import time

import msgspec
import numpy as np
import pytest
from prometheus_client.parser import text_string_to_metric_families

import oarlock
from oarlock._controller.placement.connectors import Connector
from oarlock._controller.placement.reservation import Reservation, ask_all
from oarlock._host.metrics import MAX_CLIENTS
from oarlock._io.byte_stream import deadline
from oarlock._io.channel import Channel
from oarlock._io.frames import pack
from oarlock._io.handshake import Hello, split_address
from oarlock._io.secret import load_secret
from oarlock._protocol.agent import Take
from oarlock._protocol.commands import Launch
from oarlock._protocol.spec import Node, Spec
from tests.support.fleet import agent, check_serves, cli, dead_host, hosts_of, leased, status_of, until


@pytest.fixture(scope="module")
def served():
    with agent("--slots", "3", "--http", "127.0.0.1:0") as process:
        yield process


def get(address, path, method="GET"):
    with contextlib.closing(http.client.HTTPConnection(address, timeout=10)) as connection:
        connection.request(method, path)
        response = connection.getresponse()
        return response.status, response.read().decode()


def metrics(address):
    families = text_string_to_metric_families(get(address, "/metrics")[1])
    return {sample.name: sample.value for family in families for sample in family.samples}


def descriptors(process):
    """Those of an idle agent: once it has answered over HTTP, it has dropped all earlier clients."""
    with socket.create_connection(split_address(process.http)) as client:
        client.sendall(b"GET /healthz HTTP/1.0\r\n\r\n")
        while client.recv(4096):
            pass
    return {int(name) for name in os.listdir(f"/proc/{process.pid}/fd")}


def test_status_shows_hosts_slots_and_sessions(served):
    with oarlock.Session(2, hosts=[served.host]) as session, dead_host() as dead:
        hosts = f"{served.host},{dead}"
        fleet = json.loads(cli("status", "--json", env=os.environ | {"OARLOCK_HOSTS": hosts}).stdout)
        assert [(host["state"], host["free"]) for host in fleet["hosts"]] == [("up", 1), ("unreachable", 0)]
        (row,) = fleet["sessions"]
        assert (row["generation"], row["ranks"]) == (session.generation, {served.host: [0, 1]})
        assert row["controller"].endswith(f":{os.getpid()}")
        text = cli("status", "--hosts", hosts).stdout
        assert session.generation in text
        assert "hosts up: 1 of 2, slots free: 1 of 3, sessions: 1" in text
        assert cli("status", "--hosts", dead).returncode == 1
        assert "0 running sessions match" in cli("status", "nothing", "--hosts", hosts).stderr


def test_status_shows_who_waits_for_whom_and_the_stack_of_a_worker_that_holds_the_gil(served):
    def straggle():
        import ctypes

        if oarlock.rank() == 1:
            while True:
                ctypes.PyDLL(None).sleep(100)
        return oarlock.allreduce(np.ones(1))

    session = oarlock.Session(2, hosts=[served.host], stall_timeout_s=200)
    try:
        session.call(lambda: oarlock.allreduce(np.ones(1))).get()
        ref = session.call(straggle)
        until(lambda: session.status()[0].waiting_for and status_of(served.host).leases[0].store)
        arguments = "status", session.generation[-8:], "--hosts", served.host, "--stack", "1"
        shown = json.loads(cli(*arguments, "--json").stdout)
        assert [(m["state"], m["command"], m["waiting_for"]) for m in shown["members"]] == [
            ("waiting", ref.command, [1]),
            ("running", ref.command, []),
        ]
        assert "straggle" in shown["stacks"]["1"]
        assert "straggle" in cli(*arguments).stdout
    finally:
        with pytest.raises(oarlock.SessionClosed, match="gave up"):
            session.close(0.1)


def test_metrics_and_health_follow_the_agent(served):
    launches = metrics(served.http)["oarlock_launches_total"]
    with oarlock.Session(2, hosts=[served.host]):
        now = metrics(served.http)
    assert [now[f"oarlock_{name}"] for name in ("slots", "slots_free", "workers", "healthy")] == [3, 1, 2, 1]
    assert now["oarlock_launches_total"] == launches + 1
    cli("drain", served.host)
    assert [get(served.http, path) for path in ("/healthz", "/readyz")] == [
        (200, "ok\n"),
        (503, "draining\n"),
    ]
    cli("drain", served.host, "--undo")
    assert get(served.http, "/readyz") == (200, "ok\n")
    assert (get(served.http, "/")[0], get(served.http, "/metrics", "POST")[0]) == (404, 405)


def test_an_agent_that_is_told_to_stop_ends_its_sessions_and_leaves_no_worker():
    with agent("--slots", "2") as process, oarlock.Session(2, hosts=[process.host]) as session:
        process.terminate()
        assert process.wait(10) == 0
        assert not any(os.path.exists(f"/proc/{member.pid}") for member in session.members)
        ending = until(lambda: session.ending)
        assert (type(ending), ending.host) == (oarlock.HostLost, process.host)


def test_no_http_client_holds_up_the_agent(served):
    with contextlib.ExitStack() as stack:
        for data in (
            b"",
            b"GET /met",
            b"\n\n",
            b"\xff" * 20_000,
            b"GET /metrics HTTP/1.1\r\n\r\n",
        ) * MAX_CLIENTS:
            stack.enter_context(socket.create_connection(split_address(served.http))).sendall(data)
        assert get(served.http, "/healthz")[0] == 200
        assert leased([served.host]) == [0]


def test_malformed_messages_drop_only_their_connection(served):
    connector, watch = Connector(served.host, load_secret()), deadline(30, "the test")
    with oarlock.Session(1, hosts=[served.host]) as session:
        for message in (pack(None), pack({"type": "Take", "slots": "x"}), b"\0" * 64):
            with contextlib.closing(
                Channel(connector.open(Hello("reserve", body=b"\xff"), watch))
            ) as channel:
                channel.next(watch)
                channel.send(message, watch)
                with pytest.raises(oarlock.ChannelError, match=r"closed|broke"):
                    channel.next(watch)
        with contextlib.closing(Reservation(connector, watch)) as reservation:
            for wanted, granted in ((-5, 0), (1 << 62, 2)):
                ask_all([(reservation, Take(wanted))])
                assert reservation.slots == granted
            bodies = [b"junk"] + [
                msgspec.msgpack.encode(Launch(reservation.name, Spec("g", parts, "auto", 1, 1)))
                for parts in ([], [Node("", "", 0, -1)], [Node("", "", 0, 3)])
            ]
            for hello in [Hello("nonsense"), *(Hello("launch", "g", 0, body) for body in bodies)]:
                with pytest.raises((oarlock.Refused, oarlock.ChannelError)):
                    connector.open(hello, watch)
        check_serves(session)


def test_an_agent_that_cannot_start_processes_says_so_is_passed_over_and_recovers(served):
    with agent("--slots", "3", "--http", "127.0.0.1:0") as ailing:
        limits, used = resource.prlimit(ailing.pid, resource.RLIMIT_NOFILE), descriptors(ailing)
        # Room for a reservation and a launch's connection, but not for the relay's socket.
        spare = [fd for fd in range(max(used) + 3) if fd not in used]
        resource.prlimit(ailing.pid, resource.RLIMIT_NOFILE, (spare[1] + 1, limits[1]))
        with pytest.raises(oarlock.OutOfResources, match=r"could not start.*RLIMIT_NOFILE"):
            oarlock.Session(1, hosts=[ailing.host])
        time.sleep(1.5)
        limit = f"file descriptors (RLIMIT_NOFILE, `ulimit -n`, is {spare[1] + 1})"
        problem = f"cannot start processes: the agent is out of {limit}\n"
        assert get(ailing.http, "/healthz") == (503, problem)
        with oarlock.Session(1, hosts=[ailing.host, served.host]) as session:
            assert hosts_of(session) == [served.host]
        with contextlib.ExitStack() as flood:
            for address in (ailing.host, ailing.http) * 20:
                flood.enter_context(socket.create_connection(split_address(address)))
        resource.prlimit(ailing.pid, resource.RLIMIT_NOFILE, limits)
        until(lambda: get(ailing.http, "/healthz")[0] == 200)
        with oarlock.Session(1, hosts=[ailing.host]) as session:
            check_serves(session)
