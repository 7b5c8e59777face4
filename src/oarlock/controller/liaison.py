"""The controller's part in forecasts. It reaches both the monitor and the relays, so it keeps each informed
of what the others cannot tell it. membership/deputy.py says what forecasts are for."""

from __future__ import annotations

import contextlib
import os
import threading
from collections.abc import Callable

from oarlock.errors import Cause, ChannelError, LinkFailed
from oarlock.membership.deputy import Deputy
from oarlock.membership.messages import Doubts, Forecast, Part, Signs, Stirred
from oarlock.membership.timing import FORECAST_AFTER_S, LINK_DOUBT_S, LINK_SILENCE_S, PING_S, now_s
from oarlock.wire.channel import Channel
from oarlock.wire.frames import pack
from oarlock.wire.streams import Stream

SILENT = f"no bytes got through for {LINK_SILENCE_S:g} s"


def lost_link(part: Part, problem: str) -> Cause:
    text = f"the controller lost its link with {part.host}: {problem}"
    return Cause.of(LinkFailed, text, rank=part.first, host=part.host)


class Liaison:
    """Only `doubt` is for any thread. The rest runs on the generation's loop."""

    def __init__(self, tell_monitor: Callable[[object], None]) -> None:
        self.deputy, self._tell_monitor = Deputy(), tell_monitor
        self._relays: list[Channel] = []
        self._doubts: dict[tuple[Cause, int], tuple[float, float]] = {}
        """By cause and thread: when a silent link was last reported, and when its verdict is due."""
        self._had_doubts = False

    def attach(self, outputs: list[Stream]) -> None:
        """Forecasts travel against the flow on the links that carry workers' output."""
        self._relays = [Channel(Stream([os.dup(each.write_fd)])) for each in outputs]

    def doubt(self, cause: Cause, silent_s: float) -> None:
        """Says that a link is silent, and will fail with `cause`. It lapses unless repeated each `PING_S`."""
        if silent_s >= FORECAST_AFTER_S:
            now, left_s = now_s(), LINK_SILENCE_S + LINK_DOUBT_S - silent_s
            self._doubts[cause, threading.get_ident()] = now, now + left_s

    def tick(self) -> None:
        now, doubts = now_s(), []
        for key, (said_at, due) in list(self._doubts.items()):
            if now - said_at < 1.5 * PING_S:
                doubts.append(Forecast(key[0], due - now, "arrives"))
            else:
                del self._doubts[key]
        if doubts or self._had_doubts:
            self._tell_monitor(Doubts(doubts))
            before = self.deputy.forecasts
            self.deputy.forecasts = [each for each in before if each.unless != "arrives"] + doubts
            self._pass_on(before)
        self._had_doubts = bool(doubts)

    def hear_monitor(self, forecasts: list[Forecast]) -> None:
        before = self.deputy.forecasts
        self.deputy.hear_monitor(forecasts)
        self._pass_on(before)

    def hear_signs(self, signs: Signs) -> None:
        before = self.deputy.forecasts
        if ranks := self.deputy.hear_signs(signs):
            self._tell_monitor(Stirred(ranks))
        self._pass_on(before)

    def announce(self, cause: Cause) -> None:
        """Not after every ending, since a write to a relay that is leaving can cost its last output."""
        if self.deputy.is_alone or cause.kind == LinkFailed.__name__:
            self._tell_relays([Forecast(cause)])
        self.close()

    def close(self) -> None:
        while self._relays:
            self._relays.pop().close()

    def _pass_on(self, before: list[Forecast]) -> None:
        if {each.cause for each in before} - {each.cause for each in self.deputy.forecasts}:
            self._tell_relays(self.deputy.forecasts)

    def _tell_relays(self, forecasts: list[Forecast]) -> None:
        frame = pack(forecasts)
        for relay in self._relays:
            with contextlib.suppress(ChannelError):
                relay.post(frame)
