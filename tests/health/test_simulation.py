"""Seeded simulation of whole generations: healthy ones never end, and the rest end in time.

OARLOCK_SEEDS=n runs n seeds, and OARLOCK_SEED=n only that one.
"""

import math
import random

import pytest

from tests.support import sessions as rig
from tests.support.health_model import Behind, Command, Meet, Work, World

PROMISE_S = 10
FOREVER = Work(math.inf)


def each_seed(count, **options):
    for seed in rig.seeds(count):
        yield f"OARLOCK_SEED={seed}", World(random.Random(seed), **options)


def ordinary(world, longest_s):
    """A command of work and collectives, in which no rank goes longer than `longest_s` without progress."""
    chance, steps = world.chance, [[] for _ in world.everyone]
    for _ in range(chance.randint(1, 3)):
        group = tuple(sorted(chance.sample(world.everyone, chance.randint(2, world.size))))
        meet = Meet(chance.choice([world.everyone, group]), star=chance.random() < 0.5)
        for rank in meet.members:
            steps[rank] += [
                Work(chance.choice([0, 0, 0, 0.1, chance.uniform(0, longest_s), longest_s])),
                meet,
            ]
    for rank in world.everyone:
        steps[rank].append(Work(chance.choice([0, 0, 0.3, longest_s]), raises=chance.random() < 0.1))
    return [Command(steps, chance.choice([None, None, 0, 1]))]


def odd_one(world, victim, usual, odd):
    return [odd if rank == victim else usual for rank in world.everyone]


def patient(world):
    """Commands that take longer than the stall timeout for a good reason."""
    chance, meet = world.chance, Meet(world.everyone, world.chance.random() < 0.5)
    slow, busy = chance.choice(world.everyone), Work(20, busy=True)
    return chance.choice(
        [
            [Command(odd_one(world, slow, [meet], [busy, meet]))],
            [Command(odd_one(world, slow, [meet], [meet, busy]))],
            [Command(odd_one(world, slow, [meet], [*[Work(4, busy=True), Work(0.1)] * 4, meet]))],
            [Command([[meet, Work(15 + chance.random()), meet] for _ in world.everyone])],
            [Command(odd_one(world, slow, [], [Work(15)])), Command([[meet]] * world.size, after_sync_s=0)],
            [
                *(Command(odd_one(world, slow, [], [Work(1)])) for _ in range(12)),
                Command([[meet]] * world.size),
            ],
            [Command([[meet]] * world.size, after_sync_s=20)],
        ]
    )


def processes(world):
    return ["store", *(holder.name for holder in world.holders)]


def links(world):
    hosts = range(len(world.hosts))
    found = [(way, end) for way in ("up", "down") for end in (*hosts, "controller", "heartbeat")]
    found += [(kind, host) for kind in ("verdict", "commands") for host in hosts]
    return [*found, ("wire", *world.chance.sample(world.everyone, 2))]


def anything(world):
    """The store and the controller as often as all the rest, since they are where second faults hurt."""
    choose = world.chance.choice
    return choose([choose(["store", "controller", "gil"]), choose(processes(world)), choose(links(world))])


def mortal(world):
    host = world.chance.randrange(len(world.hosts))
    return world.chance.choice(["controller", ("relay", host), ("agent", host)])


def no_pauses(world, at):
    return 60


def any_number_within_4_s(world, at):
    for _ in range(world.chance.randint(1, 6)):
        start = world.chance.choice([0, world.chance.uniform(0, 4)])
        world.halt(
            anything(world), at + start, world.chance.choice([4 - start, world.chance.uniform(0, 4 - start)])
        )
    return 4


def two_processes_in_turn(world, at):
    """Each pause is short enough alone, and the second begins just before the first ends."""
    first, second = world.chance.sample(processes(world), 2)
    world.halt(first, at, 3.5)
    world.halt(second, at + 3.3, 3.5)
    return 7


def a_held_gil_and_a_pause(world, at):
    world.halt("gil", at, 30)
    world.halt(world.chance.choice(processes(world)), at + world.chance.uniform(0, 29), 4)
    return 34


@pytest.mark.parametrize(
    ("pauses", "longest_s"),
    [(no_pauses, 6), (any_number_within_4_s, 3), (two_processes_in_turn, 0.5), (a_held_gil_and_a_pause, 3)],
)
def test_a_healthy_generation_never_ends(pauses, longest_s):
    for seed, world in each_seed(25, streams=2):
        chance, next_at = world.chance, 1
        for client in (world.controller, *world.workers):
            world.ask(client.name, 0)
        for commands in world.streams:
            for _ in range(4):
                commands += patient(world) if chance.random() < 0.3 else ordinary(world, longest_s)
        while not world.finished:
            if world.now >= next_at:
                next_at += pauses(world, world.now) + chance.uniform(7, 10)
            world.tick()
            assert not world.cause, (seed, world.now, world.faults[-6:])
            assert world.now < 2000, seed


def stuck_before(world, victim, meet):
    return odd_one(world, victim, [meet], [FOREVER]), "WorkerStuck", [victim], (7, 8.5)


def stuck_inside(world, victim, meet):
    odd = Meet(meet.members, meet.star, hangs=True)
    return odd_one(world, victim, [meet], [odd]), "WorkerStuck", [victim], (7, 8.5)


def stuck_after(world, victim, meet):
    return odd_one(world, victim, [meet], [meet, FOREVER]), "WorkerStuck", [victim], (7, 8.7)


def stuck_waiting_for_keys(world, victim, meet):
    return odd_one(world, victim, [meet], [Work(math.inf, for_keys=True)]), "WorkerStuck", [victim], (7, 8.5)


def stuck_behind_a_chain(world, victim, meet):
    middle = (victim + 1) % world.size
    steps = odd_one(world, victim, [Meet(tuple(r for r in world.everyone if r != victim))], [FOREVER])
    steps[middle] = [Meet(tuple(sorted((victim, middle)))), *steps[middle]]
    return steps, "WorkerStuck", [victim], (7, 8.5)


def stuck_on_another_stream(world, victim, meet):
    """That command has been running for a while, unharmed, when somebody first needs it."""
    world.streams[1].append(Command(odd_one(world, victim, [], [FOREVER])))
    return odd_one(world, victim, [meet], [Behind(1, 1), meet]), "WorkerStuck", [victim], (7, 8.5)


def stuck_with_a_full_queue(world, victim, meet):
    world.controller.full_queue = [victim], world.commands[-1]
    return odd_one(world, victim, [], [FOREVER]), "WorkerStuck", [victim], (7, 8.5)


def skip(world, victim, meet):
    usual, odd = ([Work(world.chance.choice([0, 1]), raises=raises)] for raises in (False, True))
    return odd_one(world, victim, [*usual, meet], odd), "CollectiveMismatch", [victim], (0, 2)


def mismatch(world, victim, meet):
    odd = Meet(meet.members, meet.star, "another allreduce")
    return odd_one(world, victim, [meet], [odd]), "CollectiveMismatch", [victim], (0, 1.5)


def cycle(world, victim, meet):
    ring, steps = world.chance.sample(world.everyone, 3), [[] for _ in world.everyone]
    for index, rank in enumerate(ring):
        steps[rank] = [Meet(tuple(sorted((rank, ring[(index + way) % 3])))) for way in (1, -1)]
    return steps, "WorkerStuck", ring, (7, 8.5)


def silent_wire(world, victim, meet):
    ends = world.chance.sample([0, victim or 1], 2)
    world.halt(("wire", *ends), world.now)
    return [[meet]] * world.size, "LinkFailed", ends, (7, 8.5)


HANGS = [
    stuck_before,
    stuck_inside,
    stuck_after,
    stuck_waiting_for_keys,
    stuck_behind_a_chain,
    stuck_on_another_stream,
    stuck_with_a_full_queue,
    skip,
    mismatch,
    cycle,
    silent_wire,
]


def run_up_to(hang, world, seed):
    """Returns once the faulty command has been issued, with what `hang` expects."""
    chance = world.chance
    world.commands += ordinary(world, 1)
    while not world.finished:
        world.tick()
    world.commands.append(faulty := Command([], after_sync_s=chance.choice([0.5, 10])))
    meet = Meet(world.everyone, star=chance.random() < 0.5)
    faulty.steps, *expected = hang(world, chance.randrange(world.size), meet)
    if chance.random() < 0.5 and hang is not stuck_with_a_full_queue:
        world.commands.append(Command([[meet]] * world.size))
    while faulty.issued_at > world.now:
        world.tick()
    assert not world.cause, seed
    return expected


@pytest.mark.parametrize("hang", HANGS)
def test_a_hang_is_blamed_on_its_root_and_everybody_names_the_same_cause(hang):
    for seed, world in each_seed(30, streams=2):
        kind, suspects, (earliest_s, latest_s) = run_up_to(hang, world, seed)
        began = world.now
        world.run(began + PROMISE_S)
        cause = world.monitor.cause
        assert cause and (cause.kind, cause.rank in suspects) == (kind, True), (seed, cause)
        assert earliest_s - 0.3 <= world.verdict_at - began <= latest_s, (seed, cause)
        assert ("the traceback" in cause.text) == (hang is skip), (seed, cause)
        assert ("the stack" in cause.text) == (kind == "WorkerStuck"), (seed, cause)
        assert {holder.cause for holder in world.holders} == {cause}, seed


def add_faults(world, began):
    """Any number, at any moments, each for a while or for good."""
    for _ in range(world.chance.choice([1, 2, 3, 5, 8])):
        lasts_s = world.chance.choice([math.inf, math.inf, 4, world.chance.uniform(0, 6)])
        world.halt(anything(world), began + world.chance.uniform(0, 9), lasts_s)
    for _ in range(world.chance.choice([0, 0, 1, 2])):
        world.kill(mortal(world), began + world.chance.uniform(0, 9))


def assert_everybody_knows_in_time(world, began, seed):
    """All who can run, that is. A process that was paused has half a second, from when it wakes."""
    world.run(began + PROMISE_S)
    for _ in range(12):
        paused = {what for what, start, end in world.faults if start <= world.now < end + 0.5}
        paused |= {"controller"} if "gil" in paused else set()
        late = [each.name for each in world.holders if not each.cause and each.name not in paused]
        assert not late, f"{seed}: {late} do not know at {world.now}, after {world.faults}"
        world.run(world.now + 0.5)
    for worker in (each for each in world.workers if all(each.name != fault[0] for fault in world.faults)):
        assert worker.ended_at <= worker.host.killed_at - 0.5, f"{seed}: {worker.name} is killed untold"
    if world.controller.cause:
        assert world.last_start_at <= max(world.controller.fence_at, world.controller.ended_at), seed


@pytest.mark.parametrize("hang", HANGS)
def test_no_number_of_further_faults_delays_the_error(hang):
    for seed, world in each_seed(40, streams=2):
        run_up_to(hang, world, seed)
        # The clock starts when somebody waits, so first let the command get to where it hangs.
        world.run(world.now + 1.2 * (hang is skip) + 0.5 * (hang is stuck_after) + 0.2)
        add_faults(world, began := world.now)
        assert_everybody_knows_in_time(world, began, seed)


def test_no_number_of_further_faults_keeps_a_death_from_the_workers():
    for seed, world in each_seed(200, streams=2):
        world.commands += [Command([[Work(0.1)]] * world.size) for _ in range(300)]
        world.run(began := world.chance.uniform(1, 3))
        world.kill(mortal(world), began)
        world.halt(anything(world), began - 0.1)
        add_faults(world, began)
        assert_everybody_knows_in_time(world, began, seed)


def held_s(world, holds):
    """Until the controller can read its links, an answer may be lying in one. So its holds must end."""
    world.faults = [fault for fault in world.faults if holds or fault[0] != "gil"]
    world.faults = [(w, start, min(end, start + 20) if w == "gil" else end) for w, start, end in world.faults]
    return sum(end - start for what, start, end in world.faults if what == "gil")


@pytest.mark.parametrize("holds", [False, True], ids=["without holds", "with holds"])
def test_no_number_of_further_faults_delays_the_error_after_a_silence(holds):
    for seed, world in each_seed(300, streams=2):
        world.commands += [Command([[Work(0.1)]] * world.size) for _ in range(300)]
        world.run(began := world.chance.uniform(1, 3))
        ends = [*range(len(world.hosts)), "controller", "heartbeat"]
        cut = world.chance.choice(["up", "down"]), world.chance.choice(ends)
        world.halt(world.chance.choice([cut, world.chance.choice(processes(world))]), began)
        add_faults(world, began)
        assert_everybody_knows_in_time(world, began + (cut[1] == "controller" and held_s(world, holds)), seed)


@pytest.mark.parametrize("holds", [False, True], ids=["without holds", "with holds"])
def test_no_number_of_further_faults_delays_the_error_after_a_silent_store_link(holds):
    for seed, world in each_seed(200):
        chance = world.chance
        client = chance.choice([world.controller, chance.choice(world.workers)]).name
        world.ask(client, 0)
        world.run(began := chance.uniform(1, 3))
        world.halt(("requests", client), began)
        for _ in range(chance.randint(1, 3)):
            world.halt(client, began + chance.uniform(0, 8), chance.uniform(0, 4))
        world.halt("store", began + chance.uniform(5, 12))
        if chance.random() < 0.5:
            add_faults(world, began)
        assert_everybody_knows_in_time(world, began + (client == "controller" and held_s(world, holds)), seed)


@pytest.mark.parametrize(
    "link", [("requests", "controller"), ("down", "controller"), ("commands", 0)], ids=str
)
def test_a_gil_that_is_taken_again_and_again_does_not_hide_a_silent_link(link):
    for seed, world in each_seed(20):
        world.ask("controller", 0)
        world.run(began := world.chance.uniform(1, 3))
        world.halt(link, began)
        for turn in range(40):
            world.halt("gil", began + 1.25 * turn, 1)
        world.run(began + PROMISE_S + 2 * (link[0] == "requests"))  # test_open_detection.py has the 2 s.
        assert all(worker.cause for worker in world.workers), seed
