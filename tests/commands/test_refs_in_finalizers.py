"""A ref that clean-up code keeps alive keeps its value, and a target its commands."""

import asyncio
import contextlib
import gc
from itertools import combinations, islice

import pytest

import oarlock
from oarlock._controller.commands.ranks import _MAX_CACHED
from tests.support.processes import until
from tests.support.work import Log


class Witness:
    def __init__(self, path):
        self.path = path

    def __del__(self):
        self.path.touch()


def test_a_ref_that_a_finalizer_rescues_from_a_cycle_is_freed_only_when_dropped(local, tmp_path):
    rescued, freed = [], tmp_path / "freed"

    class Owner:
        def __del__(self):
            rescued.extend(self.refs)

    owner = Owner()
    owner.refs, owner.itself = [local.call(int, 7), local.on(0).call(Witness, freed)], owner
    del owner
    gc.collect()
    assert local.call(abs, rescued[0]).gather(30) == rescued[0].gather(30) == [7] * 4
    assert not freed.exists()
    rescued.clear()
    until(freed.exists)


def test_a_ref_in_a_dead_cycle_is_freed(local, tmp_path):
    cycle = [local.on(0).call(Witness, freed := tmp_path / "freed")]
    cycle.append(cycle)
    del cycle
    gc.collect()
    until(freed.exists)


def test_an_abandoned_async_generator_may_get_its_ref_as_it_closes(local):
    async def stream(request, last):
        state = await local.aio.call(int, 7)
        try:
            yield
        finally:
            last.set_result(await state.aio.get())

    async def main():
        request, last = [], asyncio.get_running_loop().create_future()
        request.append(stream(request, last))
        await anext(request[0])
        del request
        gc.collect()
        return await asyncio.wait_for(last, 30)

    assert asyncio.run(main()) == 7


def rescued_target(session):
    """One whose set of ranks only a dead cycle held, until a finalizer brought that back."""
    rescued = []

    class Owner:
        def __del__(self):
            rescued.append(self.target)

    owner = Owner()
    owner.target, owner.itself = session.on(0), owner
    for others in islice(combinations(range(len(session.members)), 6), _MAX_CACHED):
        session.on(others)
    del owner
    gc.collect()
    return rescued[0]


def test_close_knows_the_commands_of_a_target_that_a_finalizer_rescued(gate):
    with oarlock.Session(13) as session:
        rescued_target(session).send(gate.wait)
        with pytest.raises(oarlock.SessionClosed, match="unfinished commands"):
            session.close(0.2)


def test_a_poll_sees_the_commands_of_a_target_that_a_finalizer_rescued(gate):
    with oarlock.Session(13) as session:
        log, target = session.call(Log), rescued_target(session)
        session.send(gate.wait)
        with pytest.raises(TimeoutError):
            log.get(timeout_s=0)
        target.send(Log.add, log, 1)
        gate.open()
        session.sync()
        with contextlib.suppress(TimeoutError):
            assert log.get(timeout_s=0).entries == [1]
