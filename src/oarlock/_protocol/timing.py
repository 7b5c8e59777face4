"""The limits behind the 10 s promise, in one place so that their relations can be checked."""

from oarlock._os.clocks import TICK_S
from oarlock._os.clocks import RunningClock as RunningClock
from oarlock._os.clocks import now_ns as now_ns
from oarlock._os.clocks import now_s as now_s

PING_S = 0.25
"""Between heartbeats, between reports, and between renewals of a lease."""
SUSPECT_S = 0.75
"""After this much silence, a supervisor may turn to its standby."""
SILENCE_S = 5.0
"""Without a heartbeat for this long, a member is frozen or cut off, and no worker starts a command."""
UNHEARD_S = SILENCE_S + PING_S
"""Between two heartbeats that cross a network: the second has `SILENCE_S` from when it was due."""
STORE_SILENCE_S = SILENCE_S + 3 * PING_S
"""Later than the store's own verdict, so that everyone who can still hear it names the same cause."""
LINK_SILENCE_S = STORE_SILENCE_S + 3 * PING_S
"""Later again: a link is blamed only when the processes at both of its ends are known to live."""
LINK_DOUBT_S = 0.5
"""A dying process breaks its links first, so a broken link waits this long for a better explanation."""
GRANT_S = 0.05
"""How long the store may answer on one grant, and so the most that it delays the news of an ending."""
DEFAULT_STALL_S = 7.0
END_S = 9.0
"""The outer bound. This long after anything became owed, by the wall clock, every lease has ended."""
SLACK_S = END_S - DEFAULT_STALL_S
"""How much later the outer bound comes than a limit that is longer than the default."""
KILL_AFTER_S = 1.0
"""How long survivors have to see the error before they are killed."""
SCRIPT_EXIT_S = 30.0
"""How long scripts have in place of that, as with torchrun."""
ORPHAN_S = END_S + KILL_AFTER_S
"""When a relay has been silent for this long, its workers have had their error and their time to exit."""
DEAD_RELAY_S = KILL_AFTER_S + 2 * PING_S
"""Likewise after a relay's death, which its workers see for themselves."""

assert PING_S <= TICK_S, "a running clock does not take the time between pings for a pause"
assert 4 + 3 * PING_S < SILENCE_S, "a pause of 4 s is survived"
assert UNHEARD_S + PING_S < STORE_SILENCE_S, "the store's verdict comes before anybody gives up on it"
assert LINK_SILENCE_S < DEFAULT_STALL_S, "a silent link is blamed before the worker behind it"
assert END_S + 3 * PING_S + GRANT_S < 10, "the promise has room for a late date and a late look"
