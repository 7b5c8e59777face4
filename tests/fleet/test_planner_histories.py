"""The roster and the planner keep their rules in seeded histories, with stand-ins for sessions and hosts."""

import logging
import random
from collections import Counter
from types import SimpleNamespace

import oarlock
from oarlock._controller.placement.suspects import Suspects
from oarlock._controller.supervision import backoff
from oarlock._controller.supervision.blame import Blame
from oarlock._controller.supervision.jobs import Attempt
from oarlock._controller.supervision.planner import Planner
from oarlock._controller.supervision.replica import Replica
from oarlock._controller.supervision.roster import Roster
from oarlock._protocol.spec import Node
from tests.support.sessions import seeds

WIDTH, VERDICT_S = 2, 5


class Host:
    """It has one slot, which the sessions of one family may share."""

    def __init__(self, name):
        self.name, self.draining, self.silent_since, self.sessions = name, False, None, []

    @property
    def is_fit(self):
        return not self.draining and self.silent_since is None


class StandIn:
    """A session, which is its own placement."""

    def __init__(self, hosts, family, is_shadow):
        self.hosts, self.family, self.is_shadow = hosts, family, is_shadow
        self.members = [Node(host.name, "", rank, 1) for rank, host in enumerate(hosts)]
        slots = dict(zip(self.members, hosts, strict=True))
        self._generation = SimpleNamespace(cause=None, meter=SimpleNamespace(), slots=slots)
        self._placement, self.ending, self._replaced = self, None, False
        for host in hosts:
            host.sessions.append(self)

    @property
    def is_draining(self):
        return any(host.draining for host in self.hosts)

    def _is_suspect(self):
        return any(host.silent_since is not None for host in self.hosts)

    def release(self):
        for host in self.hosts:
            host.sessions = [each for each in host.sessions if each is not self]


class World:
    def __init__(self, seed, tally):
        self.rng = rng = random.Random(seed)
        self.tally, self.now = tally, 0.0
        self.roster = Roster(rng.randint(1, 3), rng.randint(0, 1), rng.random() < 0.6)
        self.hosts = [Host(f"h{at}") for at in range(WIDTH * self.roster.replicas_wanted + rng.randint(0, 3))]
        self.builder = SimpleNamespace(
            blame=Blame(Suspects()), is_local=False, is_closed=False, lacks_slots=False, imports_given_up=0
        )
        self.builder.longest_set_up_s = self.builder.longest_import_s = None
        self.planner = Planner(self.roster, self.builder, 300, lambda: (None, ()))

    def pick(self, among):
        return self.rng.choice(among) if (among := list(among)) else None

    def finish(self, job):
        self.planner.finish(job, [], self.now)

    def place(self):
        """Does what the builder and the agents would."""
        if not (attempt := self.pick(each for each in self.planner.attempts if each.nodes is None)):
            return
        old, attempt.session = attempt.session, None
        if loan := attempt.loan:
            kept = [host for node, host in loan.slots.items() if node.host not in loan.leaving]
            kept = kept if all(attempt.lender in host.sessions for host in kept) else None
        else:
            kept = [host for host in old.hosts if host.is_fit] if old else []
        old and old.release()
        free = [host for host in self.hosts if host.is_fit and not host.sessions and host not in (kept or ())]
        if kept is None or len(kept + free) < WIDTH:
            is_quiet = attempt.may_borrow or (attempt.can_wait and attempt.is_spare)
            attempt.error = None if is_quiet else oarlock.FleetFull()
            return self.finish(attempt)
        attempt.session = StandIn((kept + free)[:WIDTH], attempt.family or object(), bool(loan))
        attempt.nodes, attempt.in_users_code_since = attempt.session.members, self.now
        if loan:
            self.tally["rescues" if loan.leaving else "shadows" if attempt.is_spare else "successors"] += 1

    def end_job(self, error=None):
        if not (job := self.pick(each for each in self.planner.jobs if getattr(each, "nodes", True))):
            return
        if isinstance(job, Attempt):
            job.error, session = job.session.ending or error, job.session
            if not job.error:
                job.replica = Replica(session, None, job.version, self.now, family=session.family)
                self.builder.longest_set_up_s = 1
        self.finish(job)

    def end_session(self):
        if session := self.pick(self.planner.discarded):
            session.release()
            self.planner.discarded.remove(session)

    def end_retiree(self):
        if retiree := self.pick(self.roster.retiring):
            self.planner.retired(retiree, bool(retiree.session.ending))

    def fail_set_up(self):
        self.end_job(self.rng.choice([ValueError(), oarlock.ResourceExhausted()]))

    def kill(self):
        roster = self.roster
        among = self.pick([self.pick(self.hosts).sessions, [each.session for each in roster.serving]])
        if not (session := self.pick(among)):
            return
        heirs = [
            each for each in roster.standbys if getattr(roster.replica_of(each), "session", 0) is session
        ]
        before, session.ending = len(roster.serving), oarlock.WorkerLost("", "")
        if heirs:
            self.turn()
            assert len(roster.serving) == before
            self.tally["failovers"] += 1

    def silence(self):
        host = self.pick(self.hosts)
        host.silent_since = self.now if host.silent_since is None else None

    def drain(self):
        self.pick(self.hosts).draining ^= True

    def resize(self):
        self.planner.resize(self.rng.randint(1, len(self.hosts) // WIDTH))

    def replace(self):
        self.roster.note_replacements({self.roster.version + 1})
        self.planner.note_replace()

    def want_second(self):
        self.roster.wants_second = None if self.roster.wants_second else self.pick(self.roster.serving)

    def turn(self):
        roster, planner, now = self.roster, self.planner, self.now
        for host in self.hosts:
            for session in host.sessions if now - (host.silent_since or now) > VERDICT_S else ():
                session.ending = oarlock.HostLost("", "")
        for each in roster.serving:
            each.silent_hosts = {host.name for host in each.session.hosts if host.silent_since is not None}
        planner.shadows.note_silence(now)
        roster.review()
        for each in roster.serving:
            each.session.is_shadow = False
        planner.note_endings([], now)
        planner.review(now)
        planner.next_job([], now)
        planner.is_suspended = False
        self.check()

    def check(self):
        roster, planner = self.roster, self.planner
        used = [host for each in roster.serving for host in each.session.hosts]
        assert len(used) == len(set(used)), "two replicas serve in one slot"
        assert sum(each.nodes is None and not each.loan for each in planner.attempts) <= 1
        known = [each.session for each in (*roster.serving, *roster.standbys, *roster.retiring)]
        known += [each.session for each in planner.attempts if each.session]
        known += roster.spent + planner.discarded
        assert len(known) == len(set(known)) and all({*host.sessions} <= {*known} for host in self.hosts), (
            "a leak"
        )
        assert all(len({each.family for each in host.sessions}) <= 1 for host in self.hosts)
        self.tally["side by side"] += sum(not each.loan for each in planner.attempts) > 1

    def step(self, event, seconds):
        event()
        self.now += seconds
        self.turn()

    def is_settled(self):
        roster, planner, room = self.roster, self.planner, len(self.hosts) // WIDTH
        count = min(roster.replicas_wanted + roster._standbys_wanted, room)
        shadows = [roster.replica_of(each) for each in roster.standbys if roster.replica_of(each)]
        return (
            [each.version for each in roster.serving] == [roster.version] * roster.replicas_wanted
            and Counter(shadows) == Counter(roster.serving * roster.wants_shadows)
            and sum(bool(host.sessions) for host in self.hosts) == WIDTH * count
            and len(roster.serving) + len(roster.standbys) == count + len(shadows)
            and not (roster.retiring or roster.spent or planner.discarded or planner.unreported)
        )

    def run(self):
        progress = [self.place, self.end_job, self.end_session, self.end_retiree]
        trouble = [self.kill, self.kill, self.fail_set_up, self.silence, self.drain, self.resize]
        for event in self.rng.choices([*progress * 8, *trouble, self.replace, self.want_second], k=100):
            self.step(event, self.rng.choice([0.01, 0.1, 0.5]))
        self.roster.wants_second = None
        for host in self.hosts:
            host.draining, host.silent_since = False, None
        for event in progress * 50:
            self.step(event, 0.3)
            if self.is_settled():
                return
        raise AssertionError("it did not settle")


def test_no_history_shares_a_slot_between_replicas_leaks_one_or_leaves_a_replica_or_its_shadow_out(
    monkeypatch, caplog
):
    caplog.set_level(logging.CRITICAL, "oarlock")
    tally = Counter()
    for seed in seeds(2000):
        print("seed", seed)
        monkeypatch.setattr(backoff, "_random", random.Random(seed))
        World(seed, tally).run()
    kinds = "shadows", "rescues", "successors", "failovers", "side by side"
    assert len(seeds(2000)) < 2000 or min(tally[each] for each in kinds) > 200, tally
