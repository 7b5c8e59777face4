"""Routing tells a bad replica from bad requests in seeded histories, with stand-ins for sessions."""

import heapq
import itertools
import random

import pytest

from oarlock._controller.supervision.blocks import Gate
from oarlock._controller.supervision.failing import Failing
from oarlock._controller.supervision.replica import Replica
from oarlock._controller.supervision.roster import Roster
from oarlock._controller.supervision.supervisor import _hand_over
from tests.fleet.test_supervisor_orders import StandIn

TURN_S, BAD_KEY = 0.05, 0


@pytest.fixture(autouse=True)
def quiet(monkeypatch):
    monkeypatch.setattr("oarlock._controller.supervision.failing._log.disabled", True)
    monkeypatch.setattr("oarlock._controller.supervision.blocks.Blocks.note_caller", lambda *_: None)
    monkeypatch.setattr("oarlock._controller.supervision.supervisor.note_inside", bool)


class Service:
    """Requests arrive at random. A few keys are far busier than the rest, and failures are quick."""

    def __init__(self, seed):
        print("seed", seed)
        self.rng = rng = random.Random(seed)
        self.roster, self.failing = Roster(rng.choice([2, 3, 3, 5, 8]), 0), Failing()
        self.rate, self.work_s = rng.choice([40, 100]), rng.choice([0.005, 0.2])
        self.has_keys, self.catches = rng.random() < 0.5, rng.random() < 0.3
        self.strays = not self.catches and seed % 2  # Another thread gets the error, and passes it on.
        self.now, self.ends, self.order, self.failed_at, self.fewest = 0.0, [], itertools.count(), [], 99
        self.turn()

    def turn(self):
        roster = self.roster
        self.failing.review(roster, self.now)
        for _ in range(roster.missing):
            session = StandIn(str(next(self.order)), 0)
            session._streams = session.exclusive = session
            roster.standbys.append(Replica(session, None, 0, self.now))
        roster.review()
        roster.publish()
        self.fewest = min(self.fewest, sum(not each.is_shunned for each in roster.serving))

    def run(self, duration_s, fails, bad_share=0.0):
        rng, end = self.rng, self.now + duration_s
        next_turn = self.now + TURN_S
        while self.now < end:
            self.now += rng.expovariate(self.rate)
            while self.ends and self.ends[0][0] < self.now:
                _, _, gate, replica, has_failed = heapq.heappop(self.ends)
                if has_failed:
                    (replica.blocks.stray_errors if self.strays else gate.errors).append(None)
                gate.end(ValueError if has_failed and not self.catches else None)
            if self.now > next_turn:
                next_turn = self.now + TURN_S
                self.turn()
            key = BAD_KEY if rng.random() < bad_share else int(rng.paretovariate(1))
            replica = self.roster.pick(key_hash := key if self.has_keys else None)
            replica.blocks.add(gate := Gate())
            _hand_over(replica, gate, key_hash)
            if has_failed := key == BAD_KEY or fails(replica):
                self.failed_at.append(self.now)
            ends_at = self.now + (0.001 if has_failed else self.work_s * rng.uniform(0.5, 1.5))
            heapq.heappush(self.ends, (ends_at, next(self.order), gate, replica, has_failed))

    def busiest(self):
        return self.roster.pick(1) if self.has_keys else self.roster.serving[0]

    @property
    def ejected(self):
        return [replica for _, replica in self.roster.endings]


def test_a_replica_that_fails_everything_is_replaced_and_fails_under_1_percent_after_2_s():
    for seed in range(400):
        service = Service(seed)
        service.run(service.rng.choice([0, 1]), lambda _: False)
        broken, began = service.busiest(), service.now
        service.run(8, lambda replica, broken=broken: replica is broken)
        assert service.ejected == [broken]
        assert sum(at > began + 2 for at in service.failed_at) < 0.01 * 6 * service.rate


def test_a_replica_that_fails_a_third_is_replaced():
    for seed in range(50):
        service = Service(seed)
        rng, broken = service.rng, service.busiest()
        service.run(60, lambda replica, rng=rng, broken=broken: replica is broken and rng.random() < 1 / 3)
        assert service.ejected == [broken]


def test_a_replica_that_fails_only_its_few_steps_among_many_small_requests_is_replaced():
    for seed in range(10):
        service = Service(seed)
        service.rate, service.work_s, service.has_keys = 2000, 0.001, False
        service.strays = service.catches = seed % 2  # Results are read after their blocks.
        service.run(1, lambda _: False)
        rng, broken = service.rng, service.busiest()
        while not service.ejected and service.now < 20:
            service.run(1, lambda replica, rng=rng, broken=broken: replica is broken and rng.random() < 0.01)
        assert service.ejected == [broken]


@pytest.mark.parametrize("trouble", ["one key", "all fail now and then", "all fail for a while"])
def test_bad_requests_cost_no_replica_and_half_stay_trusted(trouble):
    for seed in range(200):
        service = Service(seed)
        rng, share = service.rng, service.rng.choice([0.02, 0.3, 0.9, 1])
        service.run(1, lambda _: False)
        if trouble == "one key":
            service.run(5, lambda _: False, share)
        else:
            share = 1 if trouble == "all fail for a while" else share
            service.run(5, lambda _, rng=rng, share=share: rng.random() < share)
        service.run(6, lambda _: False)
        assert not service.ejected and 2 * service.fewest >= service.roster.replicas_wanted
        assert not any(each.is_shunned for each in service.roster.serving)
