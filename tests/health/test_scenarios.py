"""Scripted faults at chosen moments, on a simulated clock. Three hosts have ranks 0 and 1, 2, and 3."""

import math
import random
from unittest.mock import Mock

import pytest

from oarlock._health import store_process
from oarlock._health.lease import LeaseHolder
from oarlock._health.obligations import PeerClock
from oarlock._health.stream_history import StreamHistory
from oarlock._io.byte_stream import socket_pair
from oarlock._io.frames import pack
from oarlock._os.clocks import Pauses, RunningClock, now_s
from oarlock._protocol.health import (
    ControllerReport,
    Ended,
    Fault,
    FullQueue,
    HostReport,
    Lease,
    Stack,
    StreamReport,
    Wait,
    WorkerReport,
)
from oarlock.errors import Cause, LinkFailed, StoreLost, WorkerLost, WorkerStuck
from tests.support.health_model import Behind, Command, Meet, Work, World

FOREVER = math.inf
SUM = Meet((0, 1, 2, 3))
START = 2
"""When the command is issued. Every time in a scenario is counted from then."""


def play(steps, faults=(), until=20, other_stream=None, client=None, **settings):
    """`steps` gives some ranks their work; the rest only sum. A fault is what, when, and for how long."""
    world = World(random.Random(0), (2, 1, 1), streams=2, **settings)
    world.commands.append(Command([steps.get(rank, [SUM]) for rank in range(4)], after_sync_s=START))
    if other_stream:
        world.streams[1].append(Command([other_stream.get(rank, []) for rank in range(4)]))
    if client:
        world.ask(client, 0)
    for what, at, for_s in faults:
        world.halt(what, START + at, for_s)
    world.run(START + until)
    return world


def endings(world):
    """The kinds that the running holders raised, and when the last of them did."""
    running = [holder for holder in world.holders if holder.name not in world.halted]
    return {holder.cause and holder.cause.kind for holder in running}, max(
        h.ended_at for h in running
    ) - START


def late(seconds, **how):
    return {3: [Work(seconds, **how), SUM]}


SURVIVED = {
    "a worker that is 6.5 s late": (late(6.5), []),
    "a minute in busy": (late(60, busy=True), []),
    "3 s late on each side of busy": ({3: [Work(3), Work(30, busy=True), Work(3), SUM]}, []),
    "keys that a busy member will set": ({2: [Work(30, for_keys=True), SUM], **late(30, busy=True)}, []),
    "a relay's pause, then the store's": ({}, [(("relay", 0), 0, 3.2), ("store", 3, 3.2)]),
    "a worker's pause, then the store's": ({}, [(("worker", 3), -0.1, 3.9), ("store", 3.6, 3.9)]),
    "a late worker that is also paused": ({3: [Work(4), Work(3.5), SUM]}, [(("worker", 3), 0.5, 4)]),
    "a late worker whose relay misses its arrival": (late(4.5), [(("relay", 2), 4, 3.8)]),
    "a late worker whose arrival the store misses": (late(4.5), [("store", 4, 3.8)]),
    "a controller that holds its GIL for a minute": ({}, [("gil", 1, 60)]),
    "and meanwhile the store pauses": ({}, [("gil", 1, 30), ("store", 29, 4)]),
    "and one host lacks the command": ({}, [(("commands", 2), -0.1, 30), ("gil", 0.3, 30)]),
}


@pytest.mark.parametrize("name", SURVIVED)
def test_it_is_survived(name):
    world = play(*SURVIVED[name], until=70)
    assert (world.cause, world.finished) == (None, True)


ENDED = {
    "a stuck worker": (late(FOREVER), [], "WorkerStuck", 7, 8),
    "stuck in a sum, with a wait still shown": (
        {3: [Meet(SUM.members, hangs=True)]},
        [],
        "WorkerStuck",
        7,
        8,
    ),
    "busy stops the clock and does not reset it": (
        {3: [Work(4), Work(10, busy=True), Work(4), SUM]},
        [],
        "WorkerStuck",
        17,
        18,
    ),
    "keys that nobody sets": (late(FOREVER, for_keys=True), [], "WorkerStuck", 7, 8),
    "keys, after the busy member has left busy": (
        {2: [Work(FOREVER, for_keys=True)], **late(10, busy=True)},
        [],
        "WorkerStuck",
        16.5,
        18,
    ),
    "a stuck worker beside a busy one": (
        {1: [Work(60, busy=True)], **late(FOREVER)},
        [],
        "WorkerStuck",
        7,
        8,
    ),
    "the store stops at the last moment": (late(FOREVER), [("store", 6.5, FOREVER)], "WorkerStuck", 9, 9.5),
    "so do the store, a relay and the controller": (
        late(FOREVER),
        [("store", 6.3, FOREVER), (("relay", 1), 6.3, FOREVER), ("controller", 6.3, FOREVER)],
        "WorkerStuck",
        9,
        9.5,
    ),
    "delays add up": (late(5.5), [("store", 5, 4.2)], "WorkerStuck", 9, 9.5),
    "a frozen worker": ({}, [(("worker", 3), 1, FOREVER)], "WorkerFrozen", 5.7, 6.6),
    "a frozen relay": ({}, [(("relay", 2), 1, FOREVER)], "HostLost", 5.7, 6.6),
    "a frozen controller": ({}, [("controller", 1, FOREVER)], "ControllerLost", 5.7, 6.6),
    "a frozen store": ({}, [("store", 1, FOREVER)], "StoreLost", 6.5, 7.3),
    "a frozen worker, then the store": (
        {},
        [(("worker", 3), 1, FOREVER), ("store", 5.3, FOREVER)],
        "WorkerFrozen",
        9.7,
        10.5,
    ),
    "a silent command link": ({}, [(("commands", 2), -0.1, FOREVER)], "LinkFailed", 6.3, 7.3),
    "the controller's reports are lost": (
        {},
        [(("up", "controller"), 1, FOREVER)],
        "ControllerLost",
        5.7,
        6.6,
    ),
}


@pytest.mark.parametrize("name", ENDED)
def test_it_ends_the_generation_for_everybody(name):
    steps, faults, kind, earliest_s, latest_s = ENDED[name]
    kinds, last_s = endings(play(steps, faults))
    assert kinds == {kind}
    assert earliest_s <= last_s <= latest_s


@pytest.mark.parametrize(
    ("victim", "kind"),
    [("controller", "ControllerLost"), (("agent", 1), "HostLost"), (("relay", 1), "HostLost")],
)
def test_a_death_reaches_a_hosts_workers_without_the_store(victim, kind):
    world = play(late(FOREVER), [("store", 4.6, FOREVER)], until=6.5)
    world.kill(victim, world.now)
    world.run(world.now + 1.5)
    assert world.workers[2].cause.kind == kind


def test_a_stuck_workers_stack_outlasts_a_short_delay_of_its_relay():
    cause = play(late(FOREVER), [(("down", 2), 6.9, 1.3)]).cause
    assert (cause.kind, "the stack" in cause.text) == ("WorkerStuck", True)


def test_one_against_one_waits_for_the_members_that_can_tell_who_differs():
    steps = {0: [Meet(SUM.members, what="another allreduce")], 2: [Work(2), SUM], 3: [Work(2), SUM]}
    cause = play(steps).cause
    assert (cause.kind, cause.rank) == ("CollectiveMismatch", 0)


def test_a_report_that_is_read_late_gives_no_fresh_lease():
    """Rank 3's relay froze at 1 s. That worker hears nothing more, and can name only the store."""
    faults = [(("up", 2), 0.5, 4.5), (("relay", 2), 1, FOREVER), ("store", 5.4, FOREVER)]
    kinds, last_s = endings(play({}, faults))
    assert kinds == {"HostLost", "StoreLost"} and last_s <= 10.5


def test_a_wait_for_another_stream_starts_no_clock_but_passes_one_on():
    behind = [Behind(1, 1), SUM]
    everywhere = dict.fromkeys(range(4), [Work(30)])  # noqa: RUF024 (never changed)
    assert play(dict.fromkeys(range(4), behind), other_stream=everywhere, until=40).finished
    assert play({3: behind}, other_stream={3: [Work(30, busy=True)]}, until=40).finished
    cause = play({3: behind}, other_stream={3: [Work(30)]}).cause
    assert (cause.kind, cause.rank, "of stream 1" in cause.text) == ("WorkerStuck", 3, True)


def test_one_streams_progress_and_busy_do_not_hide_anothers_hang():
    others = {rank: [Work(0.5, busy=True), SUM] * 40 for rank in range(4)}
    kinds, last_s = endings(play(late(FOREVER), other_stream=others))
    assert kinds == {"WorkerStuck"} and last_s < 8


@pytest.mark.parametrize(
    ("steps", "ranks"),
    [
        ({**dict.fromkeys(range(3), ()), 3: [Work(FOREVER)]}, [3]),
        ({rank: [Work(FOREVER, for_keys=True)] for rank in range(4)}, range(4)),
        ({rank: [Meet((2, 3)), Work(1)] * 99 for rank in (2, 3)}, [0, 1]),
    ],
    ids=["alone", "all wait for keys", "waiting for ranks that move for ever"],
)
def test_the_command_timeout_bounds_what_nothing_else_does(steps, ranks):
    world = play(steps, until=40, command_timeout_s=20)
    assert world.cause.kind == "WorkerStuck" and world.cause.rank in ranks
    assert "command_timeout_s=20" in world.cause.text and 20 <= world.verdict_at - START <= 22


def test_long_limits_leave_freezes_at_10_s():
    settings = {"stall_timeout_s": 1800, "command_timeout_s": FOREVER}
    assert play(late(100), until=110, **settings).finished
    kinds, last_s = endings(play(late(100), [(("worker", 3), 0, FOREVER)], **settings))
    assert kinds == {"WorkerFrozen"} and last_s < 6


@pytest.mark.parametrize("what", ["store", ("relay", 1), ("worker", 3)])
def test_the_controller_suspects_a_silence_within_1_4_s_and_sees_it_clear(what):
    seen = [play({}, [(what, 1, 3)], until).controller.is_suspect for until in (1.2, 2.4, 3.9, 5)]
    assert seen == [False, True, True, False]


def test_a_late_worker_does_not_make_the_generation_suspect():
    assert not play(late(6), until=5).controller.is_suspect


@pytest.mark.parametrize("silent", ["store", ("relay", 2)])
def test_after_a_silence_a_restart_has_next_to_nothing_to_wait_for(silent):
    controller = play({}, [(silent, 1, FOREVER)]).controller
    assert controller.fence_at < controller.ended_at + 0.3


@pytest.mark.parametrize("kind", [LinkFailed, StoreLost])
def test_a_death_outranks_the_broken_link_that_was_noticed_first(kind):
    link, death = Cause.of(kind, "a link broke"), Cause.of(WorkerLost, "a worker died")
    for causes in ([link], [link, death], [death, link, Cause.of(WorkerLost, "a later cause")]):
        world = play({}, until=1)
        for cause in causes:
            world.monitor.fault(cause, world.now)
            world.tick()
        world.run(world.now + 0.7)
        assert {holder.cause for holder in world.holders} == {death if death in causes else link}
        assert world.monitor.lease(None) is None


@pytest.mark.parametrize("has_died", [True, False])
@pytest.mark.parametrize("paused_at", [0.9, -START], ids=["later", "before it has reported a worker"])
def test_a_broken_link_is_not_blamed_before_a_paused_relay_could_report_a_death(has_died, paused_at):
    link, death = Cause.of(LinkFailed, "a link broke"), Cause.of(WorkerLost, "a worker died")
    world = play({}, [(("relay", 2), paused_at, 3)], until=paused_at + 0.1)
    world.monitor.fault(link, world.now)
    world.hosts[2].notes += [Fault(death)] * has_died
    world.run(world.now + 3.5)
    assert {holder.cause for holder in world.holders} == {death if has_died else link}


@pytest.mark.parametrize("route", ["controller", "relay"])
@pytest.mark.parametrize("last_message", [Ended, Fault])
def test_a_hangup_is_a_death_unless_its_holder_had_said_why_it_ended(route, last_message, monkeypatch):
    monkeypatch.setattr(store_process, "StoreServer", Mock())
    spec, link = World(random.Random(0), (3,)).spec, Cause.of(StoreLost, "a link is silent")
    service, (near, far) = store_process.Service(spec, None, b""), socket_pair()
    service._attach(route, spec.nodes[0] if route == "relay" else None, far)
    near.write([pack(last_message(link))])
    near.close()
    (connection,) = service._holders.values()
    while connection.open:
        connection.read()
    cause = service._monitor.tick(now_s() + 1)
    service._loop.close()
    death = "HostLost" if route == "relay" else "ControllerLost"
    assert cause.kind == ("StoreLost" if last_message is Ended else death)


def test_a_controller_that_holds_its_gil_stops_a_silent_links_clock_and_does_not_restart_it():
    faults = [(("commands", 2), -0.1, FOREVER), ("gil", 4, 1.5), ("store", 6.5, FOREVER)]
    kinds, last_s = endings(play(dict.fromkeys(range(4), ()), faults))
    assert kinds == {"LinkFailed"} and last_s <= 11


CLIENTS = pytest.mark.parametrize("client", [("worker", 3), "controller"], ids=["worker", "controller"])
PAUSES = {
    "of 4 s": [(1, 4)],
    "at once": [(0, 4)],
    "two": [(0.5, 2.5), (3.5, 3)],
    "many short ones": [(0.2 + 1.3 * turn, 1) for turn in range(6)],
}


@CLIENTS
@pytest.mark.parametrize("pauses", PAUSES)
@pytest.mark.parametrize("store_stops_at", [6, 7, 8.5, FOREVER])
def test_no_pause_of_a_client_delays_the_error_for_its_silent_store_link(client, pauses, store_stops_at):
    faults = [(("requests", client), 0, FOREVER), ("store", store_stops_at, FOREVER)]
    faults += [(client, *pause) for pause in PAUSES[pauses]]
    kinds, last_s = endings(play({}, faults, client=client))
    assert kinds == {"StoreLost"} and last_s <= 9.5


@pytest.mark.parametrize("pauses", PAUSES)
def test_no_pause_of_the_controller_is_excused_as_a_held_gil(pauses):
    faults = [(("commands", 2), 0, FOREVER), ("store", 8.5, FOREVER)]
    kinds, last_s = endings(play({}, faults + [("controller", *pause) for pause in PAUSES[pauses]]))
    assert kinds == {"LinkFailed"} and last_s <= 9.5


@CLIENTS
@pytest.mark.parametrize(
    "story",
    [
        lambda client: [(client, 0, 4)],
        lambda client: [(("requests", client), 0, 6)],
        lambda client: [(("requests", client), 0, 8), (client, 1, 4)],
        lambda client: [("store", 0, 3.9), (client, 3.6, 3.9)],
        lambda client: [(client, 0, 3.9), ("store", 3.6, 3.9)],
        lambda client: [(("thread", client), 0, 60), *((client, at, 4) for at in (10, 20, 30))],
        lambda client: [(("thread", client), 0, 30), (("requests", client), 0, 33)],
    ],
)
def test_a_request_survives_short_delays_and_a_thread_that_is_held_for_long(client, story):
    assert play({}, story(client), until=70, client=client).cause is None


@CLIENTS
def test_a_held_thread_gets_its_error_once_it_has_found_the_link_still_silent(client):
    faults = [(("requests", client), 0, FOREVER), (("thread", client), 4, 10)]
    kinds, last_s = endings(play({}, faults, client=client))
    assert kinds == {"StoreLost"} and 14 <= last_s <= 15.5


@pytest.mark.parametrize(("agent_silent_s", "kind"), [(0.2, "LinkFailed"), (6, "HostLost")])
def test_a_frozen_agent_explains_a_connection_that_is_not_answered(agent_silent_s, kind):
    world = World(random.Random(0), (2, 1))
    monitor, link = world.monitor, Cause.of(LinkFailed, "a push failed", rank=2)
    for tick in range(40):
        now, now_ns = tick / 4, 10**12 + tick * 250_000_000
        monitor.hear_heartbeat(now_ns, tick, now)
        monitor.hear_controller(ControllerReport(now_ns, silent_link=(link, 10**12)), now)
        for node in world.spec.nodes:
            monitor.hear_host(
                node, HostReport(now_ns, [], [], now_ns - int(agent_silent_s * 1e9), now_ns), now
            )
        if cause := monitor.tick(now):
            break
    assert (cause.kind, now) == (kind, 6.5)


def test_a_silent_link_on_a_host_is_blamed_at_its_limit_and_no_lease_outlasts_the_bound():
    world = World(random.Random(0), (3,))
    monitor, link, node = world.monitor, Cause.of(StoreLost, "no answer"), world.spec.nodes[0]
    for tick in range(40):
        now, now_ns = tick / 4, 10**12 + tick * 250_000_000
        monitor.hear_heartbeat(now_ns, 0, now)
        monitor.hear_host(node, HostReport(now_ns, [], [], now_ns, now_ns, (link, 10**12)), now)
        if cause := monitor.tick(now):
            break
        lease = monitor.lease(node)
    assert (cause, now, lease.suspect, lease.ends_at_ns) == (link, 6.5, link, 10**12 + 9 * 10**9)


@pytest.mark.parametrize("others_are_idle", [True, False])
def test_a_flood_that_goes_on_does_not_restart_the_clock_of_a_worker_that_is_far_behind(others_are_idle):
    """Rank 0 is stuck. The others finish 20,000 commands a second, so they are far ahead after 1 s."""
    world = World(random.Random(0), (3,))
    monitor, start_ns = world.monitor, 10**12
    for tick in range(80):
        now, now_ns = tick / 4, start_ns + tick * 250_000_000
        stuck = StreamReport(idle=False, moved_ns=start_ns)
        moving = StreamReport(done=5000 * tick, idle=others_are_idle, moved_ns=now_ns)
        workers = [WorkerReport(rank, now_ns, now_ns, [moving if rank else stuck]) for rank in range(3)]
        queues = [FullQueue(0, [0], start_ns + 10**9)] * (now >= 1)
        monitor.hear_heartbeat(now_ns, tick, now)
        monitor.hear_controller(ControllerReport(now_ns, [5000 * tick], queues), now)
        monitor.hear_host(world.spec.nodes[0], HostReport(now_ns, workers, [], now_ns, now_ns), now)
        if monitor.tick(now) or monitor.stack_wanted:
            break
    assert (monitor.stack_wanted.rank, now) == (0, 8)


@pytest.mark.parametrize(("gil_held_s", "ends_at"), [(0, 27), (30, 37)])
def test_a_lost_message_has_a_links_limit_however_long_workers_may_stall(gil_held_s, ends_at):
    """Rank 0 waits from the start, perhaps while its GIL is held. Rank 1 sends at 20 s."""
    world = World(random.Random(0), (3,), stall_timeout_s=1800)
    monitor, start_ns, cause, tick = world.monitor, 10**12, None, 0
    while not cause and (tick := tick + 1) < 200:
        now, now_ns = tick / 4, start_ns + tick * 250_000_000
        waits = [Wait(1, "recv from rank 1", [1], message=1, since_ns=start_ns)]
        receiver = StreamReport(idle=False, moved_ns=start_ns, waits=waits)
        sender = StreamReport(idle=False, moved_ns=start_ns, sent=[int(now > 20), 0, 0])
        workers = [
            WorkerReport(0, now_ns, start_ns if now <= gil_held_s else now_ns, [receiver]),
            WorkerReport(1, now_ns, now_ns, [sender]),
        ]
        monitor.hear_heartbeat(now_ns, 0, now)
        monitor.hear_host(world.spec.nodes[0], HostReport(now_ns, workers, [], now_ns, now_ns), now)
        cause = monitor.tick(now)
    assert (cause.kind, now) == ("LinkFailed", pytest.approx(ends_at, abs=0.3))


@pytest.mark.parametrize(
    ("polled_at", "held_at", "kind"),
    [(5.5, 5.5, "LinkFailed"), (0.5, 5.5, "WorkerStuck"), (1, 1, "WorkerStuck")],
)
def test_a_hold_that_begins_late_in_a_links_silence_does_not_take_the_blame(polled_at, held_at, kind):
    """Rank 1 has sent at once. Unless rank 0 has polled since, the message may lie unread."""
    world = World(random.Random(0), (3,))
    monitor, start_ns, cause, tick = world.monitor, 10**12, None, 0
    while not cause and (tick := tick + 1) < 40:
        now = tick / 4
        now_ns, polled_ns, ran_ns = (start_ns + int(min(now, at) * 1e9) for at in (now, polled_at, held_at))
        waits = [Wait(1, "recv", [1], message=1, since_ns=start_ns, looked_ns=ran_ns, polled_ns=polled_ns)]
        workers = [
            WorkerReport(0, now_ns, ran_ns, [StreamReport(idle=False, moved_ns=start_ns, waits=waits)]),
            WorkerReport(1, now_ns, now_ns, [StreamReport(idle=False, moved_ns=start_ns, sent=[1, 0, 0])]),
        ]
        monitor.hear_heartbeat(now_ns, tick, now)
        monitor.hear_controller(ControllerReport(now_ns), now)
        monitor.hear_host(world.spec.nodes[0], HostReport(now_ns, workers, [], now_ns, now_ns), now)
        monitor.tick(now)
        monitor.hear_stack(Stack(0, 0))
        cause = monitor.cause
    assert (cause.kind, cause.rank, now) == (kind, 0, 7)


def test_a_lease_only_grows_and_its_ending_is_final():
    holder = LeaseHolder(World(random.Random(0)).spec, 0, hears_store=False)
    suspect = Cause.of(WorkerStuck, "rank 1 is stuck")
    holder.renew(Lease(6 * 10**9, 10 * 10**9), 1)
    holder.renew(Lease(2 * 10**9, 3 * 10**9, suspect), 2)
    assert (holder.lease.run_until_ns, holder.tick(9.9), holder.tick(10)) == (6 * 10**9, None, suspect)
    holder.renew(Lease(20 * 10**9, 30 * 10**9), 11)
    assert holder.tick(11) == suspect


def test_a_store_that_goes_once_leases_have_ended_is_not_the_cause():
    holder, suspect = LeaseHolder(World(random.Random(0)).spec, 0), Cause.of(WorkerStuck, "rank 1 is stuck")
    holder.renew(Lease(6 * 10**9, 10 * 10**9, suspect), 1)
    assert (holder.lose_store(9).kind, holder.lose_store(10)) == ("StoreLost", suspect)


def test_a_peers_clock_ignores_queues_and_follows_a_jump():
    clock = PeerClock(0)
    clock.hear(500 * 10**9, 1)
    clock.hear(501 * 10**9, 6)
    assert clock.heard_at == 2
    for second in range(7, 20):  # The peer's clock stood still for 4 s.
        clock.hear((495 + second) * 10**9, second)
    assert (clock.heard_at, clock.to_peer_ns(20)) == (19, 515 * 10**9)


def test_pauses_keep_their_total_however_many_there_are():
    pauses, clock = Pauses(), RunningClock(0)
    for second in range(1000):
        pauses.add(second, second + 0.5)
    assert (pauses.total_s(0), pauses.total_s(998.25)) == (500, 0.75)
    for now in (0.25, 0.5, 4.5, 4.75):
        clock.tick(now)
    assert (clock.elapsed_s(0), clock.elapsed_s(2)) == (1, 0.25)


def test_bytes_that_are_reported_before_their_progress_are_not_owed_since_the_last_progress():
    clock = PeerClock(0)
    writer, reader = (StreamHistory(rank, 0, clock) for rank in range(2))
    for now, written in ((1, 0), (11.75, 0), (12, 100)):
        clock.hear(int(now * 1e9), now)
        worker = WorkerReport(0, 0, 0, [])
        writer.observe(worker, StreamReport(moved_ns=10**9, written_bytes=[0, written]), False)
        reader.observe(worker, StreamReport(moved_ns=10**9, read_bytes=[0, 0]), False)
    assert reader.owed_bytes_since(writer, Wait(1, "sum", read_ns={0: 10**9})) == pytest.approx(11.75)
