"""Only a peer with the secret gets past either end of a handshake, and nothing else harms it."""

import contextlib
import hmac
import socket
import threading
from concurrent.futures import ThreadPoolExecutor
from unittest.mock import ANY

import pytest
from hypothesis import given, settings
from hypothesis import strategies as st

from oarlock._io import acceptor, handshake
from oarlock._io.acceptor import Acceptor
from oarlock._io.byte_stream import deadline
from oarlock._io.frames import MESSAGE, encode, pack
from oarlock._io.handshake import Answer, Hello, dial, join_address, listen, split_address
from oarlock._io.loop import Loop
from oarlock.errors import ChannelError, ChannelTimeout, Refused

SECRET = b"secret"
GREETING_BYTES, PROOF_BYTES = 96, 32
fuzz = settings(deadline=None, database=None)
junk = st.builds(
    bytes.__add__, st.sampled_from([b"", b"OARLOCK\n", b"OARLOCK\n" + bytes(88)]), st.binary(max_size=300)
)


class Connector:
    """A gate on a loop of its own, which records whom it admits."""

    def __init__(self):
        self.loop, self.listener, self.admitted = Loop(), listen("127.0.0.1", 0), []
        self.address = join_address(*self.listener.getsockname())
        Acceptor(self.loop, self.listener, SECRET, self.admit)
        self.loop.every(0.02, lambda: None)

    def admit(self, hello):
        self.admitted.append(hello)
        return Answer("g"), lambda stream: stream.close()

    def dial(self, hello=None, secret=SECRET):
        stream, answer = dial(self.address, secret, hello or Hello("route"), deadline(10, "dialling"))
        stream.close()
        return answer

    def connect(self):
        return socket.create_connection(split_address(self.address), timeout=10)


@pytest.fixture(scope="module")
def connector():
    connector = Connector()
    with ThreadPoolExecutor() as pool, connector.listener, contextlib.closing(connector.loop):
        running = pool.submit(connector.loop.run)
        yield connector
        connector.loop.stop()
        running.result()


def receive(sock, size_bytes):
    data = b""
    with contextlib.suppress(ConnectionError):
        while len(data) < size_bytes and (piece := sock.recv(size_bytes - len(data))):
            data += piece
    return data


def finish(sock, data):
    """Sends `data`, hangs up, and returns all that the far end says before it does too."""
    with contextlib.suppress(OSError):
        sock.sendall(data)
        sock.shutdown(socket.SHUT_WR)
    return receive(sock, 1 << 20)


def credentials(greeting, role=b"dialler"):
    ours = handshake._greeting()
    return ours + handshake._proof(SECRET, role, greeting, ours)


def test_a_hello_arrives_as_it_was_sent(connector):
    hello = Hello("route", "generation", 63, bytes(range(256)) * 200)
    assert connector.dial(hello) == Answer("g", listener=ANY)
    assert connector.admitted[-1] == hello


def test_a_wrong_secret_is_refused_naming_both_ends(connector):
    connector.admitted.clear()
    with pytest.raises(Refused, match=f"{socket.gethostname()}.*{connector.address}.*different secrets"):
        connector.dial(secret=b"Secret")
    assert not connector.admitted


@fuzz
@given(junk)
def test_junk_from_a_stranger_is_never_admitted(connector, data):
    connector.admitted.clear()
    with connector.connect() as sock:
        heard = finish(sock, said := data + pack(Hello("route")))
    greetings, proof = heard[:GREETING_BYTES] + said[:GREETING_BYTES], said[GREETING_BYTES:][:PROOF_BYTES]
    # Nothing that needs the secret.
    assert heard[GREETING_BYTES:] in (b"", hmac.digest(proof, b"refusal" + greetings, "sha256"))
    assert not connector.admitted
    assert connector.dial() == Answer("g", listener=ANY)


@fuzz
@given(junk | st.builds(lambda payload: encode(MESSAGE, 0, 0, payload), st.binary()))
def test_junk_in_place_of_a_hello_is_never_admitted(connector, data):
    connector.admitted.clear()
    with connector.connect() as sock:
        finish(sock, credentials(receive(sock, GREETING_BYTES)) + data)
    assert not connector.admitted
    assert connector.dial() == Answer("g", listener=ANY)


def test_a_handshake_cut_anywhere_replayed_or_in_the_wrong_role_is_not_admitted(connector):
    connector.admitted.clear()
    hello = pack(Hello("route"))
    for at in range(GREETING_BYTES + PROOF_BYTES + len(hello) + 1):
        assert not connector.admitted
        with connector.connect() as sock:
            recorded = credentials(receive(sock, GREETING_BYTES)) + hello
            finish(sock, recorded[:at])
    with connector.connect() as sock:
        finish(sock, recorded)
    with connector.connect() as sock:
        finish(sock, credentials(receive(sock, GREETING_BYTES), b"listener") + hello)
    assert len(connector.admitted) == 1


def test_silent_strangers_are_dropped_when_too_many_or_too_old(connector, monkeypatch):
    monkeypatch.setattr(acceptor, "MAX_UNAUTHENTICATED", 4)
    with contextlib.ExitStack() as stack:
        strangers = [stack.enter_context(connector.connect()) for _ in range(10)]
        assert connector.dial() == Answer("g", listener=ANY)
        assert len(receive(strangers[0], 1000)) == GREETING_BYTES
        monkeypatch.setattr(acceptor, "HANDSHAKE_TIMEOUT_S", 0.1)
        assert len(receive(strangers[-1], 1000)) == GREETING_BYTES


@fuzz
@given(junk)
def test_a_listener_without_the_secret_never_hears_the_hello(data):
    heard = []

    def pretend():
        with listener.accept()[0] as sock:
            heard.append(finish(sock, data))

    with listen("127.0.0.1", 0) as listener:
        thread = threading.Thread(target=pretend, daemon=True)
        thread.start()
        with pytest.raises((ChannelError, Refused), match="could not connect") as caught:
            dial(join_address(*listener.getsockname()), SECRET, Hello("route"), deadline(10, "dialling"))
        thread.join()
    assert not isinstance(caught.value, ChannelTimeout)
    assert len(heard[0]) <= GREETING_BYTES + PROOF_BYTES


def test_dialling_a_silent_listener_is_bounded():
    with listen("127.0.0.1", 0) as listener, pytest.raises(ChannelTimeout, match="dialling took"):
        dial(join_address(*listener.getsockname()), SECRET, Hello("route"), deadline(0.1, "dialling"))


def test_an_address_is_a_host_and_a_port():
    for host in ("name", "127.0.0.1", "::1"):
        assert split_address(join_address(host, 65535)) == (host, 65535)
    for address in ("", "name", ":1", "name:", "name:65536", "name:-1", "name:²"):
        with pytest.raises(ValueError, match="host:port"):
            split_address(address)
