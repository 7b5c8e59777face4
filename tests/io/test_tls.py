"""TLS on running processes. The certificates come from the recipe in docs/security.md."""

import ctypes
import re
import shutil
import socket
import ssl
import subprocess
import time
from pathlib import Path

import numpy as np
import pytest

import oarlock
from oarlock._io.handshake import split_address
from tests.support import sessions as rig
from tests.support.fleet import agent, cli, status_of
from tests.support.processes import part_of, until
from tests.support.proxy import Proxy, proxied_session

MARKER = b"plain-text-marker"


@pytest.fixture(scope="module")
def folders(tmp_path_factory):
    """Each but "good" has one thing wrong, and all trust the good authority."""
    recipe = re.search(r"```sh\n(.*?)```", (Path(__file__).parents[2] / "docs/security.md").read_text(), re.S)
    made = {name: tmp_path_factory.mktemp(name) for name in ("good", "foreign", "expired")}
    for place in made.values():
        subprocess.run(["sh", "-ec", recipe[1]], cwd=place, check=True, capture_output=True)
    for name in ("ca.crt", "ca.key"):
        shutil.copy(made["good"] / name, made["expired"])
    sign = recipe[1].splitlines()[-1].replace("-days 365", "-days 0")
    subprocess.run(["sh", "-ec", sign], cwd=made["expired"], check=True, capture_output=True)
    for place in made.values():
        shutil.copy(made["good"] / "ca.crt", place / "tls")
    time.sleep(1.1)  # A certificate of no days is good for the second in which it was made.
    return {name: str(place / "tls") for name, place in made.items()} | {"off": ""}


@pytest.fixture
def encrypted(folders, monkeypatch):
    monkeypatch.setenv("OARLOCK_TLS", folders["good"])


def recorded(proxy):
    pieces = {}
    proxy.filter = lambda piece, *key: pieces.setdefault(key, bytearray()).extend(piece) or piece
    return pieces


@pytest.mark.parametrize("setting", ["good", "off"])
def test_the_network_sees_plain_text_only_without_tls(setting, folders, monkeypatch):
    monkeypatch.setenv("OARLOCK_TLS", folders[setting])
    data = np.frombuffer(MARKER * 200_000, np.uint8)
    with proxied_session() as (session, proxy), Proxy(session.store.address) as store_proxy:
        seen, seen_by_store = recorded(proxy), recorded(store_proxy)
        assert session.call(lambda text: text, MARKER).gather() == [MARKER] * 4
        shared = session.call(lambda data: oarlock.allreduce(data, op="max"), session.put(data))
        assert all(np.array_equal(each, data) for each in shared.gather())
        with oarlock.Store(store_proxy.address) as store:
            store.set("key", MARKER)
            assert store.get("key") == MARKER
    assert sum(map(len, seen.values())) > 3 * data.size
    for pieces in (seen, seen_by_store):
        assert any(MARKER in each for each in pieces.values()) == (setting == "off")


@pytest.mark.parametrize(
    ("listener", "dialler", "words"),
    [
        ("good", "off", "it requires TLS"),
        ("off", "good", "it does not use TLS"),
        ("foreign", "good", "this end does not accept its TLS certificate"),
        ("good", "foreign", "it does not accept this end's TLS certificate"),
        ("expired", "good", "this end does not accept its TLS certificate: certificate has expired"),
        ("good", "expired", "it does not accept this end's TLS certificate: certificate expired"),
    ],
)
def test_ends_that_disagree_are_refused_with_the_reason(listener, dialler, words, folders, monkeypatch):
    monkeypatch.setenv("OARLOCK_TLS", folders[dialler])
    with (
        agent("--slots", "1", env=rig.environment(OARLOCK_TLS=folders[listener])) as process,
        pytest.raises(oarlock.Refused, match=words),
    ):
        oarlock.Session(1, hosts=[process.host])


def test_a_certificate_does_not_replace_the_secret(encrypted, monkeypatch):
    with agent("--slots", "1") as process:
        monkeypatch.setenv("OARLOCK_TOKEN", "another")
        with pytest.raises(oarlock.Refused, match="different secrets"):
            status_of(process.host)


def test_a_dialler_with_no_certificate_is_not_greeted(encrypted, folders):
    context = ssl.create_default_context(cafile=f"{folders['good']}/ca.crt")
    context.check_hostname, context.verify_flags = False, ssl.VERIFY_DEFAULT
    with agent("--slots", "1") as process, socket.create_connection(split_address(process.host), 30) as sock:
        sock.recv(8)
        with context.wrap_socket(sock) as wrapped, pytest.raises(ssl.SSLError, match="certificate required"):
            wrapped.recv(1)
        assert status_of(process.host).leased == 0


@pytest.mark.parametrize("name", ["ca.crt", "tls.crt", "tls.key"])
def test_a_missing_or_malformed_file_is_named_and_a_mended_one_is_used(name, folders, tmp_path, monkeypatch):
    monkeypatch.setenv("OARLOCK_TLS", folders["good"])
    with agent("--slots", "1") as process:
        monkeypatch.setenv("OARLOCK_TLS", str(shutil.copytree(folders["good"], tmp_path / "tls")))
        path = tmp_path / "tls" / name
        for damage in (path.unlink, lambda: path.write_text("junk")):
            damage()
            for attempt in (lambda: status_of(process.host), lambda: oarlock.Session(1)):
                with pytest.raises(oarlock.Refused, match=re.escape(str(path))):
                    attempt()
        refused = cli("agent", "--listen", "127.0.0.1:0")
        assert refused.returncode == 1 and str(path) in refused.stderr
        shutil.copy(Path(folders["good"], name), path)
        assert status_of(process.host).leased == 0


def test_changed_traffic_ends_the_generation(encrypted):
    with proxied_session() as (session, proxy):
        proxy.strike("flip", "in", 10)
        with rig.raises_within(rig.PROMISE_S, oarlock.LinkFailed):
            rig.works(session)


def test_a_changed_renewal_of_slots_is_blamed_on_the_link(encrypted):
    with proxied_session() as (session, proxy):
        proxy.filter = lambda piece, *key: piece[:-1] + bytes([piece[-1] ^ 16 * (key == ("in", 0))])
        until(lambda: session.ending, rig.PROMISE_S)
        assert isinstance(session.ending, oarlock.LinkFailed) and session.ending.host == proxy.address
        assert "damaged data" in str(session.ending)


@pytest.mark.long
@pytest.mark.parametrize("fault", ["kill", "pause"])
@pytest.mark.parametrize("victim", ["worker", "relay", "store"])
def test_a_lost_process_is_an_error_in_time_and_a_restart_mends_it(victim, fault, encrypted):
    with rig.open_session(2, (1, 1)) as session:
        rig.works(session)
        getattr(target := part_of(session, victim, victim != "worker"), fault)()
        try:
            with rig.raises_within(rig.PROMISE_S, oarlock.SessionEnded):
                while True:
                    rig.works(session)
        finally:
            target.resume()
        with session.restart() as restarted:
            rig.works(restarted)


@pytest.mark.long
def test_a_controller_that_holds_the_gil_for_ten_seconds_lives(encrypted):
    with rig.open_session(2, (1, 1)) as session:
        ctypes.PyDLL(None).sleep(10)
        rig.works(session)


def test_without_tls_nothing_imports_a_tls_library():
    source = """
        import oarlock, sys
        with oarlock.Session(1, transport="tcp") as session:
            has_one = lambda: bool({"ssl", "cryptography"} & set(sys.modules))
            print(has_one(), session.call(has_one).gather())
    """
    assert rig.run(source) == "False [False]\n"


def test_an_intermediate_authority_admits_its_own_hosts_and_not_its_siblings(tmp_path, monkeypatch):
    script = """
        key="-newkey ec -pkeyopt ec_paramgen_curve:P-256 -nodes"
        printf 'basicConstraints=critical,CA:TRUE\\nkeyUsage=critical,keyCertSign\\n' >ca.ext
        openssl req -x509 $key -keyout root.key -out root.crt -subj /CN=root
        for name in fleet sibling; do
            mkdir $name
            openssl req -new $key -keyout $name.key -subj /CN=$name |
                openssl x509 -req -CA root.crt -CAkey root.key -CAcreateserial -extfile ca.ext >$name.crt
            openssl req -new $key -keyout $name/tls.key -subj /CN=host |
                openssl x509 -req -CA $name.crt -CAkey $name.key -CAcreateserial >$name/tls.crt
            cat $name.crt root.crt >>$name/tls.crt
            cp fleet.crt $name/ca.crt
        done
    """
    subprocess.run(["sh", "-ec", script], cwd=tmp_path, check=True, capture_output=True)
    monkeypatch.setenv("OARLOCK_TLS", str(tmp_path / "fleet"))
    with rig.fleet_of(1) as hosts:
        with oarlock.Session(1, hosts=hosts) as session:
            rig.works(session)
        monkeypatch.setenv("OARLOCK_TLS", str(tmp_path / "sibling"))
        with pytest.raises(oarlock.Refused, match="does not accept this end's TLS certificate"):
            status_of(hosts[0])
