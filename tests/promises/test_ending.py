"""From the moment that `session.ending` is set, every way in refuses."""

import asyncio
import gc
import sys
import weakref

import numpy as np
import pytest

import oarlock

LARGE = np.zeros(8 << 20, np.uint8)


def ways_in(session, stream, ref):
    """Each is called by name. A coroutine runs on a loop of its own."""
    targets = {"session": session, "on": session.on(0), "stream": stream}
    for name, target in targets.items():
        for prefix, calls in ((name, target), (f"{name}.aio", target.aio)):
            yield f"{prefix}.call", lambda calls=calls: calls.call(abs, 1)
            yield f"{prefix}.send", lambda calls=calls: calls.send(abs, 1)
            yield f"{prefix}.put", lambda calls=calls: calls.put(1)
            yield f"{prefix}.put, pushed", lambda calls=calls: calls.put(LARGE)
            yield f"{prefix}.scatter", lambda calls=calls: calls.scatter([1])
    yield "allreduce", lambda: session.allreduce(ref)
    yield "fetch", ref.fetch
    yield "a new stream", session.stream
    yield "store", lambda: session.store.add("count", 1)


def try_each(ways):
    """Those that were accepted."""
    accepted = []
    for name, way in ways:
        try:
            if asyncio.iscoroutine(result := way()):
                asyncio.run(result)
        except oarlock.SessionEnded:
            continue
        accepted.append(name)
    return accepted


@pytest.mark.parametrize("transport", ["auto", "tcp"])
def test_nothing_is_accepted_at_any_step_of_the_ending(transport):
    """The thread that ends the generation tries every way in at each of its calls and returns."""
    with oarlock.Session(1, transport=transport) as session:
        ways = list(ways_in(session, session.stream(), session.put(np.ones(1))))
        assert len(try_each(ways)) == len(ways)
        # Commands that were just issued leave every stream on its path that takes no lock.
        try_each(way for way in ways if way[0].endswith("send"))
        steps = []

        def at_each_step(*_):
            if session.ending:
                steps.append(try_each(ways))

        sys.setprofile(at_each_step)
        try:
            session._generation.leave("the test ends it")
        finally:
            sys.setprofile(None)
        assert steps and not any(steps), next(filter(None, steps))


def test_a_closed_generation_is_collected():
    with oarlock.Session(1) as session:
        generation = weakref.ref(session._generation)
    del session
    gc.collect()
    assert generation() is None
