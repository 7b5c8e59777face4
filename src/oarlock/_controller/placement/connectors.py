"""How a controller reaches an agent: over TCP, or through a socket pair if it started the agent itself."""

from __future__ import annotations

import contextlib
import ipaddress
import os
import secrets
import select
import socket
import subprocess
import sys
from pathlib import Path
from typing import TypeVar

import msgspec

from oarlock._controller.forks import close_in_children
from oarlock._io import tls
from oarlock._io.addresses import LOOKUP_S, join_address, listen_on_loopback, resolve, split_address
from oarlock._io.byte_stream import ByteStream, Watch, deadline, pipe_pair, socket_pair
from oarlock._io.channel import Channel
from oarlock._io.fd_passing import FdSocket
from oarlock._io.frames import unpack
from oarlock._io.handshake import Hello, await_admission, dial
from oarlock._io.secret import NoSecret, load_secret
from oarlock._os.cpu_limits import share_of_cores
from oarlock._os.limits import exhaustion, is_from_system, naming_limits, tasks
from oarlock._protocol.environment import SHARERS_VARIABLE, hash_seed, thread_counts
from oarlock.errors import ChannelError, ResourceExhausted

_T = TypeVar("_T")
_EXIT_S = 2.0
last_agents: dict[str, str] = {}
"""Which agent last answered to each name."""
last_domains: dict[str, str] = {}
"""The domain that it gave."""


class Connector:
    """An agent, reached over TCP. `host` is its name for people."""

    def __init__(self, address: str, secret: bytes, host: str = "") -> None:
        self.address, self.secret, self.host = str(address), secret, str(host or address)
        self._target, self.agent = self.address, ""
        """Once it has answered, the agent's identity, which is the same under all of its names."""
        self.is_robbed = False

    def look_up(self, watch: Watch) -> None:
        """Call it before timing the agent's answer, since a slow nameserver says nothing about the host.

        `open` then waits only briefly for another lookup.
        """
        try:
            resolve(*split_address(self._target), watch)
        except OSError as error:
            if not is_from_system(error):
                raise
            problem = f"{socket.gethostname()} could not connect to {self.address}: {error.strerror}"
            raise exhaustion(error) or ChannelError(problem) from None

    def pin(self, ip: str) -> None:
        """Dials only this address from now on. The name's others may be silent, or lead to other agents."""
        if not ipaddress.ip_address(ip).is_link_local:  # That would lose its zone.
            self._target = join_address(ip, split_address(self.address)[1])

    def open(self, hello: Hello, watch: Watch) -> ByteStream:
        """Blocks until the agent has admitted the stream. Raises `ChannelError` or `Refused`."""
        stream, answer = dial(self._target, self.secret, hello, watch)
        self.agent = last_agents[self.host] = answer.listener
        last_domains[self.host], self.is_robbed = answer.domain, answer.is_robbed
        return close_in_children(stream)

    def ends(self, stream: ByteStream) -> tuple[str, str]:
        """This end's IP address and the agent's, on a stream that `open` gave."""
        return stream.ends()

    def query(self, hello: Hello, decoder: msgspec.msgpack.Decoder[_T], timeout_s: float) -> _T:
        """Opens a connection whose far end sends one message, and returns that."""
        self.look_up(deadline(LOOKUP_S, "finding its address"))
        watch = deadline(timeout_s, "its answer")
        with contextlib.closing(Channel(self.open(hello, watch))) as channel:
            return unpack(channel.next(watch)[3], decoder)


class LocalConnector(Connector):
    def __init__(self, agent: LocalAgent, secret: bytes, pipes: bool) -> None:
        super().__init__(agent.address, secret, "localhost")
        self._control, self._make_pair = agent.control, pipe_pair if pipes else socket_pair

    @naming_limits()
    def open(self, hello: Hello, watch: Watch) -> ByteStream:
        stream = self._control.dial(hello, self._make_pair, watch)
        try:
            await_admission(stream, watch)
        except BaseException:
            stream.close()
            raise
        return close_in_children(stream)

    def ends(self, stream: ByteStream) -> tuple[str, str]:
        ip = split_address(self.address)[0]
        return ip, ip


def local_secret() -> bytes:
    """The usual secret. With no home to keep one in, a new one that this process's children inherit."""
    try:
        return load_secret()
    except NoSecret:
        os.environ["OARLOCK_TOKEN"] = secrets.token_hex(32)
        return load_secret()


def agent_command(
    listener: socket.socket,
    slots: int,
    sharers: int,
    *,
    owner_fd: int = -1,
    http_fd: int = -1,
    domain: str = "",
    state_dir: str = "",
) -> tuple[list[str], dict[str, str]]:
    """The arguments and environment of an agent whose machine will run up to `sharers` workers.

    Zero, for that or for `slots`, is one for each core that the agent may use at the time.
    Its templates inherit the thread counts and the hash seed, which are read only at the start.
    """
    environment = dict(os.environ)
    if folder := tls.folder():
        environment["OARLOCK_TLS"] = folder
    added = thread_counts(os.environb, threads := share_of_cores(sharers) if sharers else 1)
    if added == thread_counts({}, threads):
        environment[SHARERS_VARIABLE] = str(sharers)
    added |= hash_seed(os.environb, load_secret())
    environment |= {name.decode(): value.decode() for name, value in added.items()}
    package = str(Path(__file__).parents[3])
    start = "import gc, sys; gc.disable(); sys.path.append(sys.argv.pop(1)); "
    start += "from oarlock._host.agent import main; gc.enable(); main()"
    numbers = map(str, (listener.fileno(), slots, owner_fd, http_fd))
    return [sys.executable, "-P", "-c", start, package, *numbers, domain, state_dir], environment


class LocalAgent:
    """An agent on loopback that dies with this process. It can be dialled at once, while it loads."""

    @naming_limits()
    def __init__(self, slots: int, sharers: int, *, own_session: bool = True, state_dir: str = "") -> None:
        """Linux schedules each terminal session as a group, and a yield hands a core over only within one.

        That shields an agent's workers from this program's threads. Simulated hosts wait for each other,
        so they must share this program's session.
        """
        tls.check_files()
        tls.follow()
        self._owner_pid = os.getpid()
        self._users: set[object] = set()
        self.control, theirs = FdSocket.pair()
        close_in_children(self.control)
        with contextlib.closing(theirs), contextlib.ExitStack() as on_error:
            on_error.callback(self.control.close)
            if tls.folder():
                self.control.try_send(Hello("tls", body=tls.good_pair()))
            with listen_on_loopback() as listener:
                self.address = join_address(*listener.getsockname()[:2])
                command, environment = agent_command(
                    listener, slots, sharers, owner_fd=theirs.fd, state_dir=state_dir
                )
                try:
                    self.process = subprocess.Popen(
                        command,
                        env=environment,
                        stdin=subprocess.DEVNULL,
                        pass_fds=(listener.fileno(), theirs.fd),
                        # Either way, Ctrl-C is for the controller alone.
                        start_new_session=own_session,
                        process_group=None if own_session else 0,
                    )
                except BlockingIOError:
                    raise ResourceExhausted(f"cannot start a local agent: out of {tasks()}") from None
            on_error.pop_all()

    def add_user(self, user: object) -> None:
        """One that comes as the last leaves finds the agent gone, as if it had died."""
        self._users.add(user)

    def drop_user(self, user: object, timeout_s: float) -> None:
        self._users.discard(user)
        if not self._users:
            self.stop(timeout_s)

    def wait_until_ready(self, timeout_s: float) -> None:
        """Until a session with default settings can start. Raises `ChannelError` or `ResourceExhausted`."""
        poller = select.poll()
        poller.register(self.control.fd, select.POLLIN)
        if not poller.poll(timeout_s * 1000):
            raise ChannelError(f"an agent did not start within {timeout_s:g} s")
        if (message := self.control.receive()) and message[0].route == "exhausted":
            raise ResourceExhausted(message[0].body.decode())

    def dismiss(self) -> None:
        """Says so first, or the agent would take this process for dead. A forked child only lets go."""
        if os.getpid() == self._owner_pid:
            with contextlib.suppress(ChannelError):
                self.control.try_send(Hello("quit"))
            with contextlib.suppress(OSError):
                self.control.sock.shutdown(socket.SHUT_RDWR)
        self.control.close()

    def stop(self, timeout_s: float = _EXIT_S) -> None:
        self.dismiss()
        if os.getpid() != self._owner_pid:
            return
        try:
            self.process.wait(min(timeout_s, _EXIT_S))
        except subprocess.TimeoutExpired:
            self.process.kill()
            self.process.wait()
