"""Placement on 5,000 simulated hosts. Times are simulated too, so each seed always gives the same figures."""

import contextlib
import statistics

import pytest

import oarlock
from oarlock._controller.placement.fleet_view import MOST_DIALS, FleetView
from oarlock._controller.placement.hints import Hints
from oarlock._controller.placement.waiting_line import Place, Urgency
from tests.support.simulated_fleet import Controller, SimulatedFleet

SIZES = [256] * 10 + [128] * 15 + [64] * 40 + [32] * 75 + [16] * 210 + [8] * 650
"""1,000 sessions, which fill 90% of the fleet."""


def fill(fleet, but=0):
    """Returns the hosts that it leaves empty."""
    empty = fleet.chance.sample(list(fleet.hosts), but)
    for name in fleet.hosts.keys() - empty:
        fleet.hosts[name].occupied = fleet.hosts[name].capacity
    return empty


def lose(fleet, count):
    for host in fleet.chance.sample(list(fleet.hosts.values()), count):
        host.is_lost = True


def start_together(fleet, sizes, controllers):
    """Returns the placements, and the time until the last."""
    placements, began = [None] * len(sizes), fleet.now

    def start(at):
        placements[at] = fleet.placement(sizes[at])
        placements[at].acquire()

    for at, controller in enumerate(controllers):
        fleet.start(controller, start, at, delay_s=fleet.chance.uniform(0, 0.1))
    fleet.run()
    return placements, fleet.now - began


def recover_together(fleet, placements, controllers):
    """Returns the time until the last session that has lost a host has its slots again."""

    def recover(placement):
        placement.stop()
        placement._supervised.layout = placement.nodes
        placement._supervised.place = Place(Urgency.RECOVERY, placement._workers)
        placement.acquire()

    began = fleet.now
    for placement, controller in zip(placements, controllers, strict=True):
        if any(fleet.hosts[node.host].is_lost for node in placement.nodes):
            fleet.start(controller, recover, placement)
    fleet.run()
    return fleet.now - began


def counts_of(placement):
    return [node.count for node in placement.nodes]


def slots_of(fleet, placements):
    return [
        sum(r.slots for r in each.reservations if not fleet.hosts[r.connector.host].is_lost)
        for each in placements
    ]


def test_a_thousand_sessions_start_together_and_replace_two_hundred_lost_hosts(monkeypatch):
    fleet, controllers = SimulatedFleet(monkeypatch, 1), [Controller(str(at)) for at in range(len(SIZES))]
    placements, took_s = start_together(fleet, SIZES, controllers)
    assert slots_of(fleet, placements) == SIZES and took_s < 5
    assert statistics.median(each.dials for each in controllers) <= 64
    lose(fleet, 200)
    assert recover_together(fleet, placements, controllers) < 10
    assert slots_of(fleet, placements) == SIZES
    assert all(
        each.most_connections <= size // 4 + 128 for each, size in zip(controllers, SIZES, strict=True)
    )


def test_a_wide_session_that_loses_its_whole_domain_keeps_its_layout_after_one_pass(monkeypatch):
    fleet, controller = SimulatedFleet(monkeypatch, 1, rack=200), Controller()
    [placement], _ = start_together(fleet, [254], [controller])
    [domain], layout = {fleet.hosts[node.host].domain for node in placement.nodes}, counts_of(placement)
    fill(fleet, but=400)
    for host in fleet.hosts.values():
        host.is_lost = host.domain == domain
    controller.dials = 0
    assert recover_together(fleet, [placement], [controller]) < 5 and controller.dials < 1500
    assert slots_of(fleet, [placement]) == [254]
    assert counts_of(placement) == [each.slots for each in placement.reservations] == layout


@pytest.mark.parametrize(("sound", "is_a_move"), [(2, False), (0, False), (2, True), (0, True)])
def test_a_robbed_host_comes_last_and_is_no_refuge_from_a_starved_one(monkeypatch, sound, is_a_move):
    fleet = SimulatedFleet(monkeypatch, 1, hosts=100)
    robbed = fill(fleet, but=20)[sound:]
    for name in robbed:
        fleet.hosts[name].is_robbed = True
    placement = fleet.placement(8)
    placement._supervised.starved = [1] * is_a_move
    fleet.start(Controller(), placement.acquire)
    with (
        pytest.raises(oarlock.FleetFull, match="hypervisor")
        if is_a_move > sound
        else contextlib.nullcontext()
    ):
        fleet.run()
        assert [node.host in robbed for node in placement.nodes] == [not sound] * 2


def test_lost_nodes_share_a_host_where_no_others_have_room(monkeypatch):
    fleet, controller = SimulatedFleet(monkeypatch, 1, hosts=100), Controller()
    [placement], _ = start_together(fleet, [8], [controller])
    fill(fleet)
    for node in placement.nodes:
        fleet.hosts[node.host].is_lost = True
    next(host for host in fleet.hosts.values() if not host.is_lost).capacity += 8
    recover_together(fleet, [placement], [controller])
    assert (counts_of(placement), slots_of(fleet, [placement])) == ([4, 4], [8])


@pytest.mark.parametrize("hosts", [1000, 5000])
def test_a_controllers_work_follows_its_sessions_and_not_the_fleet(hosts, monkeypatch):
    fleet, controller = SimulatedFleet(monkeypatch, 2, hosts), Controller()
    placements, _ = start_together(fleet, [8] * 100, [controller] * 100)
    assert slots_of(fleet, placements) == [8] * 100
    assert controller.dials <= 100 * 20 and controller.most_connections <= 100 * 2 + 128


@pytest.mark.parametrize(("sessions", "workers", "silent"), [(1, 256, 200), (40, 8, 200), (40, 8, 2000)])
def test_a_full_fleet_says_so_when_the_time_is_up(sessions, workers, silent, monkeypatch):
    def start():
        with pytest.raises(oarlock.FleetFull, match=r"hosts were not asked|has just found too few"):
            fleet.placement(workers).acquire()

    fleet, controller = SimulatedFleet(monkeypatch, 3), Controller()
    fill(fleet)
    lose(fleet, silent)
    for _ in range(sessions):
        fleet.start(controller, start)
    fleet.run()
    assert 5 <= fleet.now < (6 if silent == 200 else 12)
    assert controller.most_connections <= MOST_DIALS + 20 * sessions


@pytest.mark.parametrize("seed", range(3))
def test_a_controller_with_no_time_to_spare_does_not_take_the_fleet_for_full(seed, monkeypatch):
    monkeypatch.setattr("tests.support.simulated_fleet.DIAL_S", 0.1)
    fleet = SimulatedFleet(monkeypatch, seed, hosts=400, slots=2)
    fill(fleet, but=200)
    placements, _ = start_together(fleet, [8] * 40, [Controller()] * 40)
    assert slots_of(fleet, placements) == [8] * 40


@pytest.mark.parametrize("empty", [400, 150])
def test_a_wide_search_goes_on_past_its_time_while_it_finds_room(empty, monkeypatch):
    monkeypatch.setattr("tests.support.simulated_fleet.DIAL_S", 0.015)
    fleet = SimulatedFleet(monkeypatch, 1)
    fill(fleet, but=empty)
    placements, took_s = start_together(fleet, [256], [Controller()])
    assert slots_of(fleet, placements) == [256] and took_s > 10


def test_a_search_that_heard_few_hosts_does_not_speak_for_others(monkeypatch):
    def start():
        with pytest.raises(oarlock.FleetFull):
            fleet.placement(8).acquire()

    fleet, controller = SimulatedFleet(monkeypatch, 3), Controller()
    fill(fleet)
    lose(fleet, 4500)
    fleet.start(controller, start)
    fleet.run()
    assert not controller.view.last_failure


def find_the_only_room(fleet, lost_keepers=0, timeout_s=5):
    """One controller frees two hosts of a full fleet. Returns how many dials another needs to find them."""

    def come_and_go():
        (placement := fleet.placement(8)).acquire()
        for host in fleet.hosts.values():
            host.occupied = host.free
        for name in Hints(fleet.hosts, b"", FleetView()).keepers()[:lost_keepers]:
            fleet.hosts[name].is_lost = True
        placement.release()

    fleet.start(Controller("first"), come_and_go)
    fleet.start(
        second := Controller("second"), lambda: fleet.placement(8, timeout_s=timeout_s).acquire(), delay_s=60
    )
    fleet.run()
    return second.dials


def test_hints_lead_to_the_only_room_in_a_fleet(monkeypatch):
    assert find_the_only_room(SimulatedFleet(monkeypatch, 4)) < 128


def test_a_search_that_waits_finds_room_although_every_keeper_of_hints_is_lost(monkeypatch):
    assert find_the_only_room(SimulatedFleet(monkeypatch, 5), lost_keepers=5, timeout_s=60) < 5100


def wait_among_small_sessions(fleet, workers, timeout_s):
    """More small sessions come and go than there is room for. Returns how long a large one waits."""
    waits = []

    def come_and_go():
        while not waits:
            with contextlib.suppress(oarlock.FleetFull):
                (placement := fleet.placement(8)).acquire()
                fleet.sleep(fleet.chance.uniform(2, 6))
            placement.release()

    def start_large():
        began = fleet.now
        try:
            fleet.placement(workers, timeout_s=timeout_s).acquire()
        finally:
            waits.append(fleet.now - began)

    for at in range(sum(host.free for host in fleet.hosts.values()) // 7):
        fleet.start(Controller(str(at)), come_and_go, delay_s=fleet.chance.uniform(0, 2))
    fleet.start(Controller("large"), start_large, delay_s=3)
    fleet.run()
    return waits[0]


def test_small_sessions_do_not_starve_a_large_one(monkeypatch):
    assert wait_among_small_sessions(SimulatedFleet(monkeypatch, 6, hosts=80), 128, 30) < 10


@pytest.mark.parametrize("seed", range(5))
def test_a_recovery_goes_before_new_sessions_whichever_host_comes_free(seed, monkeypatch):
    def start(urgency):
        with contextlib.suppress(oarlock.FleetFull):
            fleet.placement(4, urgency).acquire()
            placed.append(urgency)

    fleet, placed = SimulatedFleet(monkeypatch, seed, hosts=200), []
    fill(fleet)
    for at, urgency in enumerate([Urgency.NEW] * 5 + [Urgency.RECOVERY]):
        fleet.start(Controller(str(at)), start, urgency)
    fleet.start(Controller(), setattr, fleet.chance.choice([*fleet.hosts.values()]), "occupied", 0, delay_s=2)
    fleet.run()
    assert placed == [Urgency.RECOVERY]


@pytest.mark.xfail(
    strict=True, raises=AssertionError, reason="a host knows only of those who have reached it"
)
def test_a_recovery_goes_first_at_a_host_where_it_is_not_in_line(monkeypatch):
    def start(urgency, hosts):
        placement = fleet.placement(4, urgency)
        placement.host_list.read = lambda: hosts
        with contextlib.suppress(oarlock.FleetFull):
            placement.acquire()
            placed.append(urgency)

    fleet, placed = SimulatedFleet(monkeypatch, 1, hosts=2), []
    (returning,) = fill(fleet, but=1)
    fleet.hosts[returning].is_lost = True
    fleet.start(Controller(), start, Urgency.RECOVERY, list(fleet.hosts))
    fleet.start(Controller(), setattr, fleet.hosts[returning], "is_lost", False, delay_s=1)
    fleet.start(Controller(), start, Urgency.NEW, [returning], delay_s=1.1)
    fleet.run()
    assert placed == [Urgency.RECOVERY]


def test_many_recoveries_in_a_full_fleet_keep_few_connections(monkeypatch):
    def recover():
        with pytest.raises(oarlock.FleetFull):
            fleet.placement(8, Urgency.RECOVERY).acquire()

    fleet, controller = SimulatedFleet(monkeypatch, 8), Controller()
    fill(fleet)
    for _ in range(40):
        fleet.start(controller, recover)
    fleet.run()
    assert controller.most_connections <= 2 * MOST_DIALS + 20 * 40


def test_a_seed_decides_the_whole_run(monkeypatch):
    def run():
        fleet = SimulatedFleet(monkeypatch, 7, hosts=200)
        placements, took_s = start_together(fleet, [32] * 24, [Controller() for _ in range(24)])
        return took_s, [each.nodes for each in placements]

    assert run() == run()
