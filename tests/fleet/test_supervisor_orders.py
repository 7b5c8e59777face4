"""The roster and a rollout keep their promises in seeded orders of events, with stand-ins for sessions."""

import math
import random
from collections import Counter
from types import SimpleNamespace

import pytest

from oarlock._controller.supervision.blocks import Gate
from oarlock._controller.supervision.kept_updates import Preparation, Update
from oarlock._controller.supervision.replica import Replica
from oarlock._controller.supervision.rollout import Rollout
from oarlock._controller.supervision.roster import Roster


class StandIn:
    def __init__(self, host, weights):
        self.members, self._placement = [SimpleNamespace(host=host)], SimpleNamespace(is_draining=False)
        self.ending, self.is_silent, self.weights, self.generation = None, False, weights, ""
        self._is_suspect = lambda: self.is_silent
        results = SimpleNamespace(failures=SimpleNamespace(counts=[0], latest=None))
        self._generation = SimpleNamespace(cause=None, meter=SimpleNamespace(), results=results)


class World:
    """Weights are numbers that only rise, and None while an update has half changed them."""

    def __init__(self, seed, tally):
        self.rng, self.tally = random.Random(seed), tally
        self.roster = Roster(self.rng.randint(1, 6), self.rng.randint(0, 2))
        self.rollout, self.has_waiters = None, False
        self.building, self.blocks, self.running, self.touched = [], [], [], []
        self.now = self.confirmed = self.newest_seen = self.pending = self.kills = 0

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
        self.has_waiters = not (replica := self.roster.pick(self.rng.choice([None, 1, 2])))
        if replica:
            assert not replica.ejection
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
            update = Update(id, preparation=self.rng.choice([None, Preparation(id)]))
            self.rollout, self.pending = Rollout(self.roster, update, 40, 40), self.pending + 1
            self.touched, self.kills, self.is_proven = [], 0, False

    def end_run(self, error=None):
        if not self.running:
            return
        replica, run, is_preparation = self.running.pop(self.rng.randrange(len(self.running)))
        if is_preparation:
            run.gate.end(None)
        if error or replica.session.ending:
            run.error = replica.session.ending or error
        elif run.try_to("succeed"):
            if is_preparation:
                run.args = (replica,)
            else:
                replica.session.weights, self.is_proven = self.pending, True

    def fail_run(self):
        self.end_run(ValueError())

    def fail_update(self):
        if self.rollout:
            self.rollout.fail(ValueError())

    def kill(self):
        self.any_session().ending, self.kills = OSError(), self.kills + 1

    def eject(self):
        if replicas := self.roster.serving + self.roster.standbys:
            self.rng.choice(replicas).eject("it is bad")

    def refuse_second(self):
        if self.roster.wants_second:
            self.roster.wants_second, self.roster.second_error = None, MemoryError()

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
        if rollout := self.rollout:
            if not rollout.is_over:
                self.roster.drop_unfit_for(rollout.update)
                rollout.collect()
        else:
            self.roster.keep_only_latest()
        self.roster.review()
        self.roster.publish()
        if rollout and not rollout.is_over:
            may_finish = self.rng.random() < 0.7
            for start in rollout.advance(self.now, may_finish=may_finish, has_waiters=self.has_waiters):
                self.begin(*start)
                self.running.append(start)
            self.tally["wanted a second"] += bool(self.roster.wants_second)
        if rollout and rollout.is_over:
            assert not self.roster.wants_second
            is_loss = isinstance(rollout.error, OSError) and not isinstance(rollout.error, TimeoutError)
            assert not (is_loss and self.is_proven and self.kills < 3)
            self.tally["outlived a loss"] += any(each.ending for each in self.touched) and not rollout.error
            self.confirmed = self.newest_seen = self.confirmed if rollout.error else self.pending
            self.rollout, self.running = None, []
            self.tally["failed" if rollout.error else "succeeded"] += 1

    def begin(self, replica, run, is_preparation):
        if not is_preparation:
            assert run.try_to("begin") and run.args == ((replica,) if self.rollout.update.preparation else ())
            assert self.is_proven or all(each.ending for each in self.touched)
            replica.session.weights = None
            self.touched.append(replica.session)

    def run(self):
        progress = [self.begin_set_up, self.end_set_up, self.leave, self.end_run]
        trouble = [self.fail_update, self.fail_run, self.kill, self.eject, self.refuse_second]
        trouble += [self.drain, self.silence, self.resize, self.replace]
        for event in self.rng.choices(
            [*progress, self.end_run, self.enter, self.update] * 6 + trouble, k=300
        ):
            self.step(event)
        for event in progress * 40:
            self.step(event)
        roster = self.roster
        assert not (self.rollout or roster.missing) and len(roster.open) == roster.replicas_wanted
        assert len({each.seat for each in roster.open}) == len(roster.open)
        for each in roster.serving + roster.standbys:
            assert (each.session.weights, each.version) == (self.confirmed, roster.version)


@pytest.mark.parametrize("first", range(0, 2000, 500))
def test_no_order_of_events_serves_old_or_half_changed_weights_or_leaves_a_replica_out(first):
    tally = Counter()
    for seed in range(first, first + 500):
        print("seed", seed)
        World(seed, tally).run()
    assert min(tally[each] for each in ("blocks", "failed", "succeeded")) > 100
    assert min(tally["outlived a loss"], tally["wanted a second"]) > 10


@pytest.mark.parametrize("count", [2, 3, 4, 7, 32, 200])
def test_an_update_takes_three_rounds_at_most_and_half_of_the_replicas_stay_open(count):
    roster = Roster(count, 0)
    roster.standbys = [Replica(StandIn(host, 0), None, 0, 0) for host in range(count)]
    roster.review()
    rollout, waves = Rollout(roster, Update(id), math.inf, math.inf), []
    while starts := rollout.advance(0, may_finish=True):
        assert len(roster.open) >= count // 2
        waves.append(len(starts))
        assert all(run.try_to("begin") and run.try_to("succeed") for _, run, _ in starts)
        rollout.collect()
    assert roster.latest is rollout.update and waves[0] == 1 and len(waves) <= 3 and sum(waves) == count


@pytest.mark.parametrize("count", [2, 3, 8])
def test_one_long_request_holds_up_only_its_own_replica_which_is_replaced_in_the_end(count):
    for index in range(count):
        roster = Roster(count, 0)
        roster.standbys = [Replica(StandIn(str(host), 0), None, 0, 0) for host in range(count)]
        roster.review()
        held, rollout = roster.serving[index], Rollout(roster, Update(id), 60, 300)
        brief = [Gate() for _ in range(count)]
        for each, gate in zip(roster.serving, brief, strict=True):
            each.blocks.add(Gate() if each is held else gate)
        for now in range(100):
            rollout.collect()
            roster.review()
            for _, run, _ in [] if rollout.is_over else rollout.advance(now, may_finish=True):
                assert run.try_to("begin") and run.try_to("succeed")
            while not now and brief:
                brief.pop().end(None)
            assert len(roster.open) >= (count // 2 if now < 6 else count - 1)
            assert now < 6 or (roster.shown is rollout.update and (held in roster.serving or now > 60))
        assert roster.latest is rollout.update and "held an update up" in str(held.ejection)


@pytest.mark.parametrize("count", [1, 2])
def test_with_no_request_waiting_only_a_lone_replicas_long_block_brings_a_second_session(count):
    roster = Roster(count, 0)
    roster.standbys = [Replica(StandIn(str(host), 0), None, 0, 0) for host in range(count)]
    roster.review()
    rollout = Rollout(roster, Update(id), 60, 300)
    for each in roster.serving:
        each.blocks.add(Gate())
    for now in range(61):
        assert not rollout.advance(now, may_finish=True) and not rollout.is_over
        assert bool(roster.wants_second) == (count == 1 and now > 31)
