"""The clocks behind the 10 s promise, in one place so that their relations can be checked."""

import time

PING_S = 0.25
"""Between heartbeats, and between a host's reports."""
SILENCE_S = 5.0
"""Without a heartbeat for this long, a member is frozen or cut off. Also the length of a lease."""
STORE_SILENCE_S = SILENCE_S + 3 * PING_S
"""Later than the store's own verdict, so that everyone who can still hear it names the same cause."""
LINK_SILENCE_S = STORE_SILENCE_S + 3 * PING_S
"""Later again: a link is blamed only when the processes at both of its ends are known to live."""
LINK_DOUBT_S = 0.5
"""A dying process breaks its links first, so a broken link waits this long for a better explanation."""
MISSED_S = 2 * PING_S
"""After this much silence, others give the verdicts that the silent one had forecast."""
VERDICT_WAIT_S = 1.5
"""How long a worker whose lease has run out waits to hear why."""
KILL_AFTER_S = 1.0
"""How long survivors have to see the error before they are killed."""
ORPHAN_S = VERDICT_WAIT_S + KILL_AFTER_S
"""After its lease runs out, a worker that nobody has killed ends itself."""
DEFAULT_STALL_S = 7.0
FORECAST_AFTER_S = 1.5
"""Trouble that has lasted this long is forecast, since the store might now fall silent at a bad moment."""

assert 4 + 2 * PING_S < SILENCE_S, "a stall of 4 s is survived"
assert max(LINK_SILENCE_S, SILENCE_S + VERDICT_WAIT_S, DEFAULT_STALL_S) + 3 * PING_S <= 8
assert FORECAST_AFTER_S + STORE_SILENCE_S + 3 * PING_S <= 8
assert max(DEFAULT_STALL_S + KILL_AFTER_S, SILENCE_S + ORPHAN_S) + 3 * PING_S <= 9


def now_ns() -> int:
    """A clock that keeps counting while the machine is suspended."""
    return time.clock_gettime_ns(time.CLOCK_BOOTTIME)


def now_s() -> float:
    return time.clock_gettime(time.CLOCK_BOOTTIME)
