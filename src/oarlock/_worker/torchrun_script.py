"""Runs a script that was written for `torchrun` as one command, for `oarlock run`.

The interpreter ends with the script. If that has failed, the worker exits with its status, which ends the
generation as any death does. Otherwise the process shows its command as done, and stays until the others are
done too, so that its links do not break. The relay sends scripts their signals (_host/script_signals.py).

As under Python, threads are joined, `atexit` runs, objects are finalized, daemon threads stop and file locks
are released. `threading.enumerate`, `active_count` and `sys._current_frames` leave out the runtime's threads.
An `isend` that nobody has waited for goes on until its peer's script has ended too. A daemon thread whose
collective needs a finished rank keeps waiting, while the rest of its script goes on.

As under torchrun, output is unbuffered and a restart keeps `TORCHELASTIC_RUN_ID`. A script's first sum can
take a few seconds, while its heap moves to huge pages.
"""

from __future__ import annotations

import builtins
import contextlib
import functools
import io
import os
import pkgutil
import posix
import signal
import socket
import sys
import traceback
import types
from dataclasses import dataclass
from importlib.machinery import SourceFileLoader, SourcelessFileLoader
from typing import Any, NoReturn

from oarlock import _native
from oarlock._collectives.context import current
from oarlock._collectives.held_signals import before_raising_the_ending
from oarlock._compat.program import join_threads, run_as_main, run_exit_functions
from oarlock._compat.signals import have_copies_show_handlers
from oarlock._compat.threads import hide_checked_threads
from oarlock._health.status_table import (
    ENDED,
    HAS_SENT,
    IDLE,
    MOVED_NS,
    RUNS_ALONE,
    SCRIPTS_INPUT,
    STOP_REQUESTED,
    ScriptStage,
)
from oarlock._health.stream_health import StreamHealth
from oarlock._io.handshake import split_address
from oarlock._os.threads import start_thread
from oarlock._torch import registration
from oarlock._torch.group_streams import GroupStreams
from oarlock._worker.open_files import flush_files
from oarlock._worker.relay_stand_in import RelayStandIn
from oarlock._worker.script_input import take_input
from oarlock._worker.script_watch import watch_script
from oarlock._worker.shutdown import exit_normally
from oarlock.errors import SessionEnded


@dataclass(frozen=True)
class Script:
    name: str
    """A path or, if `is_module`, a module's name."""
    arguments: list[str]
    is_module: bool
    keep_gloo: bool
    follow_timeouts: bool
    """Whether a process group's `timeout` may lengthen the stall limit."""
    max_restarts: int
    run_id: str
    """The same in every attempt, since scripts name their checkpoints after it."""
    offered_input: str | None


def run_script(script: Script, restart_count: int) -> NoReturn:
    health = current().health
    _native.prepare_to_stay()
    os.environ.update(_torchrun_variables(script, restart_count))
    health.run_alone()
    sys.stdout, sys.stderr = _unbuffered(sys.stdout), _unbuffered(sys.stderr)
    vars(sys).update(__stdout__=sys.stdout, __stderr__=sys.stderr)  # Or wrapping one anew would close it.
    if script.offered_input is not None:
        take_input(script.offered_input)
        health.table.head[SCRIPTS_INPUT] = os.fstat(0).st_ino % 2**63
    start_thread("oarlock-script", watch_script, health, stand_in := RelayStandIn(health))
    hide_checked_threads()
    have_copies_show_handlers()
    before_raising_the_ending.append(stand_in.await_sigterm)
    streams = registration.separate_groups(script.follow_timeouts)
    registration.ignore_master_address()
    if not script.keep_gloo:
        registration.replace_gloo(on_first_use=_announce)
    # What gloo raises, and so what a script catches in order to save its work.
    SessionEnded.__bases__ += (RuntimeError,)
    os._exit = functools.partial(_exit, health, streams)
    # Unless a preloaded module has installed its own.
    if signal.getsignal(signal.SIGINT) == signal.SIG_DFL:
        signal.signal(signal.SIGINT, signal.default_int_handler)
    if str(getattr(signal.getsignal(signal.SIGHUP), "__module__", "")).startswith("oarlock."):
        signal.signal(signal.SIGHUP, signal.SIG_DFL)
    status = _run(script, health, stand_in)
    # Within the command, so that threads and exit handlers can use collectives.
    try:
        join_threads()
    except BaseException:
        traceback.print_exc()
    _enter(ScriptStage.IN_EXIT_HANDLERS, health)
    run_exit_functions()
    flush_files()
    if _must_stay(status, health):
        with contextlib.suppress(SessionEnded):
            streams.finish()
        _stay_after_exit(health, at_once=False)
    _enter(ScriptStage.FINALIZING, health)
    exit_normally(status)


def _must_stay(status: int, health: StreamHealth) -> bool:
    """After a request to stop, a status is no failure, and a peer may have yet to save what this one sent."""
    has_handed_over = health.table.head[STOP_REQUESTED] and health.words[HAS_SENT]
    return health.is_original and bool(has_handed_over or not status)


class _WholeWriter(io.FileIO):
    """A text file drops what a raw one leaves unwritten, and a buffered one refuses a signal's handler."""

    def write(self, data: Any) -> int:
        rest = whole = memoryview(data).tobytes()
        while rest:
            rest = rest[os.write(self.fileno(), rest) :]
        return len(whole)


def _unbuffered(file: Any) -> Any:
    """As under torchrun, so that a script which a signal kills has lost none of its output."""
    if type(file) is not io.TextIOWrapper:  # A preloaded module has replaced it.
        return file
    writer = _WholeWriter(file.fileno(), "w", closefd=False)
    text: Any = io.TextIOWrapper(writer, file.encoding, file.errors, write_through=True)
    text.mode = "w"
    return text


def _enter(stage: ScriptStage, health: StreamHealth) -> None:
    if health.is_original:
        health.words[RUNS_ALONE] = stage


def _torchrun_variables(script: Script, restart_count: int) -> dict[str, str]:
    """Those that every worker has, such as `RANK`, are set already."""
    context = current()
    spec, rank = context.health.spec, context.health.rank
    address = split_address(spec.nodes[0].address)[0]
    variables = {
        "MASTER_ADDR": address,
        "MASTER_PORT": context.world.broadcast_object(None if rank else _free_port(address)),
        "GROUP_RANK": spec.nodes.index(spec.node_of(rank)),
        "GROUP_WORLD_SIZE": len(spec.nodes),
        "ROLE_NAME": "default",
        "ROLE_RANK": rank,
        "ROLE_WORLD_SIZE": spec.size,
        "TORCHELASTIC_RUN_ID": script.run_id,
        "TORCHELASTIC_RESTART_COUNT": restart_count,
        "TORCHELASTIC_MAX_RESTARTS": script.max_restarts,
        "TORCHELASTIC_USE_AGENT_STORE": False,
        "TORCH_NCCL_ASYNC_ERROR_HANDLING": os.environ.get("TORCH_NCCL_ASYNC_ERROR_HANDLING", 1),
    }
    return {name: str(value) for name, value in variables.items()}


def _free_port(address: str) -> int:
    """For scripts that start a server of their own. The process groups do not use it."""
    with socket.socket(socket.AF_INET6 if ":" in address else socket.AF_INET) as probe:
        probe.bind(("", 0))
        return int(probe.getsockname()[1])


def _announce() -> None:
    if current().health.rank == 0:
        print("oarlock: CPU process groups use Oarlock in place of gloo (--gloo keeps gloo)", file=sys.stderr)


def _flush_output() -> None:
    """The script may have wrapped it."""
    for file in (sys.stdout, sys.stderr):
        with contextlib.suppress(Exception):
            file.flush()


def _exit(health: StreamHealth, streams: GroupStreams, status: int) -> NoReturn:
    """Scripts call `os._exit(0)` to skip a teardown that hangs. It must not count as a worker's death."""
    if _must_stay(status & 0xFF, health):
        _flush_output()
        with contextlib.suppress(Exception):
            streams.say_ended()
        _stay_after_exit(health, at_once=True)
    posix._exit(status)


def _stay_after_exit(health: StreamHealth, *, at_once: bool) -> None:
    words, ended = health.words, health.table.head[ENDED:]
    shown = words, words[MOVED_NS:], words[IDLE:], words[RUNS_ALONE:]
    _native.stay_after_exit(*shown, ended, health.command, ScriptStage.GONE, at_once)


def _run(script: Script, health: StreamHealth, stand_in: RelayStandIn) -> int:
    """Does what the interpreter does with a script, and returns the exit status."""
    try:
        try:
            try:
                _run_as_main(script)
            except (Exception, SystemExit):
                stand_in.await_sigterm()  # The ending may have come through native code, such as DDP's.
                raise
        except SystemExit:
            raise
        except BaseException as error:
            if own := _own_error(error) if health.cause else error:
                _show(own)
            return 128 + signal.SIGINT if isinstance(error, KeyboardInterrupt) else 1
    except SystemExit as request:  # The script's, or its `excepthook`'s.
        if request.code is None or isinstance(request.code, int):
            return (request.code or 0) & 0xFF
        print(request.code, file=sys.stderr)
        return 1
    return 0


def _run_as_main(script: Script) -> None:
    """The script stays `__main__`, since its threads and exit handlers may pickle its classes."""
    sys.argv = [script.name, *script.arguments]
    main = sys.modules["__main__"] = types.ModuleType("__main__")
    if "__mp_main__" in sys.modules:  # From a preload's `multiprocessing`. Spawned children use this name.
        sys.modules["__mp_main__"] = main
    vars(main).update(__builtins__=builtins)
    if sys.version_info < (3, 14):
        main.__annotations__ = {}
    path = os.path.join(os.getcwd(), script.name)
    if script.is_module:
        sys.path.insert(0, os.getcwd())
        run_as_main(script.name, sets_argv=True)
    elif pkgutil.get_importer(path):  # A folder or a zip file.
        sys.path.insert(0, path)
        run_as_main("__main__", sets_argv=False)
    else:
        sys.path.insert(0, os.path.dirname(os.path.realpath(path)))
        loader = (SourcelessFileLoader if path.endswith(".pyc") else SourceFileLoader)("__main__", path)
        vars(main).update(__file__=path, __cached__=None, __loader__=loader)
        if isinstance(loader, SourceFileLoader):  # Its `get_code` would cache the bytecode.
            code: Any = compile(loader.get_data(path), path, "exec", dont_inherit=True)
        else:
            code = loader.get_code("__main__")
        exec(code, vars(main))


def _own_error(error: BaseException | None) -> BaseException | None:
    """Skips the generation's ending, which the controller reports once, to what the script was handling."""
    while isinstance(error, SessionEnded) or (error and _was_caught_by_runtime(error)):
        error = error.__context__
    return error


def _was_caught_by_runtime(error: BaseException) -> bool:
    module = str(error.__traceback__ and error.__traceback__.tb_frame.f_globals.get("__name__"))
    return module.startswith("oarlock.") and module != __name__


def _show(error: BaseException) -> None:
    frames = error.__traceback__
    while frames and frames.tb_frame.f_globals.get("__name__") in (__name__, run_as_main.__module__, "runpy"):
        frames = frames.tb_next
    try:
        sys.excepthook(type(error), error.with_traceback(frames), frames)
    except SystemExit:
        raise
    except BaseException:
        traceback.print_exc()  # Both errors, since this one has the other as its context.
