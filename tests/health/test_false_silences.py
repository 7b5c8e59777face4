"""A sound session never looks silent. Tests with `no_switch_on_silence` count on these for that."""

import random
import time

import pytest

from oarlock._controller.commands import links
from oarlock._protocol.timing import PING_S
from tests.health.test_scenarios import SUM, late
from tests.support import sessions as rig
from tests.support.fleet import until
from tests.support.health_model import Command, World


def suspicions(steps, halt=None):
    """When the controller had one, in 20 s of a simulated clock."""
    world = World(random.Random(0), (2, 1, 1), streams=2, stall_timeout_s=60)
    if steps is not None:
        world.commands.append(Command([steps.get(rank, [SUM]) for rank in range(4)], after_sync_s=2))
    if halt:
        world.halt(halt[0], 3, halt[1])
    times = []
    for tick in range(1, 401):
        world.run(tick / 20)
        times += [tick / 20] * world.controller.is_suspect
    assert not world.cause
    return times


@pytest.mark.parametrize("steps", [None, {}, late(15)], ids=["idle", "a sum", "a long request"])
def test_a_sound_generation_is_suspect_at_no_moment(steps):
    assert not suspicions(steps)


@pytest.mark.parametrize("what", ["store", ("relay", 1), ("worker", 3)], ids=str)
def test_a_pause_of_one_ping_is_no_silence_but_one_of_two_seconds_is(what):
    assert not suspicions({}, (what, PING_S)) and suspicions({}, (what, 2))


def test_neither_idleness_nor_a_long_request_makes_a_real_session_silent(gate):
    """A stall may cause a silence here, but that passes. One for want of traffic would last."""
    with rig.open_session(2, (1, 1)) as session:
        for begin in (bool, lambda: session.send(lambda: gate.wait())):
            begin()
            time.sleep(links._SUSPECT_S + 2 * PING_S)
            until(lambda: not session._is_suspect(), 30)
        gate.open()
