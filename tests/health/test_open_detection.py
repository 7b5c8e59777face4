"""Hangs that are still reported late."""

import pytest

from tests.health.test_simulation import PROMISE_S, each_seed


@pytest.mark.xfail(strict=True, reason="no poll can speak for the first hold, or for the latest")
def test_repeated_holds_of_the_gil_do_not_delay_a_silent_links_error():
    for seed, world in each_seed(20):
        world.ask("controller", 0)
        world.run(began := world.chance.uniform(1, 3))
        world.halt(("requests", "controller"), began)
        for turn in range(40):
            world.halt("gil", began + 1.25 * turn, 1)
        world.run(began + PROMISE_S)
        assert all(worker.cause for worker in world.workers), seed
