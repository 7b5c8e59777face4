"""The agent's templates: starts them, matches them to sessions, and retires those that are stale or spare.

A template serves a session only after it has confirmed that its imports are what that session would get
from a new interpreter. It stays for as long as any reservation claims it, because it guards their
generations. Nothing here blocks.

A session whose libraries no template can share gets one without them, and its workers import them.
"""

from __future__ import annotations

import contextlib
import errno
import fcntl
import marshal
import os
import resource
import signal
import sys
from collections import deque
from collections.abc import Callable, Hashable, Sequence
from dataclasses import dataclass, field
from pathlib import Path

import msgspec

from oarlock._host import template_boot
from oarlock._host.containment import signal_group
from oarlock._host.processes import describe_exit, fork, is_stopped
from oarlock._host.relay_start import START_ERRORS, RelayOrder, in_memory_file, read_memory_file
from oarlock._io.fd_passing import FdSocket
from oarlock._io.handshake import Hello
from oarlock._io.loop import Loop
from oarlock._os.cpu_limits import share_of_cores
from oarlock._os.limits import error_quoted_in
from oarlock._os.reserves import shortage
from oarlock._protocol.environment import (
    SHARERS_VARIABLE,
    Environment,
    Preparing,
    hash_seed,
    site_folders,
    thread_counts,
)
from oarlock._version import VERSION
from oarlock.errors import ChannelError, clip

MAX_IDLE_TEMPLATES = 4
_MAX_ATTEMPTS = 4
_REFUSED_STATUS = 3
_QUIT_S = 1.0
_CHECK_S = 1.0
"""A template that somebody waits for, and that two checks in a row find stopped, is replaced."""
_NO_SUCH_PROGRAM = (errno.ENOENT, errno.EACCES, errno.ENOEXEC, errno.ENOTDIR, errno.E2BIG, errno.ENAMETOOLONG)
# Read now, because an upgrade may replace the file while this agent runs.
_BOOT_SOURCE = Path(template_boot.__file__).read_text(encoding="utf-8")
_OWN_SITE = site_folders()
_BOOT_COMMAND = (
    "import marshal, os; exec(marshal.loads(os.pread(4, os.fstat(4).st_size, 0))['boot'])  # oarlock-template"
)


@dataclass(eq=False)
class Claim:
    """One reservation's use of a template. `answer` is called once, unless the claim is released first."""

    environment: Environment
    answer: Callable[[Preparing], object]
    template: _Template | None = None
    is_ready: bool = False
    attempts: int = 0
    exhausted: str = ""
    """The limit at which its last template was."""
    unshared: str = ""
    """Why its template must do without the libraries."""


@dataclass(eq=False)
class _Template:
    key: Hashable
    pid: int
    socket: FdSocket
    settings_fd: int
    claims: set[Claim] = field(default_factory=set)
    checking: deque[Claim] = field(default_factory=deque)
    """Those whose check it has yet to answer, in order."""
    is_loaded: bool = False
    is_quitting: bool = False
    was_stopped: bool = False

    @property
    def waiting(self) -> list[Claim]:
        return [claim for claim in self.claims if not claim.is_ready]


def _key_of(environment: Environment) -> Hashable:
    return (
        environment.python,
        frozenset(environment.variables.items()),
        environment.libraries,
        environment.libraries and environment.directory,  # PyTorch and transformers remember it.
        _other_site(environment),
    )


def _other_site(environment: Environment) -> tuple[bytes, ...]:
    """The controller's folders of installed packages, unless they are the agent's."""
    return () if environment.site_folders == _OWN_SITE else environment.site_folders


class TemplatePool:
    def __init__(self, loop: Loop, on_failure: Callable[[str], object]) -> None:
        """`on_failure` hears why, when this host cannot start a process."""
        self._loop, self._on_failure = loop, on_failure
        self._by_pid: dict[int, _Template] = {}
        self._current: dict[Hashable, _Template] = {}
        """Those that may serve new sessions, from the least recently used to the most."""
        self._is_new = True
        """The agent has only just started, so a fork of it is as good as a new interpreter, and sooner."""
        self._sharers = int(os.environ.pop(SHARERS_VARIABLE, 0))
        loop.every(_CHECK_S, self._replace_stopped)

    @property
    def is_empty(self) -> bool:
        return not self._by_pid

    def warm_up(self, secret: bytes, on_done: Callable[[], object]) -> None:
        """Starts the template that a session with default settings will want."""

        def answer(_: Preparing) -> None:
            self._loop.after(0, lambda: self.release(claim))
            on_done()

        claim = self.claim(Environment(variables=hash_seed(os.environb, secret)), answer)
        self._is_new = False

    def claim(self, environment: Environment, answer: Callable[[Preparing], object]) -> Claim:
        self._assign(claim := Claim(environment, answer))
        return claim

    def release(self, claim: Claim) -> None:
        if template := claim.template:
            claim.template = None
            template.claims.remove(claim)
            if not template.claims and not (template.is_loaded and self._is_current(template)):
                self._retire(template)
        idle = [each for each in self._current.values() if not each.claims]
        for template in idle[:-MAX_IDLE_TEMPLATES]:
            self._retire(template)

    def launch(self, claim: Claim, order: RelayOrder, fds: Sequence[int], link_key: bytes) -> None:
        """Asks for a relay. Raises `OSError`, or `ChannelError` if the template has gone."""
        if not claim.template:
            raise ChannelError("its template has died")
        self._send(claim.template, "launch", order, fds, link_key)

    def distrust(self, claim: Claim) -> None:
        """Its template serves no new session, since it keeps the limits that it was started with."""
        if claim.template:
            self._retire(claim.template)

    @staticmethod
    def check_file_size() -> None:
        """Raises `OSError` if a template's settings could not be written."""
        with in_memory_file(_BOOT_SOURCE.encode()):
            pass

    def close(self) -> None:
        """Each template exits once its last claim is released."""
        for template in list(self._by_pid.values()):
            for claim in template.waiting:
                self.release(claim)
            self._retire(template)

    def _is_current(self, template: _Template) -> bool:
        return self._current.get(template.key) is template

    def _assign(self, claim: Claim) -> None:
        self.release(claim)
        claim.attempts += 1
        if claim.attempts > 2 and claim.exhausted:
            return self._fail(claim, exhausted=claim.exhausted)
        if claim.attempts > _MAX_ATTEMPTS:
            return self._fail(claim, failure="its files keep changing, or its templates keep stopping")
        threads = thread_counts(claim.environment.variables, self._sharers and share_of_cores(self._sharers))
        key = _key_of(claim.environment), *threads.values()
        try:
            template = self._current.pop(key, None) or self._spawn(key, claim, threads)
        except ValueError:
            return self._fail(claim, refusal="its path or a variable is one that no process can have")
        except START_ERRORS as error:
            if isinstance(error, OSError) and error.errno in _NO_SUCH_PROGRAM:
                return self._fail(claim, refusal=f"it cannot be run: {error.strerror}")
            if exhausted := shortage(error, "the agent"):
                return self._fail(claim, exhausted=exhausted)
            self._on_failure(str(error))
            return self._fail(claim, failure=f"cannot start a template: {error}")
        self._current[key] = template
        claim.template = template
        template.claims.add(claim)
        if template.is_loaded:
            self._check(template, claim)

    def _fail(self, claim: Claim, *, refusal: str = "", failure: str = "", exhausted: str = "") -> None:
        self.release(claim)
        if exhausted:
            self._on_failure(exhausted)
        python = os.fsdecode(claim.environment.python) or sys.executable
        claim.answer(Preparing(False, refusal and clip(f"{python}: {refusal}"), failure, exhausted))

    def _do_without_libraries(self, claim: Claim, reason: str) -> None:
        claim.environment = msgspec.structs.replace(claim.environment, preload=())
        claim.unshared, claim.attempts = clip(reason), 0
        self._assign(claim)

    def _spawn(self, key: Hashable, claim: Claim, threads: dict[bytes, bytes]) -> _Template:
        environment = claim.environment
        python = environment.python or os.fsencode(sys.executable)
        variables = {**os.environb, **environment.variables, **threads}
        with contextlib.ExitStack() as theirs, contextlib.ExitStack() as ours:
            near, far = FdSocket.pair()
            theirs.callback(far.close)
            ours.callback(near.close)
            # The template finds them as 3 and 4, so they must not be there already.
            settings = theirs.enter_context(in_memory_file(_settings(claim)))
            ours.callback(os.close, settings_fd := fcntl.fcntl(settings, fcntl.F_DUPFD_CLOEXEC, 5))
            theirs.callback(os.close, socket_fd := fcntl.fcntl(far.fd, fcntl.F_DUPFD_CLOEXEC, 5))
            moves = {socket_fd: 3, settings_fd: template_boot.SETTINGS_FD}
            if self._is_new and variables == os.environb:
                pid = fork("oarlock-templ", moves, lambda: _boot_here(moves))
            else:
                actions = [(os.POSIX_SPAWN_DUP2, *move) for move in moves.items()]
                arguments = [python, b"-c", _BOOT_COMMAND.encode()]
                pid = os.posix_spawnp(python, arguments, variables, file_actions=actions, setpgroup=0)
            ours.pop_all()
        template = self._by_pid[pid] = _Template(key, pid, near, settings_fd)
        self._loop.on_readable(near.fd, lambda: self._hear(template))
        return template

    @staticmethod
    def _send(
        template: _Template, request: str, body: object, fds: Sequence[int] = (), key: bytes = b""
    ) -> None:
        with in_memory_file(msgspec.msgpack.encode(body)) as fd:
            if not template.socket.try_send(Hello(request, key=key), [fd, *fds]):
                raise ChannelError("its template does not answer")

    def _check(self, template: _Template, claim: Claim) -> None:
        try:
            self._send(template, "check", claim.environment)
            template.checking.append(claim)
        except (ChannelError, *START_ERRORS):
            self._replace(template)

    def _hear(self, template: _Template) -> None:
        try:
            message = template.socket.receive()
        except ChannelError:
            return self._loop.on_readable(template.socket.fd, None)
        if not message:
            return
        if message[0].route == "ready":
            template.is_loaded = True
            for claim in template.waiting:
                if claim.template is template:
                    self._check(template, claim)
        elif (claim := template.checking.popleft()).template is template:
            if message[0].route == "fresh":
                claim.is_ready = True
                claim.answer(Preparing(ready=True, unshared=claim.unshared))
            elif message[0].route == "unshared":
                self._do_without_libraries(claim, message[0].body.decode())
            else:
                claim.exhausted = message[0].body.decode()
                self._retire(template)
                self._assign(claim)

    def _replace(self, template: _Template) -> None:
        self._retire(template)
        for claim in template.waiting:
            self._assign(claim)

    def _replace_stopped(self) -> None:
        for template in list(self._by_pid.values()):
            stopped = bool(template.waiting) and is_stopped(template.pid)
            if stopped and template.was_stopped:
                self._replace(template)
            template.was_stopped = stopped

    def _retire(self, template: _Template) -> None:
        if self._is_current(template):
            del self._current[template.key]
        if template.claims or template.is_quitting or template.pid not in self._by_pid:
            return
        template.is_quitting = True
        with contextlib.suppress(ChannelError):
            template.socket.try_send(Hello("quit"))
        self._loop.after(_QUIT_S * template.is_loaded, lambda: self._kill(template))

    def _kill(self, template: _Template) -> None:
        if self._by_pid.get(template.pid) is template:
            os.kill(template.pid, signal.SIGKILL)

    def reaped(self, pid: int, code: int) -> None:
        if not (template := self._by_pid.pop(pid, None)):
            return
        signal_group(pid, signal.SIGKILL)
        reason = read_memory_file(template.settings_fd).decode(errors="replace")
        os.close(template.settings_fd)
        self._loop.on_readable(template.socket.fd, None)
        template.socket.close()
        self._retire(template)
        if code != _REFUSED_STATUS or _BOOT_SOURCE in reason:
            reason = ""
        for claim in list(template.claims):
            if claim.is_ready:
                self.release(claim)
            elif template.is_loaded or code == -signal.SIGKILL:
                self._assign(claim)
            elif claim.environment.libraries:
                self._do_without_libraries(claim, reason or f"a template {describe_exit(code)} while loading")
            elif exhausted := _limit_behind(reason, code):
                self._fail(claim, exhausted=exhausted)
            elif reason:
                self._fail(claim, refusal=reason)
            else:
                self._fail(claim, refusal=f"it {describe_exit(code)} while loading: see the agent's output")


def _limit_behind(reason: str, code: int) -> str:
    """Why a template failed to load, if that was a limit. It has this agent's."""
    if error := error_quoted_in(reason):
        return shortage(error, "a template")
    # Native libraries exit, crash or raise SIGINT when they get no memory or thread.
    if not reason and resource.getrlimit(resource.RLIMIT_AS)[0] != resource.RLIM_INFINITY:
        return shortage(MemoryError(), f"a template {describe_exit(code)} while loading, and probably")
    if "KeyboardInterrupt" in reason:
        return shortage(BlockingIOError(), "a template was interrupted while loading, and probably")
    return ""


def _boot_here(moves: dict[int, int]) -> None:
    os.setpgid(0, 0)
    for old, new in moves.items():
        os.dup2(old, new)
        os.close(old)
    template_boot.boot()


def _settings(claim: Claim) -> bytes:
    """What `template_boot` reads. Version 4 of `marshal` is one that every Python 3 since 3.4 knows."""
    environment, directory = claim.environment, b""
    with contextlib.suppress(OSError):
        directory = os.getcwdb()
    settings = {
        "boot": _BOOT_SOURCE,
        "python_version": tuple(sys.version_info[:2]),
        "oarlock_version": VERSION,
        "agent_pid": os.getpid(),
        "agent_directory": directory,
        "directory": environment.directory,
        "path_before": environment.path_before,
        "path_after": environment.path_after,
        "package_root": "" if environment.python else str(Path(__file__).parents[2]),
        "other_site": _other_site(environment),
        "boot_command": _BOOT_COMMAND,
        "libraries": environment.libraries,
        "is_first_attempt": claim.attempts <= 2,
    }
    return marshal.dumps(settings, 4)
