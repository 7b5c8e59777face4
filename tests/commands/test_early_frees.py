"""Dropped plain data is freed ahead of a backlog that does not use it. Anything else is freed in order."""

import random
import time
import tracemalloc
import weakref

import numpy as np
import pytest

import oarlock
from tests.support import sessions as rig
from tests.support.work import Tracked

LOOK_S = 0.06
"""A worker reads ahead after any command that takes this long."""


DATA_BYTES = 123_457
watched = weakref.WeakValueDictionary()


def data():
    tracemalloc.start()
    return {"rows": [np.ones(DATA_BYTES, np.uint8)[1:]], "about": ("text", np.float32(1), ())}


def living(*_, **__):
    traces = tracemalloc.take_snapshot().traces if tracemalloc.is_tracing() else ()
    return Tracked.living + len(watched) + sum(each.size == DATA_BYTES for each in traces)


def watched_array():
    watched[0] = array = np.ones(3)
    return array


class TrackedBytes(Tracked, bytearray):
    pass


WITH_EFFECTS = {
    "a finalizer": Tracked,
    "one inside containers": lambda: {"a": [(Tracked(),)]},
    "one as a key": lambda: {Tracked(): 1},
    "an array of objects": lambda: np.array([Tracked()]),
    "the owner of an array's memory": lambda: np.frombuffer(TrackedBytes(), np.uint8),
    "a weak reference": watched_array,
    "one to a view's base": lambda: watched_array()[1:],
}


@pytest.mark.parametrize("kind", WITH_EFFECTS)
def test_a_release_that_could_be_noticed_passes_no_command(kind, gate):
    with oarlock.Session(2) as session:
        dropped = session.call(WITH_EFFECTS[kind])
        session.send(gate.wait)
        for _ in range(2):
            session.send(time.sleep, LOOK_S)
        before = session.call(living)
        del dropped
        after = session.call(living)
        gate.open()
        assert (before.gather(), after.gather()) == ([1, 1], [0, 0])


def test_a_release_passes_the_commands_that_do_not_use_its_value(gate):
    with oarlock.Session(2) as session:
        unused, by_position, by_keyword = (session.call(data) for _ in range(3))
        session.send(gate.wait)
        session.send(living, by_position)
        session.send(living, used=by_keyword)
        for _ in range(2):
            session.send(time.sleep, LOOK_S)
        counts = [session.call(living) for _ in range(200)]
        del unused, by_position, by_keyword
        session.send(int)
        gate.open()
        assert counts[0].gather() == [0, 0]


@pytest.mark.parametrize("seed", rig.seeds(len(rig.LAYOUTS)))
@pytest.mark.parametrize("make", [data, Tracked])
def test_no_kind_of_use_is_passed_and_every_value_is_freed_once(make, seed, gate, errors):
    def in_blocks(stream, ref):
        with session.exclusive(), session.busy(60):
            stream.on(1).send(living, ref)

    uses = [
        lambda stream, ref: stream.send(living, 1, ref),
        lambda stream, ref: stream.on(0).call(living, ref),
        lambda stream, ref: stream.send(living, np.ones(3), ref),
        lambda stream, ref: stream.send(lambda: living(ref)),
        lambda stream, ref: stream.on(1).send(living, np.ones(200_000), [ref]),
        lambda stream, ref: stream.put(ref),
        lambda stream, ref: stream.scatter([ref, None]),
        lambda stream, ref: fetched.append(stream.call(living, ref).fetch(1)),
        in_blocks,
    ]
    pick, fetched = random.Random(seed), []
    with rig.open_session(2, rig.LAYOUTS[seed % len(rig.LAYOUTS)], on_error=errors.append) as session:
        streams = [session, session.stream()]
        plan = pick.sample([(use, stream) for use in uses for stream in streams], 2 * len(uses))
        refs = [session.call(make) for _ in plan]
        session.sync()
        for stream in streams:
            stream.call(gate.wait)
            stream.call(time.sleep, LOOK_S)
            stream.call(time.sleep, LOOK_S)
        for use, stream in plan:
            use(stream, refs.pop())
        for stream in streams:
            stream.send(int)
        gate.open()
        assert all(each.result(60) for each in fetched)
        session.sync()
        assert session.call(living).gather() == [0, 0] and errors == []
