"""Values in `format2/` that lean on the program around them. This file runs as a script, with its source.

`stored_program.py NAME HOST` restores one, and checks it on the workers and on the controller.
`stored_program.py NAME --record FOLDER` is how 0.8.0 saved it.
"""

import collections
import enum
import functools
import sys
import types

import numpy as np

import oarlock
from tests.saved import stored, stored_module


class Phase(enum.Enum):
    IDLE = 0


class Slots:
    FREE = object()
    __slots__ = ("end",)

    def __init__(self):
        self.end = object()


def make_kind(size):
    class Kind:
        SIZE, GONE = size, object()

    return Kind


MISSING = object()
ENDS = {"a": object(), Phase.IDLE: object(), (1, None): object(), Slots: object(), b"b": object()}
WIDE, SLOTS = [object() for _ in range(3)], Slots()
APP = types.SimpleNamespace(queue=collections.deque([object()]), say=functools.partial(print, object()))
KINDS = {"small": make_kind(1), "large": make_kind(2)}


def own_markers():
    return [MISSING, Slots.FREE, *ENDS.values(), WIDE[1], SLOTS.end, APP.queue[0], *APP.say.args]


def script_markers(rank, workers):
    return own_markers(), object()


def check_script_markers(value):
    assert value[0] == own_markers() and type(value[1]) is object


Span = collections.namedtuple("Span", "start stop")
SPAN, FROZEN = Span(0, object()), types.MappingProxyType({Phase.IDLE: object(), Slots: object()})
ORDERED = collections.deque([collections.OrderedDict(pad=object())])
NESTED = {name: {"end": object()} for name in ("pending", "done")}


def held_markers(rank, workers):
    return [SPAN.stop, *FROZEN.values(), ORDERED[0]["pad"], NESTED["done"]["end"]]


def check_held_markers(value):
    assert value == held_markers(1, 2)


def sent_markers(rank, workers):
    return SENT


def check_sent_markers(value):
    assert value == SENT


def module_markers(rank, workers):
    return stored_module.markers()


def check_module_markers(value):
    assert value == stored_module.markers()


def namesakes(rank, workers):
    return KINDS["large"](), KINDS["large"].GONE


def check_namesakes(value):
    assert type(value[0]) is KINDS["large"] and value[1] is KINDS["large"].GONE


SENT = stored_module.markers()
SEEN, LIMITS, ROWS = [], {"most": 3}, np.arange(6)


class Cache:
    seen, limits, odd = SEEN, LIMITS, ROWS[1::2]

    def __init__(self, rank):
        self.rank, self.own_limits = rank, LIMITS

    def is_whole(self):
        return self.seen is SEEN and self.limits == LIMITS and self.odd.tolist() == [1, 3, 5]


def limit():
    return LIMITS["most"] * 2 + Cache.limits["most"] + int(ROWS[1])


def shared(rank, workers):
    return Cache(rank), LIMITS, SEEN, limit, Cache(rank).is_whole


def check_shared(value):
    cache, limits, seen, function, method = value
    assert type(cache) is Cache and cache.rank == 1 and cache.is_whole() and method()
    assert limits is cache.own_limits and (limits, seen, function()) == ({"most": 3}, [], 10)


def functions(rank, workers):
    counts = [rank]
    own = lambda number, by=4: number * by + counts[0] + LIMITS["most"]  # noqa: E731
    return own, counts, stored_module.shifted, stored_module.multiplier(3), functools.partial(own, by=1)


def check_functions(value):
    own, counts, *others = value
    assert [each(2) for each in (own, *others)] == [12, 9, 11, 6]
    counts[0] += 1
    assert own(2) == 13
    counts[0] -= 1


if __name__ == "__main__":
    name, *places = sys.argv[1:]
    if places[0] == "--record":
        sys.exit(stored.record(places[1], globals()[name], None))
    with oarlock.Session(2, hosts=places) as session:
        ref, check = session.restore(stored.plant(session, name, 2)), globals()[f"check_{name}"]
        session.on(1).call(check, ref).get()
        if check is not check_module_markers:  # Those are the workers' own.
            check(ref.get(1))
