"""How a connection opens. Nothing is decoded or allocated until both ends have proved the secret.

    listener: greeting (magic, versions, nonce)     dialler: greeting, proof
    listener: proof                                 dialler: `Hello` frame
    listener: `Answer` frame

Each proof is an HMAC of its sender's role and both greetings. With TLS, the listener first sends another
magic in the clear, so that ends that disagree can say so. The rest follows TLS's handshake, and the
proofs also cover its session, so that they cannot be relayed into another. In place of its proof, a
listener that refuses sends a digest of what the ends have said, which tells a wrong secret from damage.

Ends with different versions of Oarlock or Python refuse each other, except on `ANY_VERSION_ROUTES`. So the
steps above, a frame's layout, `Hello` and `Answer` must stay as they are, but for new fields with defaults.
"""

from __future__ import annotations

import contextlib
import hmac
import math
import os
import socket
import struct
import sys
import time
from collections.abc import Callable, Generator
from typing import TYPE_CHECKING, TypeAlias

import msgspec

from oarlock._io import takeover, tls
from oarlock._io.addresses import connect
from oarlock._io.addresses import join_address as join_address
from oarlock._io.addresses import listen as listen
from oarlock._io.addresses import split_address as split_address
from oarlock._io.byte_stream import SLICE_S, ByteStream, Inbound, Watch, finish
from oarlock._io.channel import Channel
from oarlock._io.frames import decoder_for, hangup, pack, unpack
from oarlock._os.limits import exhaustion, is_from_system, naming_limits
from oarlock._version import VERSION
from oarlock.errors import (
    Cause,
    ChannelError,
    ChannelTimeout,
    CorruptFrame,
    PeerClosed,
    Refused,
    ResourceExhausted,
)

if TYPE_CHECKING:
    from oarlock._io.openssl import Context

MAX_HELLO_BYTES = 1 << 16
HANDSHAKE_TIMEOUT_S = 10
"""A listener drops a connection that has not said its hello by then."""
ANY_VERSION_ROUTES = frozenset({"status", "logs", "drain", "undrain", "stack", "holds", "shards", "record"})
"""What operators and saved values need while a fleet is upgraded a host at a time. Agents run none of it."""

_MAGIC, _TLS_MAGIC = b"OARLOCK\n", b"OARLOCK+"
_OLD_S = 0.25
_REDIAL_PAUSES_S = 0.05, 0.1, 0.2, 0.4, 0.8, 0.8, 0.8, 0.8
"""A listener drops connections past its bounds, which one session's crowd can reach."""
_GREETING_BYTES, _PROOF_BYTES = 96, 32
_INSTANCE = os.urandom(8).hex()
SOFTWARE = f"Oarlock {VERSION} on Python {sys.version_info.major}.{sys.version_info.minor}"


class Hello(msgspec.Struct):
    """What a connection is for. `body` is a message that the route defines."""

    route: str
    generation: str = ""
    rank: int = -1
    body: bytes = b""
    closes: bool = False
    """Nothing follows, so the dialler does not wait for a process to which the connection is passed."""
    key: bytes = b""
    """Only within a host: the `key` of the stream that is passed with it."""


class Answer(msgspec.Struct):
    """Admits a connection, unless `refusal`, `ended` or `exhausted` says why not."""

    generation: str = ""
    refusal: str = ""
    ended: Cause | None = None
    listener: str = ""
    """Identifies the process that answers, by whichever name it was dialled."""
    exhausted: str = ""
    passed_on: bool = False
    """Another process will own the connection."""
    domain: str = ""
    """An agent's, if it was given one."""
    is_robbed: bool = False
    """Whether an agent's hypervisor took much of its cores' time when they were last busy."""


class PeerExhausted(ResourceExhausted):
    """The far end has reached a limit."""


class OwnerIsAway(Exception):
    """The process to which a connection was passed did not answer in time, and can never complete it.

    Its argument is that connection, which becomes readable when the process is back. The catcher closes it.
    """


class _HungUpOnHello(PeerClosed):
    """At once, it is the hello that was unwelcome. Only an old connection is dropped for a crowd."""


HELLO, _ANSWER = decoder_for(Hello), decoder_for(Answer)
Admission: TypeAlias = tuple[Answer, Callable[[ByteStream], None] | None]
"""The answer to send, and who then takes the stream. Without a taker it is closed."""
Examination: TypeAlias = Generator[bool | None, None, Callable[[ByteStream], None] | None]


def encode_hello(hello: Hello) -> bytes:
    """Its frame. Raises `Refused` if the far end would not take one so long."""
    if len(frame := pack(hello)) > MAX_HELLO_BYTES:
        raise Refused(f"a {hello.route} request of {len(frame)} bytes is over the limit of {MAX_HELLO_BYTES}")
    return frame


def announce(what: str, listener: socket.socket) -> None:
    """Scripts wait for this line and then dial, so print it only when an answer will come at once."""
    with contextlib.suppress(OSError):  # A log on a full disk must not stop a server.
        print(f"{what} listening on {join_address(*listener.getsockname()[:2])}", flush=True)


@naming_limits()
def listen_nearby(name: str) -> socket.socket:
    """A listener for `dial_nearby`. It is no file, so nothing of it outlives this process."""
    return socket.create_server("\0" + name, family=socket.AF_UNIX, backlog=4096)


def is_another_user(sock: socket.socket) -> bool:
    _, user, _ = struct.unpack("iII", sock.getsockopt(socket.SOL_SOCKET, socket.SO_PEERCRED, 12))
    return bool(user != os.geteuid())


def own_identity() -> str:
    """This process's `Answer.listener`."""
    return f"{_INSTANCE}-{os.getpid()}"


def _greeting() -> bytes:
    return _MAGIC + SOFTWARE.encode().ljust(56) + os.urandom(32)


def _proof(secret: bytes, role: bytes, listener: bytes, dialler: bytes) -> bytes:
    return hmac.digest(secret, role + listener + dialler, "sha256")


def _refusal(diallers_proof: bytes, listener: bytes, dialler: bytes) -> bytes:
    """Made only of what has crossed the network, so it says nothing about the secret."""
    return _proof(diallers_proof, b"refusal", listener, dialler)


def _read_exactly(stream: ByteStream, size_bytes: int, magic: bytes = b"") -> Generator[None, None, bytes]:
    """Yields whenever it needs more input. Gives up as soon as that does not begin with `magic`."""
    view, at = memoryview(bytearray(size_bytes)), 0
    while at < size_bytes:
        count = stream.read_into((view[at:],))
        if count is None:
            yield
        elif count == 0:
            raise hangup(at)
        else:
            at += count
            if not magic.startswith(seen := bytes(view[: min(at, len(magic))])):
                raise _wrong_magic(seen)
    return bytes(view)


def _wrong_magic(seen: bytes) -> Exception:
    if seen == _TLS_MAGIC:
        return Refused("it requires TLS, but OARLOCK_TLS is not set at this end")
    if seen == _MAGIC:
        return Refused("it does not use TLS, but OARLOCK_TLS is set at this end")
    return CorruptFrame("the far end does not speak Oarlock's protocol")


def _bound_secret(stream: ByteStream, secret: bytes, *, listening: bool) -> Generator[None, None, bytes]:
    """The key for this connection's proofs. With TLS, it shakes hands first."""
    if not stream.tls:
        return secret
    from oarlock._io import openssl

    yield from takeover.shake_hands(stream)
    return hmac.digest(secret, openssl.identity(stream.tls, listening=listening), "sha256")


def _explain(stream: ByteStream, error: BaseException) -> BaseException:
    """What a dialler raises. It hears that its certificate is refused only after its own part of TLS."""
    if isinstance(error, ChannelError) and stream.tls and stream.tls.reason:
        from oarlock._io import openssl

        if refusal := openssl.refusal(stream.tls):
            return Refused(refusal)
        return CorruptFrame(
            f"TLS failed, as when a handshake is damaged on its way: {openssl.failure(stream.tls)}"
        )
    # A hangup with input unread is a reset.
    return PeerClosed(str(error)) if type(error) is ChannelError else error


def _read_message(stream: ByteStream) -> Generator[None, None, memoryview]:
    frame = Inbound(stream, limit_bytes=MAX_HELLO_BYTES)
    while not frame.advance():
        yield
    return frame.payload


def _write_small(stream: ByteStream, data: bytes) -> None:
    if stream.write((data,)) != len(data):
        raise ChannelError("a new connection had no room for its handshake")


def _introduce(
    stream: ByteStream, secret: bytes, hello: Hello, watch: Watch
) -> Generator[None, None, Answer]:
    secret = yield from _bound_secret(stream, secret, listening=False)
    theirs, ours = (yield from _read_exactly(stream, _GREETING_BYTES, _MAGIC)), _greeting()
    _write_small(stream, ours + (our_proof := _proof(secret, b"dialler", theirs, ours)))
    proof = yield from _read_exactly(stream, _PROOF_BYTES)
    if proof in (_refusal(our_proof, theirs, ours), bytes(_PROOF_BYTES)):  # Before 0.6.0, it was zeros.
        raise Refused("the two ends have different secrets: give both the same OARLOCK_TOKEN or token file")
    if not hmac.compare_digest(proof, _proof(secret, b"listener", theirs, ours)):
        raise CorruptFrame("the handshake was damaged on its way")
    Channel(stream).send(encode_hello(hello), watch)
    try:
        return (yield from _read_answer(stream))
    except PeerClosed as error:
        raise _HungUpOnHello(str(error)) from None


def _read_answer(stream: ByteStream) -> Generator[None, None, Answer]:
    answer: Answer = unpack((yield from _read_message(stream)), _ANSWER)
    if answer.ended:
        raise answer.ended.error(answer.generation)
    if answer.refusal:
        raise Refused(answer.refusal)
    if answer.exhausted:
        raise PeerExhausted(answer.exhausted)
    return answer


def await_admission(stream: ByteStream, watch: Watch) -> None:
    """The last step of a handshake, for a stream that was passed to the agent. Raises what `dial` does."""
    finish(_read_answer(stream), stream, watch)


@naming_limits()
def dial(
    address: str,
    secret: bytes,
    hello: Hello,
    watch: Watch,
    owners_watch: Watch | None = None,
    patience_s: float = math.inf,
    on_input: Callable[[], object] = bool,
) -> tuple[ByteStream, Answer]:
    """Connects. Raises `ChannelError` or `Refused`, naming both ends, or `SessionEnded`.

    If this process is at a limit, raises `ResourceExhausted`. It calls `on_input` as the far end answers.
    Under TLS it also waits, with `owners_watch` if given, for a process to which the connection is passed.
    It raises `OwnerIsAway` if that one takes `patience_s` longer to answer than the agent did.
    """
    pauses_s = [*_REDIAL_PAUSES_S] if hello.generation else []
    while True:
        began_s = time.monotonic()
        try:
            stream, answer = _dial_once(address, secret, hello, watch, on_input)
            break
        except (ChannelError, Refused) as error:
            # The far end gave up on this thread, which was held, as by the GIL. Time limits are the watch's.
            took_s, kind = time.monotonic() - began_s, type(error)
            if took_s >= HANDSHAKE_TIMEOUT_S and kind is not ChannelTimeout:
                continue
            if not (pauses_s and (kind is PeerClosed or (kind is _HungUpOnHello and took_s > _OLD_S))):
                kind = PeerClosed if kind is _HungUpOnHello else kind
                raise kind(_failure(address, error)) from None
        until_s = time.monotonic() + pauses_s.pop(0) * (0.5 + os.urandom(1)[0] / 510)
        while time.monotonic() < until_s:
            time.sleep(SLICE_S)
            watch()
    overdue_s = (admitted_s := time.monotonic()) + (admitted_s - began_s) + patience_s

    def watch_owner() -> None:
        (owners_watch or watch)()
        if stream.key and time.monotonic() > overdue_s:
            raise OwnerIsAway(stream)

    try:
        if answer.passed_on and not hello.closes:
            takeover.hand_over(stream, listening=False)
            finish(takeover.meet_owner(stream), stream, watch_owner, on_input)
    except OwnerIsAway:
        raise
    except BaseException as error:
        stream.close()
        if isinstance(error, ChannelError):
            raise type(error)(_failure(address, error)) from None
        raise
    return stream, answer


def _failure(address: str, error: Exception) -> str:
    return f"{socket.gethostname()} could not connect to {address}: {error}"


def dialling(
    stream: ByteStream, secret: bytes, hello: Hello, watch: Watch
) -> Generator[None, None, tuple[ByteStream, Answer]]:
    """The dialler's side, on a new TCP connection. It yields whenever it needs more input."""
    try:
        if folder := tls.folder():
            yield from _read_exactly(stream, len(_TLS_MAGIC), _TLS_MAGIC)
            tls.follow()
            stream.tls = tls.context(folder).session(listening=False)
        return stream, (yield from _introduce(stream, secret, hello, watch))
    except ChannelError as error:
        raise _explain(stream, error) from None


def _dial_once(
    address: str, secret: bytes, hello: Hello, watch: Watch, on_input: Callable[[], object]
) -> tuple[ByteStream, Answer]:
    with connect(address, watch) as sock:
        stream = ByteStream.of(sock)
    try:
        on_input()
        return finish(dialling(stream, secret, hello, watch), stream, watch, on_input)
    except BaseException:
        stream.close()
        raise


@naming_limits()
def dial_nearby(name: str, secret: bytes, hello: Hello, watch: Watch) -> tuple[ByteStream, Answer] | None:
    """Like `dial`, over a Unix socket and so with no TLS. None if this user has no such listener here."""
    try:
        with socket.socket(socket.AF_UNIX) as sock:
            sock.setblocking(False)
            sock.connect("\0" + name)
            # Anyone can take a free name, and could then relay the handshake and read what follows.
            if is_another_user(sock):
                return None
            stream = ByteStream.of(sock)
    except OSError as error:
        if exhaustion(error) or not is_from_system(error):
            raise
        return None
    try:
        return stream, finish(_introduce(stream, secret, hello, watch), stream, watch)
    except BaseException:
        stream.close()
        raise


def start_tls(stream: ByteStream, context: Callable[[], Context]) -> None:
    """For a listener, before `examine`. Raises `ChannelError`, `Refused` or `ResourceExhausted`."""
    _write_small(stream, _TLS_MAGIC)
    with naming_limits():
        stream.tls = context().session(listening=True)


def examine(
    stream: ByteStream, secret: bytes, admit: Callable[[Hello], Admission], must_wait: Callable[[Hello], bool]
) -> Examination:
    """The listener's side, which returns who takes the stream.

    It yields None whenever it needs more input, and then True for as long as the answer `must_wait`.
    """
    secret, ours = (yield from _bound_secret(stream, secret, listening=True)), _greeting()
    _write_small(stream, ours)
    theirs = yield from _read_exactly(stream, _GREETING_BYTES, _MAGIC)
    proof = yield from _read_exactly(stream, _PROOF_BYTES)
    if not hmac.compare_digest(proof, _proof(secret, b"dialler", ours, theirs)):
        _write_small(stream, _refusal(proof, ours, theirs))
        return None
    _write_small(stream, _proof(secret, b"listener", ours, theirs))
    hello = unpack((yield from _read_message(stream)), HELLO)
    software = theirs[len(_MAGIC) : 64].decode(errors="replace").strip()
    if software == SOFTWARE or hello.route in ANY_VERSION_ROUTES:
        while must_wait(hello):
            yield True
        answer, taker = admit(hello)
    else:
        answer, taker = Answer(refusal=f"it runs {SOFTWARE}, but this end runs {software}"), None
    _write_small(stream, pack(msgspec.structs.replace(answer, listener=own_identity())))
    if answer.passed_on:
        takeover.hand_over(stream, listening=True)
    return taker
