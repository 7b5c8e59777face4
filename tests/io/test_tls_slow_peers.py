"""TLS makes no slow link look silent, and no slow or ending peer look lost."""

import ctypes
import time
from concurrent.futures import ThreadPoolExecutor

import numpy as np
import pytest

import oarlock
from tests.io.test_tls import encrypted, folders  # noqa: F401 (fixtures)
from tests.support import sessions as rig
from tests.support.processes import until
from tests.support.proxy import Proxy

pytestmark = pytest.mark.usefixtures("encrypted", "patient_placement")

TRANSFERS = {
    "a sum": lambda session: session.call(lambda: oarlock.allreduce(np.ones(2500)).sum()).get() == 5000,
    "a message": lambda session: session.call(
        lambda: len(oarlock.recv(0)) if oarlock.rank() else oarlock.send(np.ones(1500), 1)
    ).get(1),
    "a command": lambda session: session.call(len, bytes(12_000)).gather() == [12_000] * 2,
    "a reply": lambda session: session.call(bytes, 12_000).get(1) == bytes(12_000),
    "a push": lambda session: session.call(len, session.put(np.ones(1 << 20))).get(1) == 1 << 20,
}


def trickle_one_record(proxy):
    """The next large piece begins at 1,000 bytes a second, for longer than any link may be silent."""
    left, over_at = {}, []

    def delay(piece, *way):
        if len(piece) == 200 and not over_at:
            left[way] = left.get(way, 15) - 1
            if not left[way]:
                over_at.append(time.monotonic() + 9)
        if left.get(way) == 0:
            if time.monotonic() < over_at[0]:
                time.sleep(0.2)
            else:
                proxy.piece_bytes = lambda: 1 << 16
        return piece

    proxy.filter = delay
    return over_at


@pytest.mark.long
def test_a_link_that_takes_seconds_for_one_record_is_not_silent():
    def outcome(transfer):
        try:
            with rig.fleet_of(1, 1) as (near, far), Proxy(far) as proxy:
                proxy.piece_bytes = lambda: 200
                with oarlock.Session(2, hosts=[near, proxy.address]) as session:
                    rig.works(session)
                    has_trickled = trickle_one_record(proxy)
                    return bool(transfer(session) and has_trickled)
        except oarlock.SessionEnded as error:
            return error.cause

    with ThreadPoolExecutor(len(TRANSFERS)) as pool:
        outcomes = dict(zip(TRANSFERS, pool.map(outcome, TRANSFERS.values()), strict=True))
    assert outcomes == dict.fromkeys(TRANSFERS, True)


def test_a_first_message_needs_no_handshake_with_a_script_that_ends_meanwhile(tmp_path):
    (script := tmp_path / "job.py").write_text("""
import threading, oarlock, oarlock._io.takeover
if oarlock.rank():
    dialled = threading.Event()
    oarlock._io.takeover.take_over = lambda _: dialled.set() or threading.Event().wait()
    oarlock.store().set("ready", b"")
    assert dialled.wait(60)
else:
    oarlock.store().wait(["ready"], 60)
    oarlock.send("unwanted", 1)
""")
    with (
        rig.fleet_of(1, 1) as hosts,
        rig.command_line("run", "-n", 2, "--hosts", ",".join(hosts), script) as job,
    ):
        job.output()


def test_a_systems_limit_on_versions_of_tls_does_not_apply(tmp_path):
    (settings := tmp_path / "openssl.cnf").write_text(
        "openssl_conf = a\n[a]\nssl_conf = b\n[b]\nsystem_default = c\n[c]\nMaxProtocol = TLSv1.2\n"
    )
    source = """
        from tests.support.sessions import open_session, works
        with open_session(2, (1, 1)) as session:
            works(session)
    """
    rig.run(source, env=rig.environment(OPENSSL_CONF=settings))


def test_a_first_message_does_not_wait_for_its_receivers_gil(tmp_path):
    def stage():
        if oarlock.rank():
            wait = "for i in $(seq 30); do [ -e sent ] && exit; sleep .1; done"
            ctypes.PyDLL(None).system(f"cd {tmp_path}; touch held; {wait}; touch late".encode())
            return oarlock.recv(0)
        until((tmp_path / "held").exists)
        oarlock.send(42, 1)
        (tmp_path / "sent").touch()

    with rig.open_session(2, (1, 1)) as session:
        session.call(stage).gather()
    assert not (tmp_path / "late").exists()


@pytest.mark.long
@pytest.mark.parametrize("call", ["set", "get"])
def test_a_store_that_takes_seconds_for_one_record_is_not_out_of_reach(call):
    with (
        rig.command_line("store", "--listen", "127.0.0.1:0") as server,
        oarlock.Store(address := rig.address_in(server.line())) as near,
        Proxy(address) as proxy,
    ):
        proxy.piece_bytes, value = lambda: 200, bytes(15_000)
        with oarlock.Store(proxy.address) as far:
            proxy.crawl(60, 2000)
            writer, reader = (far, near) if call == "set" else (near, far)
            writer.set("key", value)
            assert reader.get("key") == value
