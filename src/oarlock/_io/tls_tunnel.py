"""The process in which TLS ends. It is forked, or else run by path with the standard library alone.

Its owner sends it, on standard input, a TCP connection and one end of a socket pair. On that pair it first
writes "+" and 32 bytes that identify the TLS session, and then the plain bytes. Or else it writes "-" and
what is wrong with a certificate, or "?" and any other failure.

- One thread gives each ready connection a piece a turn, so a bulk transfer starves no heartbeat.
- Each direction holds one piece at most, and reads no more until that has been taken.
- A hangup on either side closes the other, once what came before it has been passed on.
- The process exits within 2 s of its owner, and when it has nothing to carry unless it is to `stay`.
- Near a limit on descriptors or address space it takes no more connections, so its owner starts another.
  Nearer still, it moves smaller pieces.
"""

from __future__ import annotations

import _thread
import contextlib
import functools
import hashlib
import mmap
import os
import resource
import select
import socket
import ssl
import sys
import time
from collections.abc import Callable, Generator
from typing import cast

_FILES = "ca.crt", "tls.crt", "tls.key"
_PIECE_BYTES, _SMALL_PIECE_BYTES, _RECORD_BYTES = 1 << 18, 1 << 12, 1 << 15
_PASSED_BYTES, _MFD_CLOEXEC = 1 << 15, 1
_TICK_S, _IDLE_S, _LAST_WORDS_S = 0.25, 1.0, 1.5
_STALLED_S, _READ_AGAIN_S = 0.5, 30.0
_THREAD_ROOM_BYTES = 512 << 20
_LINGER_S = 5.0
"""How long the far end may take nothing of what was written before a close."""
_EAGER_S = 0.0002
"""After moving bytes, the tunnel yields for this long before it sleeps, since an answer is likely."""
_CROWDED_S, _BACK_OFF_S = 0.0015, 0.02
"""A yield this long went to a process that does not yield back. For a while, the tunnel then just sleeps."""
_SPARE_DESCRIPTORS, _SPARE_BYTES = 32, 16 << 20
"""For requests that were sent before it stopped taking them."""
_RESERVED_RECORDS = 16
_HANDSHAKES = 4
"""In a turn, the oldest first. Each takes far longer than a piece, and heartbeats wait for them."""
_CERTIFICATE_ALERTS = "certificate", "unknown ca", "decrypt error"
"""The last is for a bad signature. Damaged bytes give other alerts."""
_ENDED = select.POLLHUP | select.POLLERR
_Events = tuple[int, int]
good_files: dict[str, bytes] = {}
"""By folder, the last certificate and key that matched, a zero byte, and the last authority that loaded.
A renewal writes them one after another."""
faults: dict[str, str] = {}
"""By folder, why its files could not be used when they were last read."""
_readings: dict[tuple[int, str], _Reading] = {}
"""By process and folder, one whose result nobody has had."""
_heap_reserve: list[bytes] = []
"""Freed near a limit on address space, for what even a small piece needs."""


def load_context(folder: str, listening: bool) -> ssl.SSLContext:
    """Reads the files again if they have changed. Raises `ValueError`, naming the one at fault.

    The last good pair stands in for one that cannot be used, and so does the last good authority. Both do
    while reads stall.
    """
    good = good_files.get(folder)
    if (files := _read_in_time(folder) if good else _read_all(folder)) is None:
        if context := _fall_back(folder, listening, b""):
            return context
        files = _read_all(folder)
    try:
        context, is_current = _from_files(folder, listening, files)
    except ValueError as error:
        faults[folder] = str(error)
        if good and (context := _fall_back(folder, listening, files[0])):
            return context
        raise
    faults.pop(folder, None)
    if is_current:
        _remember(folder, files[0], b"\n".join(files[1:]))
    return context


def refresh(folder: str) -> None:
    """Without this, a renewal could fall back on files that an earlier one has replaced."""
    with contextlib.suppress(ValueError, OSError, MemoryError, ImportError):
        load_context(folder, listening=False)


def _remember(folder: str, authority: bytes, pair: bytes) -> None:
    good_files[folder] = pair + b"\0" + authority


def to_pass_on(folder: str) -> bytes:
    """As much of `good_files` as fits in a message: all, only the pair, or nothing."""
    files = good_files.get(folder, b"")
    return next(each for each in (files, files.partition(b"\0")[0], b"") if len(each) <= _PASSED_BYTES)


def _fall_back(folder: str, listening: bool, present_authority: bytes) -> ssl.SSLContext | None:
    pair, _, last_authority = good_files[folder].partition(b"\0")
    for authority in filter(None, (present_authority, last_authority)):
        with contextlib.suppress(OSError, ValueError):
            context = _from_memory(listening, authority, pair)
            _remember(folder, authority, pair)
            return context
    return None


def _read_all(folder: str) -> tuple[bytes, ...]:
    """A file that cannot be read counts as empty."""
    files = [b""] * len(_FILES)
    for index, name in enumerate(_FILES):
        with contextlib.suppress(OSError):
            status = os.stat(path := os.path.join(folder, name))
            files[index] = _read(path, status.st_ctime_ns, status.st_size)
    return tuple(files)


@functools.lru_cache(12)
def _read(path: str, *version: int) -> bytes:
    with open(path, "rb", buffering=0) as file:
        return file.readall()


class _Reading:
    """Reads a folder on a thread that touches nothing else, and is left behind if it stalls."""

    def __init__(self, folder: str) -> None:
        self.files: tuple[bytes, ...] | None = None
        self.began_at, self.unfinished = time.monotonic(), _thread.allocate_lock()
        self.unfinished.acquire()
        _thread.start_new_thread(self._run, (folder,))

    def _run(self, folder: str) -> None:
        with contextlib.suppress(MemoryError):
            self.files = _read_all(folder)
        self.unfinished.release()


def _read_in_time(folder: str) -> tuple[bytes, ...] | None:
    """None while reads stall, since callers carry heartbeats. With no room for a thread, it blocks."""
    reading = _readings.get(key := (os.getpid(), folder))
    if not reading or time.monotonic() - reading.began_at > _READ_AGAIN_S:
        if not _has_room_for_a_thread():
            return _read_all(folder)
        try:
            reading = _readings[key] = _Reading(folder)
        except (RuntimeError, MemoryError):
            return _read_all(folder)
    if reading.unfinished.acquire(timeout=max(reading.began_at + _STALLED_S - time.monotonic(), 0)):
        reading.unfinished.release()
    if reading.files:
        _readings.pop(key, None)
    return reading.files


@functools.lru_cache(4)
def _from_files(folder: str, listening: bool, files: tuple[bytes, ...]) -> tuple[ssl.SSLContext, bool]:
    """Also says whether `files` is what it loaded."""
    paths = [os.path.join(folder, name) for name in _FILES]
    try:
        for path in paths:
            os.stat(path)
    except OSError as error:
        raise ValueError(
            f"OARLOCK_TLS must name a folder with {', '.join(_FILES)}: {error.filename}: {error.strerror}"
        ) from None
    return _context(listening, *paths), all(files) and _read_all(folder) == files


@functools.lru_cache(4)
def _from_memory(listening: bool, authority: bytes, pair: bytes) -> ssl.SSLContext:
    with _in_memory(authority) as first, _in_memory(pair) as second:
        return _context(listening, first, second, second)


@contextlib.contextmanager
def _in_memory(data: bytes) -> Generator[str]:
    """`ssl` reads a key only from a path."""
    import ctypes  # Some builds of Python lack `os.memfd_create`.

    with open(ctypes.CDLL(None).memfd_create(b"oarlock-tls", _MFD_CLOEXEC), "wb") as file:
        file.write(data)
        file.flush()
        yield f"/proc/self/fd/{file.fileno()}"


def _context(listening: bool, authority: str, certificate: str, key: str) -> ssl.SSLContext:
    context = ssl.SSLContext(ssl.PROTOCOL_TLS_SERVER if listening else ssl.PROTOCOL_TLS_CLIENT)
    context.minimum_version = ssl.TLSVersion.TLSv1_3
    # Hosts dial each other by whichever IP address works, so the authority's signature is the identity.
    context.check_hostname = False
    context.verify_mode = ssl.CERT_REQUIRED
    # The fleet's authority may be an intermediate. Trusting its root would admit all that the root signs.
    context.verify_flags |= ssl.VERIFY_X509_PARTIAL_CHAIN
    if listening:
        context.num_tickets = 0
    reading = f"{authority} as a PEM certificate"
    try:
        context.load_verify_locations(authority)
        reading = f"{certificate} and {key} as a PEM certificate and its key, with no passphrase"
        context.load_cert_chain(certificate, key, password="")
    except OSError as error:
        raise ValueError(f"OARLOCK_TLS: cannot read {reading}: {error.strerror}") from None
    return context


class _Flow:
    """One direction. `convert` takes a buffer and the count of bytes in it, and may reuse the buffer."""

    def __init__(
        self, source: socket.socket, sink: socket.socket, convert: Callable[[memoryview, int], memoryview]
    ) -> None:
        self._source, self._sink, self._convert = source, sink, convert
        # Mapped, so that a quiet connection uses a page of it. The excess is for a record that spans reads.
        self.buffer = memoryview(mmap.mmap(-1, _PIECE_BYTES + _RECORD_BYTES, mmap.MAP_PRIVATE))
        self.pending = memoryview(b"")
        self.wanted = True

    def waits(self) -> _Events:
        """What it waits for on its source and on its sink."""
        return (0, 0) if not self.wanted else (0, select.POLLOUT) if self.pending else (select.POLLIN, 0)

    def advance(self) -> None:
        """Raises `EOFError` or `OSError` when the source has ended."""
        if not self.pending:
            try:
                count = self._source.recv_into(self.buffer, _piece_bytes())
            except BlockingIOError:
                return
            if not count:
                raise EOFError
            self.pending = self._convert(self.buffer, count)
        try:
            self.pending = self.pending[self._sink.send(self.pending) :]
        except BlockingIOError:
            pass
        except OSError:
            # The other direction may still hold last words. Meanwhile the owner's writes must fail.
            self.wanted = False
            with contextlib.suppress(OSError):
                self._source.shutdown(socket.SHUT_RD)


class _Cipher:
    """Apart from `_Connection`, so that no cycle keeps a closed connection's buffers."""

    def __init__(self, context: ssl.SSLContext) -> None:
        self.incoming, self.outgoing = ssl.MemoryBIO(), ssl.MemoryBIO()
        self.tls = context.wrap_bio(self.incoming, self.outgoing, context.protocol == ssl.PROTOCOL_TLS_SERVER)

    def encrypt(self, buffer: memoryview, count: int) -> memoryview:
        at = 0
        while at < count:
            at += self.tls.write(buffer[at:count])
        return memoryview(self.outgoing.read())

    def decrypt(self, buffer: memoryview, count: int) -> memoryview:
        self.incoming.write(buffer[:count])
        at, read = 0, cast("Callable[[int, memoryview], int]", self.tls.read)
        try:
            while size := read(_RECORD_BYTES, buffer[at:]):
                at += size
        except ssl.SSLWantReadError:
            return buffer[:at]
        raise EOFError


class _Connection:
    def __init__(self, network: socket.socket, plain: socket.socket, context: ssl.SSLContext) -> None:
        self._network = network
        self._cipher = _Cipher(context)
        self._inward = _Flow(network, plain, self._cipher.decrypt)
        self._outward = _Flow(plain, network, self._cipher.encrypt)

    def _receive(self) -> Generator[_Events, _Events, int]:
        """The owner bounds this wait, by hanging up."""
        _, owner_left = yield select.POLLIN, _ENDED
        if owner_left or not (count := self._network.recv_into(self._inward.buffer, _PIECE_BYTES)):
            raise EOFError
        return count

    def shake_hands(self) -> Generator[_Events, _Events, None]:
        while True:
            try:
                self._cipher.tls.do_handshake()
                break
            except ssl.SSLWantReadError:
                pass
            finally:
                # A new connection has room for this. After a failure, it is the alert.
                self._network.sendall(self._cipher.outgoing.read())
            self._cipher.incoming.write(self._inward.buffer[: (yield from self._receive())])
        first = self._cipher.decrypt(self._inward.buffer, 0)
        # A dialler learns that its certificate was accepted only when the listener first speaks.
        while not (first or self._cipher.tls.server_side):
            first = self._cipher.decrypt(self._inward.buffer, (yield from self._receive()))
        session = self._cipher.tls.get_channel_binding()
        assert session
        self._inward.pending = memoryview(b"+" + hashlib.sha256(session).digest() + first)

    def carry(self) -> Generator[_Events, _Events, None]:
        inward, outward = self._inward, self._outward
        while inward.wanted or outward.wanted:
            (in_read, in_write), (out_read, out_write) = inward.waits(), outward.waits()
            network, plain = yield in_read | out_write, out_read | in_write
            if inward.wanted and (network if in_read else plain) & (in_read | in_write | _ENDED):
                inward.advance()
            if outward.wanted and (plain if out_read else network) & (out_read | out_write | _ENDED):
                outward.advance()


def _verdict(error: OSError | ValueError) -> str:
    if isinstance(error, ssl.SSLCertVerificationError):
        return f"-this end does not accept its TLS certificate: {error.verify_message}"
    if isinstance(error, ssl.SSLError):
        reason = str(error.reason).lower().replace("_", " ")
        if "alert" in reason and any(words in reason for words in _CERTIFICATE_ALERTS):
            return f"-it does not accept this end's TLS certificate: {reason.partition('alert ')[2]}"
        return f"?TLS failed, as when a handshake is damaged on its way: {reason}"
    return f"-{error}"


def _serve(
    request: bytes, network: socket.socket, plain: socket.socket, on_open: Callable[[], None]
) -> Generator[_Events, _Events, None]:
    """Yields the events to wait for on `network` and `plain`, and is sent those that came."""
    network.setblocking(False)
    plain.setblocking(False)
    folder, _, owners_files = request[1:].partition(b"\0")
    if owners_files:
        good_files.setdefault(os.fsdecode(folder), owners_files)
    with contextlib.suppress(EOFError, OSError):
        try:
            connection = _Connection(network, plain, load_context(os.fsdecode(folder), request[0] == 1))
            yield from connection.shake_hands()
        except (ssl.SSLError, ValueError) as error:
            plain.send(_verdict(error).encode(errors="replace"))
        else:
            on_open()
            yield from connection.carry()


class _Task:
    def __init__(self, request: bytes, network_fd: int, plain_fd: int) -> None:
        self.fds = network_fd, plain_fd
        self.socks = [socket.socket(fileno=fd) for fd in self.fds]
        self.steps = _serve(request, self.socks[0], self.socks[1], self._open)
        self.waits, self.moved_at = (0, 0), 0.0
        self.began_at, self.is_open = time.monotonic(), False

    def _open(self) -> None:
        self.is_open = True

    @property
    def abandoned(self) -> bool:
        poller = select.poll()
        poller.register(self.fds[1], 0)
        return time.monotonic() - self.moved_at > _LINGER_S and bool(poller.poll(0))


def _can_map(size_bytes: int) -> bool:
    try:
        mmap.mmap(-1, size_bytes, mmap.MAP_PRIVATE).close()
    except OSError:
        return False
    return True


def _is_address_space_limited() -> bool:
    return resource.getrlimit(resource.RLIMIT_AS)[0] != resource.RLIM_INFINITY


def _has_room_for_a_thread() -> bool:
    """Its stack and its own heap take address space, and near the limit it can die before it has run."""
    if not _is_address_space_limited():
        return True
    try:
        with open("/proc/self/statm", "rb", buffering=0) as sizes:
            used_bytes = int(sizes.read(64).split()[0]) * mmap.PAGESIZE
    except (OSError, MemoryError):
        return False
    return used_bytes + _THREAD_ROOM_BYTES < resource.getrlimit(resource.RLIMIT_AS)[0]


def _piece_bytes() -> int:
    """OpenSSL's buffers grow with the pieces, and a connection cannot go on if they fail to."""
    if not _is_address_space_limited() or _can_map(_SPARE_BYTES // 2):
        return _PIECE_BYTES
    del _heap_reserve[:-1]  # The last keeps the others from going back to the system.
    return _SMALL_PIECE_BYTES


class _Tunnel:
    def __init__(self, control: socket.socket) -> None:
        self._control, self._epoll = control, select.epoll()
        self._tasks: dict[int, _Task] = {}
        self._open = True
        control.setblocking(False)
        self._epoll.register(control, select.POLLIN)

    def run(self, owner: int, stay: bool) -> None:
        busy_at = ticked_at = back_off_until = owned_at = now = time.monotonic()
        while (self._open or self._tasks) and now - owned_at < _LAST_WORDS_S:
            eager = back_off_until <= now < busy_at + _EAGER_S
            if ready := dict(self._epoll.poll(0 if eager else _TICK_S)):
                self._turn(ready)
            elif eager:
                os.sched_yield()
                if time.monotonic() - now > _CROWDED_S:
                    back_off_until = time.monotonic() + _BACK_OFF_S
            now = time.monotonic()
            if ready:
                busy_at = now
            if os.getppid() == owner:
                owned_at = now
            if now - ticked_at > _TICK_S:
                ticked_at = now
                for folder in list(good_files):
                    refresh(folder)
                for task in {task for task in self._tasks.values() if task.waits[0] & select.POLLOUT}:
                    if task.abandoned:
                        self._end(task)
                if not (stay or self._tasks) and now - busy_at > _IDLE_S:
                    # Requests already sent are still read. The owner starts another tunnel for later ones.
                    self._control.shutdown(socket.SHUT_RD)

    def _turn(self, ready: dict[int, int]) -> None:
        asked = ready.pop(self._control.fileno(), 0)
        tasks = sorted({self._tasks[fd] for fd in ready}, key=lambda task: task.began_at)
        opening = [task for task in tasks if not task.is_open]
        for task in [task for task in tasks if task.is_open] + opening[:_HANDSHAKES]:
            self._step(task, (ready.get(task.fds[0], 0), ready.get(task.fds[1], 0)))
        for _ in range(_HANDSHAKES if asked else 0):
            if not self._open or not self._take_request():
                break

    def _take_request(self) -> bool:
        """Returns whether there was one."""
        hard = resource.getrlimit(resource.RLIMIT_NOFILE)[1]
        resource.setrlimit(resource.RLIMIT_NOFILE, (hard, hard))
        if len(self._tasks) + _SPARE_DESCRIPTORS > hard or not _can_map(_SPARE_BYTES):
            self._control.shutdown(socket.SHUT_RD)
        try:
            request, fds, _, _ = socket.recv_fds(self._control, 2 * _PASSED_BYTES, 2)
        except BlockingIOError:
            return False
        if len(fds) == 2:
            task = _Task(request, *fds)
            self._tasks |= dict.fromkeys(fds, task)
            self._step(task, None)
        elif fds:
            os.close(fds[0])  # There was no descriptor for the other, and the owner sees a hangup.
        elif not request:
            self._open = False
            self._epoll.unregister(self._control)
        return True

    def _step(self, task: _Task, came: _Events | None) -> None:
        try:
            waits = task.steps.send(came) if came else next(task.steps)
        except StopIteration:
            return self._end(task)
        task.moved_at = time.monotonic()
        if waits != task.waits:
            self._wait(task, waits)

    def _wait(self, task: _Task, waits: _Events) -> None:
        # A socket that nothing waits on is taken out, or its hangup would be reported without end.
        for fd, before, after in zip(task.fds, task.waits, waits, strict=True):
            if after and not before:
                self._epoll.register(fd, after)
            elif before and not after:
                self._epoll.unregister(fd)
            elif after != before:
                self._epoll.modify(fd, after)
        task.waits = waits

    def _end(self, task: _Task) -> None:
        self._wait(task, (0, 0))
        task.steps.close()
        for sock in task.socks:
            del self._tasks[sock.fileno()]
            sock.close()


def main(owner: int, stay: bool = False) -> None:
    os.closerange(3, max(map(int, os.listdir("/proc/self/fd"))) + 1)
    with open("/proc/self/comm", "w") as name:
        name.write("oarlock-tunnel")
    _heap_reserve.extend(bytes(_RECORD_BYTES) for _ in range(_RESERVED_RECORDS))
    with socket.socket(fileno=0) as control:
        _Tunnel(control).run(owner, stay)
        os._exit(0)  # The kernel closes whatever is still being carried.


if __name__ == "__main__":
    main(int(sys.argv[1]))
