"""The one judge of a generation. It does no I/O and takes the time as an argument.

Everyone reports to it and takes its verdict, so all name the same first cause. The verdict never changes.
"""

from __future__ import annotations

from oarlock.errors import Cause, ControllerLost, HostLost, LinkFailed, WorkerFrozen
from oarlock.membership.blame import Blame
from oarlock.membership.messages import Part, Pong, Report, Spec
from oarlock.membership.timing import LINK_SILENCE_S, SILENCE_S

LINK_DOUBT_S = 0.5
"""A dying process breaks its links first, so a broken link waits this long for a better explanation."""


class Monitor:
    def __init__(self, spec: Spec, now: float) -> None:
        self._spec = spec
        self._controller_heard = now
        self._heard = dict.fromkeys(spec.parts, now)
        self._agent_silent_s = dict.fromkeys(spec.parts, 0.0)
        self._broken_link: tuple[Cause, float] | None = None
        self.blame = Blame(spec, now)
        self.cause: Cause | None = None

    def hear_controller(self, now: float) -> None:
        self._controller_heard = now

    def hear_host(self, part: Part, report: Report, now: float) -> Pong | None:
        """Returns the answer that renews the host's lease, unless the generation is over."""
        self._heard[part], self._agent_silent_s[part] = now, report.agent_silent_s
        for failure in report.failures:
            self.blame.note(failure)
        for worker in report.workers:
            self.blame.observe(worker, report.sent_ns / 1e9, now)
            if worker.silent_s >= SILENCE_S:
                text = f"{self._spec.name(worker.rank)} is frozen: no heartbeat for {SILENCE_S:g} s"
                self.fault(
                    Cause.of(WorkerFrozen, text, rank=worker.rank, host=part.host, command=worker.command),
                    now,
                )
        return None if self.cause else Pong(report.sent_ns, now - self._controller_heard)

    def hear_knock(self, rank: int, now: float) -> None:
        """A dial's patience runs from when the agent went silent, however much later the dial began."""
        for part, silent_s in self._agent_silent_s.items():
            if rank in part.ranks and silent_s >= LINK_SILENCE_S:
                text = (
                    f"the agent on {part.host} is frozen: no heartbeat for {silent_s:.1f} s, "
                    f"and a new connection to rank {rank} needs it"
                )
                self.fault(Cause.of(HostLost, text, rank=part.first, host=part.host), now)

    def lose_controller(self, how: str, now: float) -> None:
        self.fault(Cause.of(ControllerLost, f"the controller {how}"), now)

    def lose_host(self, part: Part, how: str, now: float) -> None:
        text = f"the relay on {part.host}, with ranks {part.first} to {part.ranks[-1]}, {how}"
        self.fault(Cause.of(HostLost, text, rank=part.first, host=part.host), now)

    def fault(self, cause: Cause, now: float) -> None:
        if cause.kind == LinkFailed.__name__:
            self._broken_link = self._broken_link or (cause, now)
        else:
            self.cause = self.cause or cause

    def judge(self, now: float) -> Cause | None:
        silent = f"is frozen or cut off: no heartbeat for {SILENCE_S:g} s"
        if now - self._controller_heard >= SILENCE_S:
            self.lose_controller(silent, now)
        for part, heard in self._heard.items():
            if now - heard >= SILENCE_S:
                self.lose_host(part, silent, now)
        if self._broken_link and now - self._broken_link[1] >= LINK_DOUBT_S:
            self.cause = self.cause or self._broken_link[0]
        self.cause = self.cause or self.blame.verdict(now)
        return self.cause
