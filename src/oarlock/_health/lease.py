"""The one state machine that the controller, every relay and every worker runs. No I/O.

A holder is live until it hears a verdict or its lease ends, and then keeps that cause for good. Nothing but
a renewal moves the end, and the monitor renews only up to the earliest deadline that it knows of.
"""

from __future__ import annotations

from msgspec.structs import replace

from oarlock._protocol.health import Lease
from oarlock._protocol.spec import Spec
from oarlock._protocol.timing import END_S, PING_S, SILENCE_S, STORE_SILENCE_S, SUSPECT_S, RunningClock
from oarlock.errors import Cause

_JITTER_NS = 10_000_000
"""The monitor's estimate of a holder's clock wavers, so a lease that gains less than this is no news."""
_VERDICT_S = 1.0
"""How long a holder that knows of a death waits for the monitor, whose verdict may be an earlier cause."""


def fence_at(last_heartbeat_at: float) -> float:
    """When no worker can start a command any more, given the last heartbeat that the controller sent.

    That heartbeat followed an answer from the store. So after a silent store, the time is mostly over.
    """
    return last_heartbeat_at + SILENCE_S + PING_S


def explain_hangup(lease: Lease, loss: Cause, now: float) -> Cause:
    """Others leave when their leases end, which a late holder may see before it looks at its own."""
    return lease.suspect if lease.suspect and now + PING_S >= lease.ends_at_ns / 1e9 else loss


class LeaseHolder:
    """`hears_store` is false in a worker, whose renewals come through its relay."""

    def __init__(self, spec: Spec, now: float, *, hears_store: bool = True) -> None:
        self._store_lost, self._hears_store = spec.store_lost("is frozen or cut off"), hears_store
        self._store_died = spec.store_lost("has died or been disconnected")
        self._clock = RunningClock(now)
        self.renewed_at = self._extended_at = now
        self.lease = Lease(0, int((now + END_S) * 1e9))
        self.cause: Cause | None = None
        self._death: tuple[Cause, float] | None = None

    def renew(self, lease: Lease, now: float) -> None:
        old, self.renewed_at = self.lease, now
        if lease.ends_at_ns > old.ends_at_ns + _JITTER_NS:
            self._extended_at = now
        self.lease = replace(
            lease,
            run_until_ns=max(old.run_until_ns, lease.run_until_ns),
            ends_at_ns=max(old.ends_at_ns, lease.ends_at_ns),
        )

    def end(self, cause: Cause) -> None:
        self.cause = self.cause or cause

    def hear_death(self, cause: Cause, now: float) -> None:
        """The generation cannot go on, so it ends here soon, whether or not the monitor answers."""
        self._death = self._death or (cause, now + _VERDICT_S)

    def lose_store(self, now: float) -> Cause:
        return explain_hangup(self.lease, self._store_died, now)

    @property
    def ends_at(self) -> float:
        """A holder that wakes from a pause reads old renewals first, and gets a moment for the rest."""
        return max(self.lease.ends_at_ns / 1e9, self._extended_at + PING_S)

    def tick(self, now: float) -> Cause | None:
        """Call it every `PING_S`, after reading whatever has arrived. Returns the cause once it has ended."""
        self._clock.tick(now)
        if self._death and now >= self._death[1]:
            self.end(self._death[0])
        elif now >= self.ends_at:
            self.end(self.lease.suspect or self._store_lost)
        elif self._hears_store and self._clock.elapsed_s(self.renewed_at) >= STORE_SILENCE_S:
            self.end(self._store_lost)
        return self.cause

    @property
    def is_suspect(self) -> bool:
        """Whether the store, a host or a worker had been silent for `SUSPECT_S` at the last tick."""
        return self.lease.is_silent or self._clock.elapsed_s(self.renewed_at) >= SUSPECT_S
