"""Who gets slots first when too few are free, and what agents pass on about room. With real agents."""

import contextlib
import signal
import time
from concurrent.futures import ThreadPoolExecutor, wait
from functools import partial
from types import SimpleNamespace

import msgspec
import pytest

import oarlock
from oarlock._controller.placement import host_selection
from oarlock._controller.placement.connectors import Connector
from oarlock._controller.placement.fleet_view import FleetView
from oarlock._controller.placement.host_probe import HostProbe
from oarlock._controller.placement.reservation import Renewer, Reservation, ask_all
from oarlock._controller.placement.waiting_line import Place, Urgency
from oarlock._io.byte_stream import deadline
from oarlock._io.handshake import Hello
from oarlock._io.secret import load_secret
from oarlock._protocol.agent import HINTS, Take
from oarlock.bench.meters import process_tree
from tests.support.fleet import (
    agent,
    check_serves,
    cli,
    host_paused,
    hosts_of,
    kept_address,
    signal_all,
    silent_hosts,
    state_of,
    status_of,
    until,
)


@pytest.fixture
def fleet():
    with oarlock.local_fleet(2, 2) as started:
        yield started


@pytest.fixture
def waiting(monkeypatch):
    """The urgency of each search that an agent has put in line."""
    urgencies, ask = set(), Reservation.ask

    def ask_and_note(reservation, request):
        ask(reservation, request)
        if getattr(request, "wanted", 0):
            until(lambda: reservation.awaited_fd(float("inf")) is None)
            urgencies.add(request.order[0])

    monkeypatch.setattr(Reservation, "ask", ask_and_note)
    return urgencies


def test_a_small_session_does_not_overtake_a_large_one_that_waits(fleet, waiting):
    with ThreadPoolExecutor(1) as pool:
        with oarlock.Session(1, hosts=(hosts := fleet.hosts[:1])):
            large = pool.submit(oarlock.Session, 2, hosts=hosts, placement_timeout_s=60)
            until(lambda: waiting, 30)
            with pytest.raises(oarlock.FleetFull, match="1 more are set aside for sessions that are ahead"):
                oarlock.Session(1, hosts=hosts, placement_timeout_s=0.1).close()
        with large.result() as session:
            check_serves(session)


@pytest.mark.parametrize("waits_for", ["its next pass", "a turn"])
def test_the_first_in_line_takes_its_slots_as_soon_as_they_are_free(waits_for, fleet, waiting, monkeypatch):
    sleep = host_selection.SlotSearch._sleep
    with ThreadPoolExecutor(1) as pool, monkeypatch.context() as patch:
        with oarlock.Session(2, hosts=(hosts := fleet.hosts[:1])):
            if waits_for == "a turn":
                patch.setattr(FleetView, "ask_for_turn", lambda *_: len(waiting))
            else:
                patch.setattr(host_selection.SlotSearch, "_sleep", lambda search, *_: sleep(search, 60, 0))
            first = pool.submit(oarlock.Session, 2, hosts=hosts, placement_timeout_s=60)
            until(lambda: waiting, 30)
        first.result(50).close()


@pytest.mark.parametrize("then", ["gets room", "closes"])
def test_a_supervisor_keeps_its_place_between_attempts(then, fleet, waiting, monkeypatch):
    def fail_for_ever(backoff, *_):
        backoff._until = float("inf")

    monkeypatch.setattr("oarlock._controller.supervision.backoff.Backoff.fail", fail_for_ever)
    with (
        oarlock.Session(1, hosts=(hosts := fleet.hosts[:1])) as small,
        oarlock.Supervisor(
            lambda session: session,
            2,
            hosts=hosts,
            placement_timeout_s=0.1,
            on_failure=(failures := []).append,
        ) as supervisor,
    ):
        until(lambda: not supervisor.serving and failures, 30)
        with pytest.raises(oarlock.FleetFull, match="set aside"):
            oarlock.Session(1, hosts=hosts, placement_timeout_s=0.1).close()
        if then == "gets room":
            small.close()
            with supervisor.use() as session:
                check_serves(session)
        else:
            supervisor.close()
            oarlock.Session(1, hosts=hosts, placement_timeout_s=4).close()  # A place lapses after 6.5 s.


def test_a_supervisor_that_comes_no_nearer_lets_others_have_the_slots(fleet, monkeypatch):
    monkeypatch.setattr("oarlock._controller.supervision.builder._STAY_S", 0.5)
    options = {"hosts": (hosts := fleet.hosts[:1]), "on_failure": (failures := []).append}
    with (
        oarlock.Session(1, hosts=hosts),
        oarlock.Supervisor(id, 2, placement_timeout_s=0.1, **options) as supervisor,
    ):
        until(lambda: not supervisor.serving and failures, 30)
        oarlock.Session(1, hosts=hosts, placement_timeout_s=20).close()


def test_a_place_is_kept_while_more_slots_come_free(monkeypatch):
    clock = SimpleNamespace(monotonic=lambda: now, time=lambda: now)
    monkeypatch.setattr("oarlock._controller.placement.waiting_line.time", clock)
    now, stays = 0, []
    place = Place(Urgency.NEW, 8, stay_s=30)
    for room in (1, 2, 3, 3, 2, 3, 4):
        now += 20
        place.note_room(room)
        stays.append(place.may_stay)
    assert stays == [True, True, True, True, False, False, True]


def test_a_session_waits_past_its_time_while_the_line_for_enough_free_slots_moves(
    fleet, waiting, monkeypatch
):
    monkeypatch.setattr(host_selection, "_LINE_STEP_S", 60)
    monkeypatch.setattr(host_selection, "ANSWER_S", 60)
    give_up, is_late, survived = host_selection.SlotSearch._give_up_if_due, [], []

    def run_out_of_time_once_the_line_has_moved(search, overdue):
        if [each.set_aside for each in search._probe.offers.values()] == [1]:
            is_late.append(True)
        give_up(search, time.monotonic() if is_late else overdue)
        survived.append(bool(is_late))

    monkeypatch.setattr(host_selection.SlotSearch, "_give_up_if_due", run_out_of_time_once_the_line_has_moved)
    ahead = Reservation(Connector(fleet.hosts[0], load_secret()), deadline(60, "the test"))
    with ThreadPoolExecutor(1) as pool:
        with contextlib.closing(ahead), contextlib.ExitStack() as stack:
            stack.callback(Renewer([ahead]).stop)
            ask_all([(ahead, Take(0, (Urgency.RECOVERY, 0, 0), 2))])
            behind = pool.submit(oarlock.Session, 2, hosts=fleet.hosts[:1], placement_timeout_s=60)
            until(lambda: survived, 30)
            ask_all([(ahead, Take(0, (Urgency.RECOVERY, 0, 0), 1))])
            until(lambda: any(survived) or behind.done(), 30)
        behind.result().close()


@pytest.mark.parametrize("reason", ["replace", "drain"])
def test_a_service_can_move_while_a_new_session_waits_for_its_slots(reason, fleet):
    with (
        oarlock.Supervisor(lambda session: session, 2, hosts=fleet.hosts, patience_s=30) as supervisor,
        contextlib.ExitStack() as stack,
    ):
        first = state_of(supervisor)
        for host in fleet.hosts:
            earlier = Reservation(Connector(host, load_secret()), deadline(60, "the test"))
            stack.callback(earlier.close)
            stack.callback(Renewer([earlier]).stop)
            ask_all([(earlier, Take(0, (Urgency.NEW, 0, 0), 2))])
        if reason == "replace":
            supervisor.replace()
        else:
            assert cli("drain", hosts_of(first)[0]).returncode == 0
        until(lambda: state_of(supervisor) is not first, 30)
        with supervisor.use() as session:
            check_serves(session)


def test_a_session_that_the_hosts_could_never_hold_delays_nobody(fleet, waiting):
    with pytest.raises(oarlock.FleetFull):
        oarlock.Session(5, hosts=fleet.hosts)
    assert not waiting


@pytest.mark.parametrize("is_supervised", [False, True])
def test_a_session_that_lost_a_host_goes_before_an_earlier_new_one(is_supervised, fleet, waiting):
    def set_up(session):
        return session

    with contextlib.ExitStack() as stack:
        enter, patient = stack.enter_context, {"hosts": fleet.hosts, "placement_timeout_s": 60}
        pool, occupant = enter(ThreadPoolExecutor(2)), enter(oarlock.Session(2, hosts=fleet.hosts[:1]))
        owner = enter(
            oarlock.Supervisor(set_up, 2, **patient) if is_supervised else oarlock.Session(2, **patient)
        )
        struck = state_of(owner) if is_supervised else owner
        new = pool.submit(oarlock.Session, 2, **patient)
        until(lambda: Urgency.NEW in waiting, 30)
        signal_all(process_tree(fleet.pids[1]), signal.SIGKILL)
        until(lambda: struck.ending, 30)
        recovered = pool.submit(state_of, owner) if is_supervised else pool.submit(owner.restart)
        until(lambda: Urgency.RECOVERY in waiting, 30)
        occupant.close()
        assert hosts_of(recovered.result()) == fleet.hosts[:1] * 2 and not new.done()
        (owner if is_supervised else recovered.result()).close()
        new.result().close()


@pytest.mark.long
@pytest.mark.parametrize("fault", ["pause", "crash"])
def test_a_new_session_leaves_a_host_that_returns_to_the_recovery_that_waits(fault, waiting, monkeypatch):
    def fail_until_told(backoff, *_):
        backoff._until = float("inf") if Urgency.RECOVERY in waiting else 0

    monkeypatch.setattr("oarlock._controller.supervision.backoff.Backoff.fail", fail_until_told)
    monkeypatch.setattr("oarlock._controller.placement.fleet_view._RETURN_S", 600)
    with contextlib.ExitStack() as stack:
        enter = stack.enter_context
        pool, address = enter(ThreadPoolExecutor(1)), enter(kept_address())
        other, struck = enter(agent("--slots", "1")), enter(agent("--slots", "1", listen=address))
        hosts = [other.host, struck.host]
        enter(oarlock.Session(1, hosts=hosts[:1]))
        supervisor = enter(oarlock.Supervisor(id, 1, hosts=hosts, placement_timeout_s=0.1, on_failure=id))
        state_of(supervisor)
        new = pool.submit(oarlock.Session, 1, hosts=hosts, placement_timeout_s=100)
        until(lambda: waiting, 30)
        with host_paused(struck.pid):
            if fault == "crash":
                signal_all(process_tree(struck.pid), signal.SIGKILL)
            backoff = supervisor._scheduler._planner._outage_backoff
            until(lambda: not backoff.is_over(time.monotonic()), 60)
        if fault == "crash":
            enter(agent("--slots", "1", listen=address))
        is_overtaken = bool(wait([new], 2).done)
        backoff.reset()
        until(lambda: supervisor.serving or new.done(), 60)
        has_recovered = supervisor.serving
        supervisor.close()
        new.result().close()
        assert has_recovered and not is_overtaken


def test_a_standby_goes_after_a_later_new_session(fleet):
    hosts, failures, made = fleet.hosts[:1], [], []
    with contextlib.closing(
        Reservation(Connector(hosts[0], load_secret()), deadline(60, "the test"))
    ) as later:
        ask_all([(later, Take(0, (Urgency.NEW, 0, float("inf")), 1))])
        with oarlock.Supervisor(
            made.append, 1, hosts=hosts, standby=1, on_failure=failures.append
        ) as supervisor:
            until(lambda: later.poll() or (supervisor.serving and failures), 30)
            assert len(made) == 1 and "set aside" in str(failures[0])
            later.close()
            until(lambda: len(made) == 2, 30)


def test_a_search_does_not_wait_for_a_host_that_another_has_just_found_silent(monkeypatch):
    with silent_hosts(1) as hosts:
        for answer_s, text in ((0.1, "took more than"), (600, "did not answer")):
            monkeypatch.setattr(host_selection, "ANSWER_S", 600)
            monkeypatch.setattr(host_selection, "HostProbe", partial(HostProbe, timeout_s=answer_s))
            with pytest.raises(oarlock.FleetFull, match=text):
                host_selection.SlotSearch(hosts, b"secret", 1, ()).run(0)


def hints_at(host, body=b"\x80"):
    return Connector(host, load_secret()).query(Hello("hints", body=body), HINTS, 30)


def test_agents_pass_on_which_hosts_a_session_has_freed(fleet, monkeypatch):
    monkeypatch.setattr("oarlock._controller.placement.hints.LARGE_FLEET", 0)
    with oarlock.Session(2, hosts=fleet.hosts[:1]):
        assert hints_at(fleet.hosts[0]) == {}
    assert until(lambda: hints_at(fleet.hosts[0]), 30) == {fleet.hosts[0]: 2}
    assert hints_at(fleet.hosts[0], msgspec.msgpack.encode({fleet.hosts[0]: 0})) == {}


def test_an_agent_refuses_malformed_hints(fleet):
    for body in (b"", b"\xc1", *map(msgspec.msgpack.encode, ([1], {"a": -1}, {"a" * 1000: 1}))):
        with pytest.raises(oarlock.Refused, match="malformed"):
            hints_at(fleet.hosts[0], body)
    assert status_of(fleet.hosts[0]).free == 2
