"""A link that is slow, but moves, gets nobody blamed, and does not let the end come late."""

import random

import pytest

from tests.support.health_model import Command, Work, World


def delay(link, delay_s):
    link.send = lambda message: link.queue.append((link.world.now + delay_s, message))


@pytest.mark.parametrize("delay_s", [0.5, 1, 1.5])
@pytest.mark.parametrize("cut_at", [15 + step / 4 for step in range(8)])
def test_no_command_starts_after_the_fence_when_a_slow_link_is_cut(delay_s, cut_at):
    world = World(random.Random(0), (2, 1))
    world.commands += [Command([[Work(0.05)]] * world.size) for _ in range(600)]
    controller = world.controller
    delay(controller.up, delay_s), delay(controller.heartbeats, delay_s)
    world.run(cut_at)
    assert not world.cause and world.last_start_at > cut_at - 1
    world.halt("controller", cut_at)  # What it has sent still arrives.
    world.run(cut_at + 10)
    assert cut_at < world.last_start_at <= controller.fence_at
