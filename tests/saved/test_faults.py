"""Hosts that die, stall or send wrong bytes cost time, or raise `Unavailable`. No session ends of that."""

import asyncio
import contextlib
import os
import pickle
import signal
import threading
import time
from collections import Counter
from functools import partial

import pytest

import oarlock
from oarlock._controller.saved import restore
from oarlock._io.callers import Callers
from tests.saved.values import LARGE, SMALL, check, noise, save, stored_bytes
from tests.support.fleet import dead_host, paused, until
from tests.support.proxy import Proxy
from tests.support.sessions import PROMISE_S, python, raises_within, works


@pytest.fixture
def fleet(patient_placement):
    with oarlock.local_fleet(3, 1) as started:
        yield started


@pytest.fixture
def reader(fleet):
    with oarlock.Session(1, hosts=fleet.hosts[2:]) as session:
        yield session
        works(session)


@pytest.fixture
def proxied(fleet):
    """A large value whose only copy is behind a proxy."""
    with Proxy(fleet.hosts[0]) as proxy:
        with oarlock.Session(1, hosts=[proxy.address]) as session:
            saved = save(session, 1, LARGE)
        yield saved, proxy


def save_many(hosts):
    with oarlock.Session(1, hosts=hosts) as session:
        return [save(session, seed, SMALL if seed else LARGE) for seed in range(40)]


def restore_all(session, saves):
    async def main():
        return await asyncio.gather(*map(session.aio.restore, saves), return_exceptions=True)

    return asyncio.run(main())


def test_one_copy_is_enough_and_with_none_every_restore_raises_in_time(fleet, reader):
    def check_all():
        for seed, ref in enumerate(restore_all(reader, saves)):
            check(ref, seed, SMALL if seed else LARGE)

    saves = save_many(fleet.hosts[:2])
    with paused(fleet.pids[0]):
        check_all()
    os.kill(fleet.pids[1], signal.SIGKILL)
    with paused(fleet.pids[0]), raises_within(PROMISE_S, oarlock.Unavailable) as caught:
        errors = restore_all(reader, saves)
        raise errors[0]
    assert {type(each) for each in errors} == {oarlock.Unavailable}
    assert f"{fleet.hosts[0]}: it was silent" in str(caught.value)
    check_all()


def test_a_spare_that_falls_silent_during_a_search_costs_no_second_wait(fleet, reader, monkeypatch):
    ask, questions = Callers.ask, []

    def hear_the_spare_only_once(callers, host, secret, request, on_answer):
        if host == fleet.hosts[1] and request.id:
            on_answer = bool if questions else on_answer
            questions.append(request)
        return ask(callers, host, secret, request, on_answer)

    with oarlock.Session(1, hosts=fleet.hosts[:2]) as session:
        saved = save(session, 1, copies=1)
    monkeypatch.setattr(Callers, "ask", hear_the_spare_only_once)
    with paused(fleet.pids[0]), pytest.raises(oarlock.Unavailable):
        asyncio.run(asyncio.wait_for(reader.aio.restore(saved), 30))
    assert len(questions) == 2


@pytest.mark.parametrize("fault", ["flip", "cut", "silence"])
def test_a_fault_in_the_middle_of_a_restore_costs_only_time(proxied, reader, fault):
    saved, proxy = proxied
    struck = proxy.strike(fault, "out", LARGE // 3)
    check(reader.restore(saved), 1, LARGE)
    assert struck


def test_a_host_that_answers_but_never_gives_the_bytes_is_given_up_in_time(proxied, reader):
    (saved, proxy), stalled = proxied, set()

    def stall_bulk(piece, direction, number):
        if direction == "out" and len(piece) > 8192:
            stalled.add(number)
        return b"" if number in stalled else piece

    proxy.filter = stall_bulk
    with raises_within(PROMISE_S, oarlock.Unavailable):
        errors = restore_all(reader, [saved] * 20)
        raise errors[0]
    assert all("could not read" in str(each) for each in errors)


def test_hosts_that_are_all_slow_cost_only_time(fleet, reader, monkeypatch):
    monkeypatch.setattr(restore, "_SLOW_CHUNK_S", 0.05)
    monkeypatch.setattr(restore, "_GIVE_UP_S", 0.05)
    with Proxy(fleet.hosts[0]) as first, Proxy(fleet.hosts[1]) as second:
        with oarlock.Session(1, hosts=[first.address, second.address]) as session:
            saved = save(session, 1, 1 << 20)
        for proxy in (first, second):
            proxy.crawl(60, 2_000_000)
        check(reader.restore(saved), 1, 1 << 20)


def test_a_host_that_is_slow_over_each_step_of_a_handshake_is_not_silent(proxied, reader):
    (saved, proxy), answers, earlier = proxied, Counter(), proxied[1].connections

    def delay_first_answers(piece, direction, number):
        if direction == "out" and number >= earlier:
            answers[number] += 1
            time.sleep(0.9 * (answers[number] <= 3))
        return piece

    proxy.filter = delay_first_answers
    check(reader.restore(saved), 1, LARGE)
    assert max(answers.values()) > 3


def test_a_host_whose_handshake_never_ends_is_given_up_in_time(proxied, reader):
    saved, proxy = proxied
    assert saved.renew().result(60)  # The controller keeps this connection, so only the worker's is new.
    earlier, proxy.piece_bytes = proxy.connections, lambda: 1

    def trickle(piece, direction, number):
        time.sleep(0.5 * (direction == "out" and number >= earlier))
        return piece

    proxy.filter = trickle
    with raises_within(PROMISE_S, oarlock.Unavailable) as caught:
        reader.restore(saved)
    assert "could not read" in str(caught.value)


def test_a_host_that_is_slow_for_the_controller_too_is_given_up_in_time(proxied, reader):
    """The search takes its share of the time before the worker's two attempts."""
    saved, proxy = proxied
    assert saved.renew().result(60)
    earlier, find = proxy.connections, restore.Restore._find

    def trickle(piece, direction, number):
        time.sleep(0.5 * (direction == "out" and number >= earlier))
        return piece

    proxy.piece_bytes, proxy.filter = lambda: 1, trickle
    with pytest.MonkeyPatch.context() as patch, raises_within(PROMISE_S, oarlock.Unavailable):
        patch.setattr(
            restore.Restore, "_find", lambda *given, **named: time.sleep(1) or find(*given, **named)
        )
        reader.restore(saved)


@pytest.mark.long
@pytest.mark.parametrize("has_other", [False, True])
@pytest.mark.parametrize("most_answers", [4, 100])
def test_a_host_that_is_slow_and_then_stalls_is_left_in_time(fleet, reader, most_answers, has_other):
    """It stalls in its first chunk, or before that and for the controller too."""

    def delay_then_stall(piece, direction, number):
        if direction == "in":
            return piece
        answers[number] += most_answers + 1 if len(piece) > 8192 else 1
        return b"" if answers[number] > most_answers else time.sleep(0.9) or piece

    with Proxy(fleet.hosts[0]) as proxy:
        with oarlock.Session(1, hosts=[proxy.address, *fleet.hosts[1 : 1 + has_other]]) as session:
            saved = save(session, 1, LARGE)
        answers, proxy.filter = Counter(), delay_then_stall
        if has_other:
            return check(reader.restore(saved), 1, LARGE)
        with raises_within(PROMISE_S, oarlock.Unavailable):
            reader.restore(saved)


def test_three_hosts_that_never_give_the_bytes_are_given_up_together(patient_placement):
    def stall_bulk(stalled, delay_s, piece, direction, number):
        if direction == "out" and len(piece) > 8192:
            stalled.add(number)
        time.sleep(delay_s * (number not in stalled))  # So that the same host always answers first.
        return b"" if number in stalled else piece

    with oarlock.local_fleet(4, 1) as fleet, contextlib.ExitStack() as stack:
        proxies = [stack.enter_context(Proxy(host)) for host in fleet.hosts[:3]]
        with oarlock.Session(1, hosts=[each.address for each in proxies]) as session:
            saved = save(session, 1, 1 << 20, copies=3)
        for at, proxy in enumerate(proxies):
            proxy.filter = partial(stall_bulk, set(), 0.005 * at)
        with (
            oarlock.Session(1, hosts=fleet.hosts[3:]) as session,
            raises_within(PROMISE_S, oarlock.Unavailable),
        ):
            session.restore(saved)


def test_a_restore_holds_up_no_command_and_can_be_cancelled(proxied, reader):
    (saved, proxy), reached, resumed = proxied, threading.Event(), threading.Event()

    def hold(piece, direction, number):
        if len(piece) > 8192:
            reached.set()
            resumed.wait(60)
        return piece

    async def main():
        restoring = asyncio.ensure_future(reader.aio.restore(saved))
        assert await asyncio.to_thread(reached.wait, 60)
        assert await (await reader.aio.call(oarlock.size)).aio.get() == 1
        assert restoring.cancel()
        await asyncio.wait([restoring])

    proxy.filter = hold
    try:
        asyncio.run(main())
    finally:
        resumed.set()
    check(reader.restore(saved), 1, LARGE)


def test_a_restore_raises_the_ending_of_its_own_session(proxied, fleet):
    saved, proxy = proxied
    with contextlib.suppress(oarlock.SessionEnded), oarlock.Session(1, hosts=fleet.hosts[2:]) as session:
        victims = [session.members[0].pid]

        def kill(piece, direction, number):
            while len(piece) > 8192 and victims:
                os.kill(victims.pop(), signal.SIGKILL)
            return piece

        proxy.filter = kill
        assert type(restore_all(session, [saved])[0]) is oarlock.WorkerLost
    assert not victims


def test_a_save_passes_over_a_dead_host_but_never_settles_for_fewer_copies(fleet):
    with dead_host() as dead, oarlock.Session(1, hosts=[dead, *fleet.hosts[:2]]) as session:
        with pytest.raises(oarlock.Unavailable, match=f"too few hosts for 3 copies.*{dead}"):
            save(session, 1, LARGE, copies=3)
        until(lambda: not stored_bytes(*fleet.pids))
        assert save(session, 1).hosts == sorted(fleet.hosts[:2])


def test_a_copy_that_was_damaged_on_its_way_is_made_again(fleet, reader):
    with Proxy(fleet.hosts[0]) as first, Proxy(fleet.hosts[1]) as second:
        with oarlock.Session(1, hosts=[first.address, second.address]) as session:
            source = [first.address, second.address].index(session.members[0].host)
            struck = [first, second][source].strike("flip", "out", LARGE // 2)
            saved = save(session, 1, LARGE)
        os.kill(fleet.pids[source], signal.SIGKILL)
        check(reader.restore(saved), 1, LARGE)
        assert struck


def test_a_controller_that_dies_leaves_only_what_it_had_confirmed(fleet, reader):
    program = """
        import pickle, sys, time, oarlock
        from oarlock._controller.saved import placing
        from tests.saved.values import LARGE, save
        session = oarlock.Session(1, hosts=sys.argv[1:])
        saved = save(session, 1)
        placing.Confirm = lambda *_: [print(pickle.dumps(saved).hex()), time.sleep(600)]
        save(session, 2, LARGE)
    """
    with python(program, *fleet.hosts[:2]) as controller:
        saved = pickle.loads(bytes.fromhex(controller.line()))
        assert stored_bytes(*fleet.pids) > 2 * LARGE
    until(lambda: stored_bytes(*fleet.pids) < LARGE)
    check(reader.restore(saved), 1)


def test_a_save_whose_session_ends_first_fails_and_keeps_nothing(fleet, gate):
    with oarlock.Session(2, hosts=fleet.hosts) as session:
        ref = session.call(noise, 1, LARGE)
        session.send(gate.wait, [1])
        future = session.save(ref)
        until(lambda: stored_bytes(*fleet.pids), 60)
        os.kill(session.members[1].pid, signal.SIGKILL)
        with pytest.raises(oarlock.WorkerLost):
            future.result(60)
    until(lambda: not stored_bytes(*fleet.pids))
