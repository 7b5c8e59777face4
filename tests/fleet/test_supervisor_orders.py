"""The roster and a rollout keep their promises in seeded orders of events, with stand-ins for sessions."""

import random
from collections import Counter
from types import SimpleNamespace

from oarlock._controller.supervision.blocks import Gate
from oarlock._controller.supervision.replica import Replica, Update
from oarlock._controller.supervision.rollout import Rollout
from oarlock._controller.supervision.roster import Roster


class StandIn:
    def __init__(self, host, weights):
        self.members, self._placement = [SimpleNamespace(host=host)], SimpleNamespace(is_draining=False)
        self.ending, self.is_silent, self.weights = None, False, weights
        self._is_suspect = lambda: self.is_silent
        self._generation = SimpleNamespace(cause=None, meter=SimpleNamespace())


class World:
    """Weights are numbers that only rise, and None while an update has half changed them."""

    def __init__(self, seed, tally):
        self.rng, self.tally = random.Random(seed), tally
        self.roster = Roster(self.rng.randint(1, 4), self.rng.randint(0, 2))
        self.rollout = self.running = None
        self.building, self.blocks = [], []
        self.now = self.confirmed = self.newest_seen = self.pending = 0

    def any_session(self):
        replicas = self.roster.serving + self.roster.standbys
        return self.rng.choice(replicas).session if replicas else StandIn(0, 0)

    def begin_set_up(self):
        roster = self.roster
        if roster.missing > len(self.building):
            session = StandIn(self.rng.randrange(6), self.confirmed)
            self.building.append(Replica(session, None, roster.version, self.now, roster.latest))

    def end_set_up(self):
        if self.building:
            self.roster.standbys.append(self.building.pop(self.rng.randrange(len(self.building))))

    def enter(self):
        if replica := self.roster.pick(self.rng.choice([None, 1, 2])):
            weights = replica.session.weights
            assert weights == self.confirmed or (self.rollout and weights == self.pending)
            assert weights >= self.newest_seen
            self.newest_seen = weights
            replica.blocks.add(gate := Gate())
            self.blocks.append((gate, replica.session, weights))
            self.tally["blocks"] += 1

    def leave(self):
        if self.blocks:
            gate, session, weights = self.blocks.pop(self.rng.randrange(len(self.blocks)))
            assert session.weights == weights and (session.ending or session not in self.roster.spent)
            gate.end(None)

    def update(self):
        if not self.rollout:
            self.rollout, self.pending = Rollout(self.roster, Update(id), 40, 40), self.pending + 1

    def end_run(self):
        if self.running and not self.running.ending:
            self.running.weights, self.running = self.pending, None
            assert self.rollout.run.try_to("succeed")
            self.rollout.end_run()

    def fail_update(self):
        if self.rollout:
            self.rollout.fail(ValueError())

    def kill(self):
        self.any_session().ending = OSError()

    def drain(self):
        self.any_session()._placement.is_draining = True

    def silence(self):
        self.any_session().is_silent ^= True

    def resize(self):
        self.roster.replicas_wanted = self.rng.randint(1, 4)

    def replace(self):
        self.roster.version += 1
        self.roster.replacements = {self.roster.version}

    def step(self, event):
        event()
        self.now += 1
        self.roster.review()
        if not (rollout := self.rollout):
            return self.roster.keep_only_latest()
        if not rollout.is_over and (replica := rollout.advance(self.now, may_finish=self.rng.random() < 0.7)):
            assert not self.running and rollout.run.try_to("begin")
            self.running, replica.session.weights = replica.session, None
        if rollout.is_over:
            self.confirmed = self.newest_seen = self.confirmed if rollout.error else self.pending
            self.rollout = self.running = None
            self.tally["failed" if rollout.error else "succeeded"] += 1

    def run(self):
        progress = [self.begin_set_up, self.end_set_up, self.leave, self.end_run]
        trouble = [self.fail_update, self.kill, self.drain, self.silence, self.resize, self.replace]
        for event in self.rng.choices([*progress, self.enter, self.update] * 6 + trouble, k=300):
            self.step(event)
        for event in progress * 40:
            self.step(event)
        roster = self.roster
        assert not (self.rollout or roster.missing) and len(roster.open) == roster.replicas_wanted
        assert len({each.seat for each in roster.open}) == len(roster.open)
        for each in roster.serving + roster.standbys:
            assert (each.session.weights, each.version) == (self.confirmed, roster.version)


def test_no_order_of_events_serves_old_or_half_changed_weights_or_leaves_a_replica_out():
    tally = Counter()
    for seed in range(200):
        print("seed", seed)
        World(seed, tally).run()
    assert min(tally[each] for each in ("blocks", "failed", "succeeded")) > 100
