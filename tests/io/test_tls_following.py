"""Every process follows the certificate folder, and never goes back to files that it has seen replaced."""

import datetime
import socket
import ssl
import time

import numpy as np
import pytest
from cryptography import x509
from cryptography.hazmat.primitives import hashes
from cryptography.hazmat.primitives.asymmetric import ec
from cryptography.hazmat.primitives.serialization import Encoding, NoEncryption, PrivateFormat

import oarlock
from oarlock._io.handshake import split_address
from tests.support import sessions as rig
from tests.support.processes import Process, until

FOLLOWED_S = 4
"""Nothing shows that a process has read the folder, but for a connection, which would make it read."""


class Authority:
    def __init__(self, name):
        self._key, self._name = ec.generate_private_key(ec.SECP256R1()), f"CN={name}"
        self.pem = self._sign(self._key, self._name, -3600, 3600)

    def _sign(self, key, subject, from_s, until_s):
        now = datetime.datetime.now(datetime.UTC)
        builder = x509.CertificateBuilder(
            *map(x509.Name.from_rfc4514_string, (self._name, subject)),
            key.public_key(),
            x509.random_serial_number(),
            *(now + datetime.timedelta(seconds=each) for each in (from_s, until_s)),
        ).add_extension(x509.BasicConstraints(key is self._key, None), critical=True)
        return builder.sign(self._key, hashes.SHA256()).public_bytes(Encoding.PEM)

    def issue(self, folder, from_s=-3600, until_s=3600):
        key = ec.generate_private_key(ec.SECP256R1())
        (folder / "tls.key").write_bytes(key.private_bytes(Encoding.PEM, PrivateFormat.PKCS8, NoEncryption()))
        (folder / "tls.crt").write_bytes(self._sign(key, "CN=host", from_s, until_s))

    def fill(self, folder):
        folder.mkdir(exist_ok=True)
        with (folder / "ca.crt").open("ab") as trusted:
            trusted.write(self.pem)
        self.issue(folder)
        (folder / "ca.crt").write_bytes(self.pem)
        return folder


OLD, NEW = Authority("old"), Authority("new")


@pytest.fixture
def folder(tmp_path, monkeypatch):
    monkeypatch.setenv("OARLOCK_TLS", str(OLD.fill(tmp_path / "tls")))
    return tmp_path / "tls"


def presented_to(callers_folder, address):
    """The listener's certificate, or None if it refuses the caller's."""
    context = ssl.SSLContext(ssl.PROTOCOL_TLS_CLIENT)
    context.check_hostname, context.verify_mode = False, ssl.CERT_NONE
    context.load_cert_chain(callers_folder / "tls.crt", callers_folder / "tls.key")
    with socket.create_connection(split_address(address), 30) as sock:
        sock.recv(8)
        try:
            with context.wrap_socket(sock) as wrapped:
                return ssl.DER_cert_to_PEM_cert(wrapped.getpeercert(True)) if wrapped.recv(1) else None
        except (ssl.SSLError, ConnectionError):
            return None


def lone_store():
    return rig.command_line("store", "--listen", "127.0.0.1:0")


def test_no_store_or_worker_goes_back_to_an_authority_that_was_taken_out(folder, tmp_path):
    shut_out, admitted = OLD.fill(tmp_path / "old"), NEW.fill(tmp_path / "new")
    with lone_store() as store, rig.open_session(2, (1, 1)) as session:
        addresses = rig.address_in(store.line()), session.store.address
        rig.works(session)
        NEW.fill(folder)
        time.sleep(FOLLOWED_S)
        (folder / "ca.crt").unlink()
        for address in addresses:
            assert not presented_to(shut_out, address)
            assert presented_to(admitted, address)
        assert session.stream().call(lambda: oarlock.allreduce(1).item()).gather(60) == [2, 2]


def test_idle_workers_and_clients_meet_half_a_renewal_with_the_latest_pair(folder):
    source = """
        import sys, oarlock
        oarlock.Store(sys.argv[1]).close()
        input("connected\\n")
        print(oarlock.Store(sys.argv[1]).add("visits", 1))
    """
    with (
        rig.open_session(2, (1, 1)) as session,
        rig.python(source, session.store.address) as client,
    ):
        rig.works(session)
        client.line()
        NEW.fill(folder)
        time.sleep(FOLLOWED_S)
        (folder / "tls.key").write_bytes(b"")
        assert session.stream().call(lambda: oarlock.allreduce(1).item()).gather(60) == [2, 2]
        assert client.output(text="\n") == "1\n"


@pytest.mark.long
def test_a_store_that_slept_through_a_change_does_not_guess_its_authority(folder, tmp_path):
    shut_out, admitted = OLD.fill(tmp_path / "old"), NEW.fill(tmp_path / "new")
    with lone_store() as store:
        address = rig.address_in(store.line())
        assert presented_to(shut_out, address)
        Process(store.pid).pause()
        NEW.fill(folder)
        time.sleep(10.5)
        (folder / "ca.crt").unlink()
        Process(store.pid).resume()
        assert not presented_to(shut_out, address)
        (folder / "ca.crt").write_bytes(NEW.pem)
        until(lambda: presented_to(admitted, address))


@pytest.mark.parametrize(
    ("signer", "dates"),
    [(OLD, (600, 3600)), (OLD, (-3600, -600)), (NEW, ())],
    ids=["early", "late", "foreign"],
)
def test_a_renewal_that_would_be_refused_ends_no_session(folder, signer, dates):
    with rig.open_session(2, (1, 1)) as session:
        signer.issue(folder, *dates)
        rig.works(session)
        assert session.call(np.sum, session.put(np.ones(1 << 20))).gather() == [1 << 20] * 2


def test_a_certificate_that_is_dated_ahead_is_used_once_it_is_valid(folder, tmp_path):
    caller = OLD.fill(tmp_path / "caller")
    with lone_store() as store:
        address, first = rig.address_in(store.line()), (folder / "tls.crt").read_text()
        OLD.issue(folder, 600)
        assert presented_to(caller, address) == first
        OLD.issue(folder, 2)
        until(lambda: presented_to(caller, address) == (folder / "tls.crt").read_text())


def test_a_read_that_waits_for_the_gil_is_not_taken_for_a_stalled_one(folder):
    source = """
        import pathlib, sys, time, oarlock
        from oarlock._io import tls
        from oarlock._io.handshake import Hello, dial
        from oarlock._io.secret import load_secret
        from tests.io.test_tls_following import NEW
        from tests.support.work import hold_the_gil
        oarlock.Store(sys.argv[1]).close()
        def read_behind_a_long_call(folder, read=tls._read_all):
            hold_the_gil(1)
            time.sleep(0.02)
            return read(folder)
        tls._refresh = lambda: "The follower is behind too."
        time.sleep(0.1)
        NEW.fill(pathlib.Path(tls.folder()))
        tls._read_all = read_behind_a_long_call
        dial(sys.argv[1], load_secret(), Hello("store"), lambda: None)[0].close()
    """
    with lone_store() as store:
        rig.run(source, rig.address_in(store.line()))
