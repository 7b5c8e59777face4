"""A second fault, just before the verdict on the first, neither delays the error nor causes a false one."""

import contextlib
import threading
import time

import pytest
import rig
import rig_work as work
from rig_processes import Process, part_of

import oarlock
from oarlock.controller import stripes
from oarlock.errors import Cause
from oarlock.membership.deputy import Deputy
from oarlock.membership.messages import Forecast, Signs

pytestmark = pytest.mark.long
BOUND_S = 8.5
"""The documented 8 s, with room for a crowded machine. Without deputies each of these takes over 10 s."""
LAYOUTS = pytest.mark.parametrize("layout", ["auto", (2, 1, 1)], ids=str)


@contextlib.contextmanager
def stopped(processes, at):
    time.sleep(max(at - time.monotonic(), 0))
    for process in processes:
        process.pause()
    try:
        yield
    finally:
        for process in processes:
            process.resume()


@LAYOUTS
@pytest.mark.parametrize("part", ["store", "relay"])
def test_a_stuck_worker_is_named_in_time_though_a_watcher_stops_at_the_last_moment(layout, part, tmp_path):
    with rig.open_session(4, layout) as session:
        rig.works(session)
        watcher, began = part_of(session, part), time.monotonic()
        ref = session.call(work.witness, tmp_path, work.sum_after, 60, 3)
        with stopped([watcher], began + 6.5):
            with rig.raises_within(BOUND_S, oarlock.WorkerStuck, began) as caught:
                ref.get()
            assert caught.value.rank == 3
            rig.assert_all_saw(caught.value, tmp_path, range(3), began, BOUND_S)


@LAYOUTS
@pytest.mark.parametrize(("part", "kind"), [("worker", oarlock.WorkerFrozen), ("relay", oarlock.HostLost)])
def test_a_frozen_part_is_named_in_time_though_the_store_stops_at_the_last_moment(layout, part, kind):
    with rig.open_session(4, layout) as session:
        rig.works(session)
        store, victim, began = part_of(session, "store"), part_of(session, part, 3), time.monotonic()
        with stopped([victim], began), stopped([store], began + 4.3):
            with rig.raises_within(BOUND_S, kind, began) as caught:
                session.call(work.sum_forever, 1000).get()
            assert caught.value.host == session.members[3].host


@LAYOUTS
def test_a_slow_worker_that_moves_does_not_hide_a_stuck_one_while_the_store_is_frozen(layout):
    def slow_and_stuck():
        time.sleep({1: 6.3, 2: 60}.get(oarlock.rank(), 0))
        work.sum_once(1000)

    with rig.open_session(4, layout) as session:
        rig.works(session)
        store, began, ref = part_of(session, "store"), time.monotonic(), session.call(slow_and_stuck)
        with stopped([store], began + 6), rig.raises_within(BOUND_S, oarlock.WorkerStuck, began) as caught:
            ref.get()
        assert caught.value.rank == 2


def test_a_stuck_worker_is_named_in_time_though_the_stores_whole_host_stops(tmp_path):
    with rig.open_session(4, (2, 1, 1)) as session:
        rig.works(session)
        host = [part_of(session, part) for part in ("store", "relay", "agent")]
        host += [Process(member.pid) for member in session.members[:2]]
        began, ref = time.monotonic(), session.call(work.witness, tmp_path, work.sum_after, 60, 3)
        with stopped(host, began + 6.5):
            with rig.raises_within(BOUND_S, oarlock.WorkerStuck, began) as caught:
                ref.get()
            rig.assert_all_saw(caught.value, tmp_path, [2], began, BOUND_S)


def silence_lanes(monkeypatch, meanwhile=lambda: None):
    def send_nothing(lane, span, beat):
        while True:
            time.sleep(0.02)
            meanwhile()
            beat(False)

    monkeypatch.setattr(stripes, "send_span", send_nothing)


def test_a_silent_lane_is_forecast_with_the_cause_that_it_will_have(monkeypatch):
    """Or else a relay that cannot hear the store names another cause than everybody else."""
    forecast = set()

    def note_forecasts():
        forecast.update(each.cause for each in session._generation.liaison.deputy.forecasts)

    silence_lanes(monkeypatch, note_forecasts)
    with rig.open_session(4, (2, 2)) as session:
        rig.works(session)
        with rig.raises_within(BOUND_S, oarlock.LinkFailed, time.monotonic()) as caught:
            session.on(3).put(bytes(2 << 20))
        assert caught.value.rank == 3
        assert {cause for cause in forecast if cause.kind == "LinkFailed"} == {session._generation.cause}


def test_a_silent_lane_is_timed_while_its_receiver_is_paused(monkeypatch):
    silence_lanes(monkeypatch)
    with rig.open_session(4, (2, 2)) as session:
        rig.works(session)
        receiver, began = part_of(session, "worker", 3), time.monotonic()
        timers = [threading.Timer(2, receiver.pause), threading.Timer(5.9, receiver.resume)]
        for timer in timers:
            timer.start()
        with rig.raises_within(BOUND_S, oarlock.LinkFailed, began):
            session.on(3).put(bytes(2 << 20))
        timers[1].join()


@pytest.mark.parametrize("store_answers", [True, False])
def test_the_stores_verdict_goes_before_a_relays_forecast_if_it_comes(store_answers):
    with rig.open_session(4, (2, 2)) as session:
        rig.works(session)
        store, victim = part_of(session, "store"), part_of(session, "worker", 3)
        ref, generation = session.call(work.sum_after, 60, 3), session._generation
        while not generation.liaison.deputy.forecasts:
            time.sleep(0.05)
        with stopped([] if store_answers else [store], began := time.monotonic()):
            generation.hear_ending(Cause.of(oarlock.LinkFailed, "a relay's forecast"))
            victim.kill()
            with rig.raises_within(2, oarlock.WorkerLost if store_answers else oarlock.SessionEnded, began):
                ref.get()


def test_a_controller_that_hears_the_store_does_not_take_a_relays_word_that_it_is_lost():
    with rig.open_session(4, (2, 2)) as session:
        rig.works(session)
        relay, generation = part_of(session, "relay", 3), session._generation
        ref = session.call(work.sum_after, 60, 3)
        generation.hear_ending(generation.spec.store_lost("has died or been disconnected"))
        relay.kill()
        with rig.raises_within(2, oarlock.HostLost, time.monotonic()):
            ref.get()


def test_a_heartbeat_does_not_pass_for_movement():
    stuck, lost = (Cause.of(kind, "", rank=2) for kind in (oarlock.WorkerStuck, oarlock.HostLost))
    deputy = Deputy()
    deputy.hear_monitor([Forecast(stuck, 1, "moves"), Forecast(lost, 4, "beats")])
    assert deputy.hear_signs(Signs(silent_s={2: 0.1}, still_s={2: 6})) == []
    assert [each.cause for each in deputy.forecasts] == [stuck]
    assert deputy.hear_signs(Signs(silent_s={2: 0.1}, still_s={2: 0.1})) == [2]


@LAYOUTS
def test_a_full_queue_is_timed_from_when_it_filled_though_the_store_was_paused(layout):
    with rig.open_session(4, layout) as session:
        rig.works(session)
        store, began = part_of(session, "store"), time.monotonic()
        store.pause()
        waker = threading.Timer(3.9, store.resume)
        waker.start()
        session.send(work.block_forever, [2])
        with rig.raises_within(rig.PROMISE_S, oarlock.WorkerStuck, began):
            while True:
                session.send(abs, 1)
        waker.join()


@LAYOUTS
@pytest.mark.parametrize("busy_s", [0, 5])
def test_a_slow_worker_that_stirs_while_the_store_is_paused_is_not_stuck(layout, busy_s):
    with rig.open_session(4, layout) as session:
        rig.works(session)
        store, began = part_of(session, "store"), time.monotonic()
        ref = session.call(work.sum_after, 5.5, 3, busy_s)
        with stopped([store], began + 5):
            time.sleep(3.9)
        assert ref.gather() == [1000] * 4
        rig.works(session)


@LAYOUTS
def test_overlapping_pauses_of_a_worker_and_the_store_are_survived(layout):
    with rig.open_session(4, layout) as session:
        rig.works(session)
        store, worker, began = part_of(session, "store"), part_of(session, "worker", 3), time.monotonic()
        worker.pause()
        ref = session.call(work.sum_after, 0, 3)
        with stopped([store], began + 3.6):
            time.sleep(0.3)
            worker.resume()
            time.sleep(3.6)
        assert ref.gather() == [1000] * 4
