"""One attempt of `oarlock run`: waits for the scripts, passes signals on to them, and lets them exit.

It asks the workers nothing, since one whose script has ended cannot answer.
"""

from __future__ import annotations

import contextlib
import math
import signal
import sys
import time
from collections.abc import Callable

from oarlock._controller.session import Session
from oarlock._host.processes import describe_exit
from oarlock._io.byte_stream import deadline
from oarlock._io.handshake import Hello
from oarlock._os.thread_pool import Pool
from oarlock._protocol.spec import Node
from oarlock._protocol.timing import KILL_AFTER_S, LINK_SILENCE_S, ORPHAN_S, PING_S, SCRIPT_EXIT_S
from oarlock._worker.torchrun_script import Script, run_script
from oarlock.errors import HostLost, OarlockError, SessionEnded, StoreLost, WorkerFrozen, WorkerLost

_POLL_S = 0.01
_ECHO_S = 0.5
"""A signal that is sent to a process and to its group comes twice."""


def say(text: str) -> None:
    with contextlib.suppress(OSError):  # After a hangup there is no terminal, and scripts must still save.
        print(f"oarlock: {text}", file=sys.stderr, flush=True)


def report(error: SessionEnded) -> int:
    """Says why, and returns the status as a shell would give it for the first rank that failed."""
    say(error.cause)
    return _as_a_shell_gives((error.returncode if isinstance(error, WorkerLost) else None) or 1)


def _as_a_shell_gives(code: int) -> int:
    return code if code > 0 else 128 - code


class StopRequest:
    """Catches the signals that torchrun passes on. While no script runs, one ends the command at once."""

    def __init__(self) -> None:
        self.number, self.kill_at, self.scripts_run = 0, math.inf, False
        self._heard_at = math.inf
        for number in (signal.SIGTERM, signal.SIGINT, signal.SIGHUP, signal.SIGQUIT):
            if number == signal.SIGTERM or signal.getsignal(number) != signal.SIG_IGN:
                signal.signal(number, self._hear)

    def _hear(self, number: int, _: object) -> None:
        now = time.monotonic()
        if not self.scripts_run:
            sys.exit(128 + number)
        if not self.number:
            self.number, self._heard_at, self.kill_at = number, now, now + SCRIPT_EXIT_S
        elif number == signal.SIGINT and now > self._heard_at + _ECHO_S:
            self.kill_at = -math.inf


class Attempt:
    """`errors` gets what the session's `on_error` does. `run` ends the session."""

    def __init__(self, session: Session, errors: list[BaseException], stop: StopRequest) -> None:
        self._session, self._generation, self._errors, self._stop = session, session._generation, errors, stop
        self._has_signalled = self._has_succeeded = False

    def run(self, script: Script, restart_count: int) -> int:
        """Returns the exit status."""
        session = self._session
        try:
            self._stop.scripts_run = True
            if agent := getattr(session._placement, "_agent", None):
                with contextlib.suppress(
                    OarlockError
                ):  # If a whole job gets it, the scripts still need theirs.
                    agent.control.try_send(Hello("ignore SIGTERM"))
            with contextlib.suppress(SessionEnded):
                session.send(run_script, script, restart_count)
            self._wait(lambda: session.ending or self._errors or session._is_idle(), math.inf)
            status = self._let_scripts_exit()
        finally:
            if self._stop.kill_at == -math.inf and self._generation.output.exit_delay_s >= SCRIPT_EXIT_S:
                session._hurry("oarlock run has ended the job")
            session._end("oarlock run has ended the job", keep_slots=False)
            self._stop.scripts_run = False
        if not status:
            session._raise_unseen()  # A command that could not start its script.
        return status

    def _wait(self, is_over: Callable[[], object], timeout_s: float) -> None:
        """A host that has signalled its scripts' own programs adds the whole time to exit once more."""
        overdue, output = time.monotonic() + timeout_s, self._generation.output
        while not is_over() and time.monotonic() < min(
            overdue + output.exit_delay_s * (timeout_s > KILL_AFTER_S),
            self._stop.kill_at + (SCRIPT_EXIT_S if output.exit_delay_s >= SCRIPT_EXIT_S else 0),
        ):
            is_running = self._has_succeeded or not self._session.ending
            if self._stop.number and is_running and not self._has_signalled:
                self._has_signalled = True
                name = signal.Signals(self._stop.number).name
                say(f"passing {name} on to the ranks, which have {SCRIPT_EXIT_S:g} s to exit")
                with Pool(32, "oarlock-signal") as pool:
                    list(pool.map(self._pass_signal_on, self._generation.spec.nodes))
            time.sleep(_POLL_S)

    def _pass_signal_on(self, node: Node) -> None:
        """If that fails, the host's scripts get SIGTERM when the generation ends."""
        try:
            self._send(node, bytes([self._stop.number]), LINK_SILENCE_S)
        except OarlockError as error:
            say(f"could not pass the signal on to {node.host}: {error}")

    def _send(self, node: Node, number: bytes, timeout_s: float) -> None:
        hello = Hello("signal", self._generation.spec.generation, node.first, number, closes=True)
        self._generation.connector_of(node.first).open(hello, deadline(timeout_s, "a signal")).close()

    def _has_scripts(self, node: Node) -> bool:
        """An agent takes an empty signal for as long as it leaves a generation's processes alive."""
        try:
            self._send(node, b"", KILL_AFTER_S)
        except OarlockError:
            return False
        time.sleep(PING_S)
        return True

    def _let_scripts_exit(self) -> int:
        spec, output, ending = self._generation.spec, self._generation.output, self._session.ending
        status, ranks = report(ending) if ending else 0, set(range(spec.size))
        self._has_succeeded = not ending
        if isinstance(ending, WorkerFrozen):
            ranks.discard(ending.rank)
        alive = ranks.copy()
        self._generation.leave("oarlock run has ended the job")
        output.wait_for_exit(0)  # From now on a slow reader holds nobody back.
        if isinstance(ending, HostLost | StoreLost | WorkerFrozen):  # Its relay may have more to say.
            node = spec.node_of(ending.rank or 0)
            self._wait(lambda: output.is_finished or node.first in output.stopped_ranks, KILL_AFTER_S)
            if node.first not in output.stopped_ranks and not isinstance(ending, WorkerFrozen):
                ranks -= set(node.ranks)
        self._wait(
            lambda: output.is_finished or (ranks <= set(output.exit_codes) and not output.awaits_programs),
            SCRIPT_EXIT_S + KILL_AFTER_S,
        )
        unheard = [node for node in spec.nodes if alive.intersection(node.ranks) - set(output.exit_codes)]
        if isinstance(ending, HostLost | StoreLost):  # Behind a frozen relay, scripts get a signal late.
            self._stop.kill_at += ORPHAN_S
        self._wait(lambda: not any(map(self._has_scripts, unheard)), ORPHAN_S + SCRIPT_EXIT_S)
        for rank in sorted(ranks):
            if (code := output.exit_codes.get(rank)) is None:
                say(f"{spec.name(rank)} did not finish exiting")
                status = status or 1
            elif code and not status:
                say(f"{spec.name(rank)} {describe_exit(code)} after its script had ended")
                status = _as_a_shell_gives(code)
        return status
