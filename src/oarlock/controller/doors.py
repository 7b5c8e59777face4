"""The controller's ways in to an agent: over TCP, or through the mailbox of one that it started itself."""

from __future__ import annotations

import contextlib
import os
import secrets
import socket
import subprocess
import sys
from collections.abc import Callable
from pathlib import Path
from typing import TypeVar

import msgspec

from oarlock.errors import Refused
from oarlock.machine import usable_cores
from oarlock.membership.knocks import knocking
from oarlock.membership.messages import Knock
from oarlock.wire import tls
from oarlock.wire.channel import Channel
from oarlock.wire.frames import unpack
from oarlock.wire.handshake import Hello, await_admission, dial, join_address, listen
from oarlock.wire.mail import Mailbox
from oarlock.wire.secret import load_secret, token_path
from oarlock.wire.streams import Stream, Watch, deadline, pipe_pair, socket_pair

_T = TypeVar("_T")
_THREAD_SETTINGS = ("OMP_NUM_THREADS", "OPENBLAS_NUM_THREADS", "MKL_NUM_THREADS")


class Door:
    """An agent, reached over TCP. `host` is its name for people."""

    def __init__(self, address: str, secret: bytes, host: str = "") -> None:
        self.address, self.secret, self.host = address, secret, host or address
        self.on_knock: Callable[[Knock], object] | None = None
        """Set while a generation runs behind this door."""

    def open(self, hello: Hello, watch: Watch) -> Stream:
        """Blocks until the agent has admitted the stream. Raises `ChannelError` or `Refused`."""
        return self._dial(hello, knocking(hello.rank, self.on_knock, watch) if self.on_knock else watch)

    def _dial(self, hello: Hello, watch: Watch) -> Stream:
        return dial(self.address, self.secret, hello, watch, spread=hello.route == "lane")[0]

    def ends(self, stream: Stream) -> tuple[str, str]:
        """This end's IP address and the agent's, on a stream that `open` gave."""
        return tls.ends(stream)

    def query(self, hello: Hello, decoder: msgspec.msgpack.Decoder[_T], timeout_s: float) -> _T:
        """Opens a connection whose far end sends one message, and returns that."""
        watch = deadline(timeout_s, "its answer")
        with contextlib.closing(Channel(self.open(hello, watch))) as channel:
            return unpack(channel.next(watch)[3], decoder)


class MailDoor(Door):
    def __init__(self, agent: LocalAgent, secret: bytes, pipes: bool) -> None:
        super().__init__(agent.address, secret, "localhost")
        self.mailbox, self._make_pair = agent.mailbox, pipe_pair if pipes else socket_pair

    def _dial(self, hello: Hello, watch: Watch) -> Stream:
        stream = self.mailbox.dial(hello, self._make_pair, watch)
        try:
            await_admission(stream, watch)
        except BaseException:
            stream.close()
            raise
        return stream

    def ends(self, stream: Stream) -> tuple[str, str]:
        return "127.0.0.1", "127.0.0.1"


def local_secret() -> bytes:
    """The usual secret. With no home to keep one in, a new one that this process's children inherit."""
    try:
        return load_secret()
    except Refused:
        if os.path.exists(token_path()):
            raise
        os.environ["OARLOCK_TOKEN"] = secrets.token_hex(32)
        return load_secret()


def agent_command(
    listener: socket.socket, slots: int, sharers: int, *, owner_fd: int = -1, http_fd: int = -1
) -> tuple[list[str], dict[str, str]]:
    """The arguments and environment of an agent whose machine will run up to `sharers` workers.

    Thread counts must be in the environment before NumPy loads, so an agent is always a new interpreter.
    """
    environment = dict(os.environ)
    if folder := tls.folder():
        environment["OARLOCK_TLS"] = folder
    if not any(name in environment for name in _THREAD_SETTINGS):
        environment |= dict.fromkeys(_THREAD_SETTINGS, str(max(1, usable_cores() // sharers)))
    package = str(Path(__file__).parents[2])
    start = "import sys; sys.path.append(sys.argv.pop(1)); from oarlock.host.agent import main; main()"
    numbers = map(str, (listener.fileno(), slots, owner_fd, http_fd))
    return [sys.executable, "-P", "-c", start, package, *numbers], environment


class LocalAgent:
    """An agent on loopback that dies with this process. It can be dialled at once, while it loads."""

    def __init__(self, slots: int, sharers: int) -> None:
        tls.check_files()
        self.mailbox, theirs = Mailbox.pair()
        with listen("127.0.0.1", 0) as listener, contextlib.closing(theirs):
            self.address = join_address(*listener.getsockname())
            command, environment = agent_command(listener, slots, sharers, owner_fd=theirs.fd)
            self.process = subprocess.Popen(
                command,
                env=environment,
                stdin=subprocess.DEVNULL,
                pass_fds=(listener.fileno(), theirs.fd),
                start_new_session=True,  # Ctrl-C is for the controller alone.
            )

    def dismiss(self) -> None:
        with contextlib.suppress(OSError):
            self.mailbox.sock.shutdown(socket.SHUT_RDWR)
        self.mailbox.close()

    def stop(self) -> None:
        self.dismiss()
        try:
            self.process.wait(2)
        except subprocess.TimeoutExpired:
            self.process.kill()
            self.process.wait()
