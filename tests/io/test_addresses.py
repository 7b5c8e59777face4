"""An address means one host however it is written, and every address of a name is tried."""

import contextlib
import os
import socket
import threading

import pytest

import oarlock
from oarlock._controller.placement.host_list import parse_host
from oarlock._io.addresses import connect, join_address, listen, split_address
from oarlock._io.byte_stream import deadline
from oarlock._store.client import Store
from oarlock.errors import ChannelError, ChannelTimeout
from tests.support import sessions as rig
from tests.support.fleet import cli, dead_host, silent_hosts
from tests.support.resolver import dropping_host, resolve_names

MISREAD = ["127.000.000.010", "127.0.0.010", "127.0.0.09", "0x7f.0.0.1", "0X7F000001", "127.1", "2130706433"]
MISREAD += ["127.0.0.1.", "127.0.0.256", "127.0.0.\N{FULLWIDTH DIGIT ZERO}10"]


@pytest.mark.parametrize("host", MISREAD)
def test_a_number_that_is_not_plain_dotted_decimal_is_refused(host):
    for use in (split_address, parse_host, Store, lambda each: oarlock.Session(1, hosts=[each])):
        with pytest.raises(ValueError, match="four decimal numbers"):
            use(f"{host}:7420")
    with pytest.raises(ValueError, match="four decimal numbers"):
        listen(host, 0)


def test_an_agent_does_not_listen_on_a_zero_padded_address():
    result = cli("agent", "--listen", "127.000.000.010:0")
    assert (result.returncode, result.stdout) == (1, "")
    assert "no leading zeros" in result.stderr


@pytest.mark.parametrize(
    ("text", "host"),
    [
        ("0:0:0:0:0:0:0:1", "[::1]"),
        ("[FD00:0::0A]", "[fd00::a]"),
        ("::ffff:127.0.0.1", "127.0.0.1"),
        ("[::ffff:7f00:1]", "127.0.0.1"),
        ("fe80::1%eth0", "[fe80::1%eth0]"),
        ("10.0.0.1.example", "10.0.0.1.example"),
        ("0a1b2c3d4e5f", "0a1b2c3d4e5f"),
        ("bücher", "xn--bcher-kva"),
    ],
)
def test_a_host_has_one_spelling(text, host):
    assert parse_host(text) == f"{host}:7420"


@contextlib.contextmanager
def answering(words):
    """Says `words` to one connection, and hangs up."""

    def serve():
        with contextlib.suppress(OSError), listener.accept()[0] as sock:
            sock.sendall(words)

    with listen("127.0.0.1", 0) as listener:
        (thread := threading.Thread(target=serve)).start()
        try:
            yield join_address(*listener.getsockname())
        finally:
            listener.shutdown(socket.SHUT_RDWR)
            thread.join()


def test_the_last_address_is_reached_however_the_others_fail(monkeypatch):
    with (
        dropping_host() as dropping,
        silent_hosts(20) as silent,
        dead_host() as dead,
        answering(b"") as hanging_up,
        answering(b"hello") as live,
    ):
        resolve_names(monkeypatch, many=[dropping, *silent, dead, hanging_up, live])
        with connect("many:1", deadline(60, "connecting")) as sock:
            assert sock.recv(5) == b"hello"


def test_an_address_of_a_family_that_the_kernel_lacks_is_passed_over(monkeypatch):
    with answering(b"hello") as live:
        found = [(255, 0, 0, "", ("::1", 1)), (socket.AF_INET, 0, 0, "", split_address(live))]
        monkeypatch.setattr(socket, "getaddrinfo", lambda *_, **__: found)
        connect("both:1", deadline(60, "connecting")).close()


def test_when_every_address_fails_each_reason_is_given(monkeypatch):
    with dead_host() as dead, answering(b"") as hanging_up:
        resolve_names(monkeypatch, broken=[dead, hanging_up])
        with pytest.raises(ChannelError) as caught:
            connect("broken:1", deadline(60, "connecting"))
    assert "refused" in str(caught.value) and "closed" in str(caught.value)


def test_one_deadline_covers_all_addresses(monkeypatch):
    with dropping_host() as dropping, silent_hosts(2) as silent:
        resolve_names(monkeypatch, quiet=[dropping, *silent])
        with pytest.raises(ChannelTimeout):
            connect("quiet:1", deadline(0.3, "connecting"))


def test_a_process_with_no_descriptors_names_the_limit_and_recovers(tmp_path):
    source = """
        import contextlib, os, resource, sys, pytest, oarlock
        from oarlock._controller.placement.connectors import LocalAgent, local_secret
        from oarlock._controller.placement.host_list import read_hosts
        from oarlock._controller.placement.host_selection import SlotSearch
        from oarlock._io import handshake
        from oarlock._io.byte_stream import deadline, pipe_pair
        from oarlock.cli.status import query_fleet

        def search():
            SlotSearch([host], secret, 1, ()).run(0)[0].close()

        secret, folder = local_secret(), sys.argv[1]
        how = secret, handshake.Hello("status"), deadline(100, "dialling")
        resource.setrlimit(resource.RLIMIT_NOFILE, (64, 64))
        with oarlock.local_fleet(1, 1) as fleet:
            host, fds = fleet.hosts[0], []
            with contextlib.suppress(OSError):
                while True:
                    fds.append(os.dup(0))
            for call in (
                lambda: handshake.listen("127.0.0.1", 0),
                lambda: handshake.dial(host, *how),
                lambda: handshake.dial(host.replace("127.0.0.1", "localhost"), *how),
                lambda: handshake.dial_nearby("nobody", *how),
                lambda: read_hosts(folder + "/hosts"),
                lambda: query_fleet([host], secret),
                local_secret,
                search,
            ):
                with pytest.raises(oarlock.errors.ResourceExhausted, match="RLIMIT_NOFILE"):
                    call()
            for _ in range(3):
                os.close(fds.pop())
            # Each keeps its error, whose frames would hold on to anything that it had left open.
            with pytest.raises(OSError) as first:
                pipe_pair()
            with pytest.raises(oarlock.errors.ResourceExhausted) as second:
                LocalAgent(1, 1)
            for fd in fds + [os.dup(0) for _ in range(3)]:
                os.close(fd)
            search()
        assert "OARLOCK_TOKEN" not in os.environ
    """
    env = rig.environment(OARLOCK_TOKEN=None, XDG_CONFIG_HOME=tmp_path)
    assert rig.run(source, os.fspath(tmp_path), env=env) == ""
