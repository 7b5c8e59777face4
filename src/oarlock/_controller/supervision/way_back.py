"""Decides when a session that was restarted to leave a draining host returns there. No I/O.

Each try at such a move is an outage, so hosts on which one has failed wait ever longer for the next.
"""

from __future__ import annotations

from collections.abc import Set

FIRST_WAIT_S, LONGEST_WAIT_S = 120.0, 1800.0


class WayBack:
    def __init__(self) -> None:
        self.new_hosts: set[str] = set()
        """Those of the move that is under way."""
        self._failed: set[str] = set()
        self._barred_until: dict[str, float] = {}
        self._wait_s = FIRST_WAIT_S

    def barred(self, now: float) -> set[str]:
        return {host for host, until in self._barred_until.items() if now < until}

    def fail(self, named: str | None, blamed: Set[str] | None, now: float) -> bool:
        """Returns whether to go back. An error that may be chance counts only against hosts in `blamed`."""
        failed = self.new_hosts if blamed is None else self.new_hosts & blamed
        self._failed = {host for host in failed if host == named or named not in failed}
        if self._failed:
            self._barred_until |= dict.fromkeys(self._failed, now + self._wait_s)
            self._wait_s, self.new_hosts = (
                min(2 * self._wait_s, LONGEST_WAIT_S),
                self.new_hosts - self._failed,
            )
        return bool(self._failed)

    def take_failed(self) -> set[str]:
        """For one attempt to keep away from. If the way back has closed, any host is better than none."""
        failed, self._failed = self._failed, set()
        return failed
