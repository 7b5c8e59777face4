"""Seeded simulation of the monitor: healthy schedules never end, and faulty ones end in time and justly.

OARLOCK_SEEDS=n runs n seeds, and OARLOCK_SEED=n only that one.
"""

import math
import random

import pytest
import rig
from rig_model import Command, Meet, Work, World

from oarlock.errors import Cause, LinkFailed, WorkerLost
from oarlock.membership.messages import Forecast, Report

FOREVER = Work(math.inf)


def everyone(world):
    return tuple(range(world.size))


def ordinary(world, longest_s):
    """A command of work and collectives, in which no rank goes longer than `longest_s` without progress."""
    chance, steps = world.chance, [[] for _ in range(world.size)]
    for _ in range(chance.randint(1, 3)):
        group = tuple(sorted(chance.sample(everyone(world), chance.randint(2, world.size))))
        meet = Meet(chance.choice([everyone(world), group]), star=chance.random() < 0.5)
        for rank in meet.members:
            steps[rank] += [
                Work(chance.choice([0, 0, 0, 0.1, chance.uniform(0, longest_s), longest_s])),
                meet,
            ]
    for rank in everyone(world):
        steps[rank].append(Work(chance.choice([0, 0, 0.3, longest_s]), raises=chance.random() < 0.1))
    return [Command(steps, chance.choice([None, None, 0, 1]))]


def patient(world):
    """Commands that take longer than the stall timeout for a good reason."""
    chance, ranks, meet = world.chance, everyone(world), Meet(everyone(world), world.chance.random() < 0.5)
    slow = chance.choice(ranks)

    def only_slow(work):
        return [[work] if rank == slow else [] for rank in ranks]

    return chance.choice(
        [
            [Command([[*before, meet] for before in only_slow(Work(20, busy=True))])],
            [Command([[meet, *after] for after in only_slow(Work(20, busy=True))])],
            [Command([[meet, Work(15 + chance.random()), meet] for _ in ranks])],
            [Command(only_slow(Work(15))), Command([[meet] for _ in ranks], after_sync_s=0)],
            [*(Command(only_slow(Work(2))) for _ in range(6)), Command([[meet] for _ in ranks])],
            [Command([[meet] for _ in ranks], after_sync_s=20)],
        ]
    )


def each_seed(count):
    for seed in rig.seeds(count):
        yield f"OARLOCK_SEED={seed}", World(random.Random(seed))


@pytest.mark.parametrize("pauses", [False, True], ids=["slow", "paused"])
def test_a_healthy_schedule_never_ends(pauses):
    for seed, world in each_seed(100):
        chance, resume_at = world.chance, 0
        for _ in range(6):
            world.commands += patient(world) if chance.random() < 0.3 else ordinary(world, 1 if pauses else 6)
        while not world.finished:
            if world.now >= resume_at:
                world.halted.clear()
            if pauses and world.now > resume_at + 3 and chance.random() < 0.03:
                host = chance.randrange(len(world.hosts))
                kinds = [("worker", chance.randrange(world.size)), ("host", host), ("link", host)]
                world.halted.add(chance.choice([*kinds, ("relay", host), "controller", "monitor"]))
                resume_at = world.now + 4
            assert world.tick() is None, seed
            assert world.now < 2000, seed
        assert all(world.pongs), seed


def with_odd_steps(world, victim, usual, odd):
    return [odd if rank == victim else usual for rank in everyone(world)]


def stuck_before(world, victim, meet):
    return with_odd_steps(world, victim, [meet], [FOREVER]), "WorkerStuck", [victim], (7, 8)


def stuck_after(world, victim, meet):
    return with_odd_steps(world, victim, [meet], [meet, FOREVER]), "WorkerStuck", [victim], (7, 8.5)


def stuck_behind_a_chain(world, victim, meet):
    middle = (victim + 1) % world.size
    steps = with_odd_steps(world, victim, [Meet(tuple(r for r in everyone(world) if r != victim))], [FOREVER])
    steps[middle] = [Meet(tuple(sorted((victim, middle)))), *steps[middle]]
    return steps, "WorkerStuck", [victim], (7, 8)


def stuck_with_a_full_queue(world, victim, meet):
    world.commands.append(Command([[] for _ in everyone(world)]))
    world.monitor.blame.blocking = [victim]
    return with_odd_steps(world, victim, [], [FOREVER]), "WorkerStuck", [victim], (7, 8)


def skip(world, victim, meet):
    usual, odd = ([Work(world.chance.choice([0, 1]), raises=raises)] for raises in (False, True))
    return with_odd_steps(world, victim, [*usual, meet], odd), "CollectiveMismatch", [victim], (0, 2)


def mismatch(world, victim, meet):
    odd = Meet(meet.members, meet.star, "another allreduce")
    return with_odd_steps(world, victim, [meet], [odd]), "CollectiveMismatch", [victim], (0, 1.5)


def cycle(world, victim, meet):
    ring, steps = world.chance.sample(everyone(world), 3), [[] for _ in everyone(world)]
    for index, rank in enumerate(ring):
        steps[rank] = [Meet(tuple(sorted((rank, ring[(index + way) % 3])))) for way in (1, -1)]
    return steps, "WorkerStuck", ring, (7, 8.5)


def silent_wire(world, victim, meet):
    ends = world.chance.sample([0, victim or 1], 2)
    world.halted.add(("wire", *ends))
    return [[meet] for _ in everyone(world)], "LinkFailed", ends, (7, 8.5)


def run_until_a_verdict(world, seed):
    overdue = world.now + 20
    while not (cause := world.tick()):
        assert world.now < overdue, seed
    return cause


def assert_the_end_is_one_way(world, cause, seed):
    world.halted.clear()
    world.pongs.clear()
    world.monitor.fault(Cause.of(WorkerLost, "a later cause"), world.now)
    assert [world.tick() for _ in range(20)] == [cause] * 20, seed
    assert set(world.pongs) == {None}, seed


@pytest.mark.parametrize(
    "fault",
    [
        stuck_before,
        stuck_after,
        stuck_behind_a_chain,
        stuck_with_a_full_queue,
        skip,
        mismatch,
        cycle,
        silent_wire,
    ],
)
def test_a_fault_in_a_command_is_blamed_on_its_root_in_time(fault):
    for seed, world in each_seed(100):
        chance = world.chance
        world.commands += ordinary(world, 2) + ordinary(world, 2)
        faulty = Command([], after_sync_s=chance.choice([0, 10]))
        world.commands.append(faulty)
        number = len(world.commands)
        while any(worker.done < number - 1 for worker in world.workers):
            assert world.tick() is None, seed
        meet = Meet(everyone(world), star=chance.random() < 0.5)
        faulty.steps, kind, suspects, (earliest_s, latest_s) = fault(
            world, chance.randrange(world.size), meet
        )
        if chance.random() < 0.5:
            world.commands.append(Command([[meet] for _ in everyone(world)]))
        cause = run_until_a_verdict(world, seed)
        assert (cause.kind, cause.rank in suspects, cause.command) == (kind, True, number), (seed, cause)
        # The monitor may not yet have heard of progress that came just before the command.
        assert earliest_s - 0.5 <= world.now - faulty.issued_at <= latest_s, (seed, cause)
        assert ("the model's traceback" in cause.text) == (fault is skip), (seed, cause)
        assert_the_end_is_one_way(world, cause, seed)


@pytest.mark.parametrize("fault", [stuck_before, stuck_after, stuck_behind_a_chain, cycle, silent_wire])
@pytest.mark.parametrize("watcher", ["monitor", "relay", "link"])
def test_a_pause_of_those_who_watch_adds_nothing_to_the_time_of_a_verdict(fault, watcher):
    for seed, world in each_seed(50):
        chance = world.chance
        meet = Meet(everyone(world), star=chance.random() < 0.5)
        steps, kind, suspects, (earliest_s, latest_s) = fault(world, chance.randrange(world.size), meet)
        world.commands.append(command := Command(steps, after_sync_s=1))
        while command.issued_at > world.now:
            assert world.tick() is None, seed
        began, host = world.now, chance.randrange(len(world.hosts))
        world.halted.add(paused := watcher if watcher == "monitor" else (watcher, host))
        while world.now < began + 4:
            assert world.tick() is None, seed
        world.halted.remove(paused)
        cause = run_until_a_verdict(world, seed)
        assert (cause.kind, cause.rank in suspects) == (kind, True), (seed, cause)
        assert earliest_s <= world.now - began <= latest_s, (seed, cause)


@pytest.mark.parametrize("ways", [1, 2])
def test_bytes_from_a_late_third_member_do_not_restart_a_silent_links_clock(ways):
    for seed, world in each_seed(50):
        *ends, late = world.chance.sample(everyone(world), 3)
        world.halted |= set([("wire", *ends), ("wire", *reversed(ends))][:ways])
        meet = Meet(everyone(world))
        world.commands.append(Command(with_odd_steps(world, late, [meet], [Work(4), meet])))
        cause = run_until_a_verdict(world, seed)
        assert (cause.kind, cause.rank in ends) == ("LinkFailed", True), (seed, cause)
        assert 7 <= world.now <= 8, seed


@pytest.mark.parametrize("part", ["worker", "host", "link", "controller"])
def test_silence_at_any_moment_is_blamed_on_the_silent_in_time(part):
    for seed, world in each_seed(100):
        for _ in range(8):
            world.commands += ordinary(world, 1)
        for _ in range(world.chance.randrange(10, 300)):
            assert world.tick() is None, seed
        worker, began = world.chance.choice(world.workers), world.now
        if part == "controller":
            expected = "ControllerLost", None, None
            world.halted.add(part)
        elif part == "worker":
            expected = "WorkerFrozen", worker.rank, worker.host.part.host
            world.halted.add((part, worker.rank))
        else:
            expected = "HostLost", worker.host.part.first, worker.host.part.host
            world.halted.add((part, world.hosts.index(worker.host)))
        cause = run_until_a_verdict(world, seed)
        assert (cause.kind, cause.rank, cause.host) == expected, (seed, cause)
        assert 4.5 <= world.now - began <= 5.5, seed
        assert_the_end_is_one_way(world, cause, seed)


def test_a_death_outranks_the_broken_link_that_was_noticed_first():
    link, death = Cause.of(LinkFailed, "a link broke"), Cause.of(WorkerLost, "a worker died")
    for causes in ([link], [link, death]):
        world = World(random.Random(0))
        for cause in causes:
            assert world.tick() is None
            world.monitor.fault(cause, world.now)
        assert run_until_a_verdict(world, "") == causes[-1]
        assert world.now < 1


def test_a_lease_runs_from_when_its_ping_was_sent_less_the_controllers_silence():
    world = World(random.Random(0))
    world.monitor.hear_controller(1)
    pong = world.monitor.hear_host(world.hosts[0].part, Report(123, []), 4)
    assert (pong.sent_ns, pong.controller_silent_s) == (123, 3)


@pytest.mark.parametrize(("knocked_at", "kind"), [(0.6, "HostLost"), (0.1, "LinkFailed")])
def test_a_frozen_agent_explains_a_dial_that_failed_just_before_its_relay_reported(knocked_at, kind):
    world = World(random.Random(0))
    monitor, part = world.monitor, world.hosts[0].part
    monitor.hear_host(part, Report(1, [], agent_silent_s=6.3), 0)
    monitor.hear_knock(part.first, knocked_at)
    monitor.fault(Cause.of(LinkFailed, "the dial timed out"), 0.8)
    monitor.hear_host(part, Report(2, [], agent_silent_s=6.55), 1)
    assert monitor.judge(1.4).kind == kind


@pytest.mark.parametrize(("left_s", "kind"), [(0.6, "LinkFailed"), (2, "WorkerStuck")])
def test_a_link_that_is_about_to_fail_explains_a_worker_behind_it_that_looks_stuck(left_s, kind):
    world = World(random.Random(0))
    world.commands.append(Command(with_odd_steps(world, 0, [Meet(everyone(world))], [FOREVER])))
    link = Cause.of(LinkFailed, "no bytes got through", host=world.hosts[0].part.host)
    while not (cause := world.tick()):
        world.monitor.hear_doubts([Forecast(link, left_s, "arrives")], world.now)
        assert world.now < 10
    assert cause.kind == kind
