"""Each lasting fault with each passing one at the same instant, which seeds draw too seldom.

A pause that is survived alone must not add its length to the time that another failure takes to show.
"""

import itertools

from chaos.late import passing
from chaos.plan import fault, plan
from chaos.traps import BUSY_S

LASTING = [
    fault("stuck", "worker", "user", rank=2, place="before-sum"),
    fault("stuck", "worker", "user", rank=2, place="after-sum"),
    fault("stuck", "worker", "phase", rank=2, place="large"),
    fault("raise", "worker", "user", rank=2, place="before-sum"),
    fault("kill", "worker", "phase", rank=2, place="small"),
    fault("freeze", "worker", "phase", rank=2, place="small"),
    fault("blackhole", "link", "bytes", link="peer"),
    fault("blackhole", "link", "push-bytes", count=1 << 19, expect="either"),
    fault("oneway", "link", "bytes", link="peer"),
]
_TOGETHER = dict(point="together", index=1, rank=1, host=1)
_PASSING = dict(_TOGETHER, length_s=3.9, expect="survives")
SECOND = [
    *(fault("pause", target, **_PASSING) for target in ("worker", "relay", "agent", "store", "controller")),
    fault("stall", "host-links", **_PASSING),
    fault("busy", "worker", "user", index=1, rank=1, place="command", length_s=BUSY_S, expect="survives"),
    fault("freeze", "relay", **_TOGETHER),  # Its workers must learn the first cause from the store.
]
_UNREPORTED = passing("report-links", 5.2) | {"host": 2}
# Late faults that matter only on the first one's own victim, where seeds seldom aim them.
AIMED = [
    (LASTING[0], _UNREPORTED),
    (LASTING[0], _UNREPORTED | dict(kind="blackhole", length_s=None, expect="ends")),
    *((LASTING[7], passing("worker", 2) | {"rank": rank}) for rank in range(3)),  # One is the receiver.
]
PAIRS = [*itertools.product(LASTING, SECOND), *AIMED]
COUNT = len(PAIRS)


def draw(number):
    """Ranks 0, 1 and 2 have a host each."""
    return plan(number, 3, 1, "auto", list(PAIRS[number]))
