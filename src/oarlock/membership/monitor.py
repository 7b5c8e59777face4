"""The one judge of a generation. It does no I/O and takes the time as an argument.

Everyone reports to it and takes its verdict, so all name the same first cause. The verdict never changes.
"""

from __future__ import annotations

import math
from collections.abc import Iterator

from oarlock.errors import Cause, ControllerLost, HostLost, LinkFailed, WorkerFrozen, WorkerStuck
from oarlock.membership.blame import Blame, Finding
from oarlock.membership.messages import Forecast, Part, Pong, Report, Spec, WorkerReport
from oarlock.membership.timing import (
    FORECAST_AFTER_S,
    LINK_DOUBT_S,
    LINK_SILENCE_S,
    MISSED_S,
    PING_S,
    SILENCE_S,
)

_MAX_FORECASTS = 64
_SILENT = f"is frozen or cut off: no heartbeat for {SILENCE_S:g} s"


def _lost(part: Part, how: str) -> Cause:
    text = f"the relay on {part.host}, with ranks {part.first} to {part.ranks[-1]}, {how}"
    return Cause.of(HostLost, text, rank=part.first, host=part.host)


class Monitor:
    def __init__(self, spec: Spec, now: float) -> None:
        self._spec = spec
        self._controller_heard = now
        self._heard = dict.fromkeys(spec.parts, now)
        self._agent_silent_s = dict.fromkeys(spec.parts, 0.0)
        self._knocks: dict[Part, tuple[int, float]] = {}
        self._broken_link: tuple[Cause, float] | None = None
        self._quietest: dict[Part, WorkerReport] = {}
        self._coming: list[Finding] = []
        self._doubts: list[Finding] = []
        self._judged_at = self._doubted_at = now
        self._deaf_at = -math.inf
        self.blame = Blame(spec, now)
        self.cause: Cause | None = None

    def hear_controller(self, now: float) -> None:
        self._controller_heard = now
        if now - self._doubted_at > 2 * MISSED_S:
            self._doubts = []  # Its GIL is held, so it could not withdraw them.

    def hear_doubts(self, doubts: list[Forecast], now: float) -> None:
        self._doubts = [Finding(now + each.in_s, each.cause, each.unless) for each in doubts]
        self._doubted_at = now

    def hear_host(self, part: Part, report: Report, now: float) -> Pong | None:
        """Returns the answer that renews the host's lease, unless the generation is over."""
        self._heard[part], self._agent_silent_s[part] = now, report.agent_silent_s
        self._judge_agent(part, now)
        for failure in report.failures:
            self.blame.note(failure)
        for worker in report.workers:
            self.blame.observe(worker, report.sent_ns / 1e9, now)
            if worker.silent_s >= SILENCE_S:
                self.fault(self._frozen(part, worker), now)
        if report.workers:
            self._quietest[part] = max(report.workers, key=lambda worker: worker.silent_s)
        return None if self.cause else Pong(report.sent_ns, now - self._controller_heard, self.forecasts(now))

    def _frozen(self, part: Part, worker: WorkerReport) -> Cause:
        text = f"{self._spec.name(worker.rank)} is frozen: no heartbeat for {SILENCE_S:g} s"
        return Cause.of(WorkerFrozen, text, rank=worker.rank, host=part.host, command=worker.command)

    def hear_knock(self, rank: int, now: float) -> None:
        for part in self._spec.parts:
            if rank in part.ranks:
                self._knocks[part] = rank, now
                self._judge_agent(part, now)

    def _judge_agent(self, part: Part, now: float) -> None:
        """A dial's patience runs from when the agent went silent, however much later the dial began.

        A knock outlasts its dial, since the report that explains a dial's failure can come after it.
        """
        (rank, knocked_at), silent_s = self._knocks.get(part, (0, -math.inf)), self._agent_silent_s[part]
        if silent_s >= LINK_SILENCE_S and now - knocked_at <= LINK_DOUBT_S + PING_S:
            text = (
                f"the agent on {part.host} is frozen: no heartbeat for {silent_s:.1f} s, "
                f"and a new connection to rank {rank} needs it"
            )
            self.fault(Cause.of(HostLost, text, rank=part.first, host=part.host), now)

    def lose_controller(self, how: str, now: float) -> None:
        self.fault(Cause.of(ControllerLost, f"the controller {how}"), now)

    def lose_host(self, part: Part, how: str, now: float) -> None:
        self.fault(_lost(part, how), now)

    def fault(self, cause: Cause, now: float) -> None:
        if cause.kind == LinkFailed.__name__:
            self._broken_link = self._broken_link or (cause, now)
        else:
            self.cause = self.cause or cause

    def judge(self, now: float) -> Cause | None:
        if now - self._controller_heard >= SILENCE_S:
            self.lose_controller(_SILENT, now)
        for part, heard in self._heard.items():
            if now - heard >= SILENCE_S:
                self.lose_host(part, _SILENT, now)
        if self._broken_link and now - self._broken_link[1] >= LINK_DOUBT_S:
            self.cause = self.cause or self._broken_link[0]
        if not self.cause:
            findings = self.blame.findings(now)
            # The monitor is the controller's deputy in turn.
            confirmed_at = now if now - self._controller_heard >= MISSED_S else self._doubted_at
            mine = findings + [each for each in self._doubts if each.due <= confirmed_at]
            # If it hears nobody, its deputies are at work, and they know more.
            if now - max(self._controller_heard, *self._heard.values()) >= MISSED_S:
                self._deaf_at = now
            if now - self._deaf_at >= PING_S:
                self.cause = next((self._root_of(each.cause, now) for each in mine if each.due <= now), None)
            coming = sorted([*self._silences(now), *findings, *self._doubts], key=lambda each: each.due)
            self._coming, self._judged_at = coming[:_MAX_FORECASTS], now
        return self.cause

    def _root_of(self, cause: Cause, now: float) -> Cause:
        """A worker that its commands do not reach looks stuck, at about the time when its link fails."""
        if cause.kind != WorkerStuck.__name__:
            return cause
        links = [each.cause for each in self._doubts if each.due <= now + LINK_DOUBT_S + PING_S]
        links += self._broken_link[:1] if self._broken_link else ()
        return next((link for link in links if link.host == cause.host), cause)

    def _silences(self, now: float) -> Iterator[Finding]:
        """Deputies allow more than `SILENCE_S`, since word of a heartbeat has further to go to them."""
        for part, heard in self._heard.items():
            if now - heard >= FORECAST_AFTER_S:
                yield Finding(heard + LINK_SILENCE_S, _lost(part, _SILENT), "beats")
            elif (worker := self._quietest.get(part)) and worker.silent_s >= FORECAST_AFTER_S:
                yield Finding(heard - worker.silent_s + LINK_SILENCE_S, self._frozen(part, worker), "beats")

    def forecasts(self, now: float) -> list[Forecast]:
        """What deputies are to do if they hear no more. Those from before a pause may be wrong by now."""
        coming = self._coming if now - self._judged_at <= PING_S else []
        return [Forecast(cause, due - now, unless) for due, cause, unless in coming]
