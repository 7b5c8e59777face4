"""`save`, `restore` and `release` while nothing fails."""

import asyncio
import pickle
import sys
import threading
import time
from concurrent.futures import CancelledError

import numpy as np
import pytest

import oarlock
from oarlock._controller.saved import cuts, taking
from tests.saved.values import LARGE, SMALL, check, files_of, noise, save, stored_bytes
from tests.support.fleet import until
from tests.support.sessions import run, works


@pytest.fixture(scope="module")
def fleet():
    with oarlock.local_fleet(3, 2) as started:
        yield started


def test_a_value_outlives_its_generation_and_later_commands_cannot_alter_it(session):
    futures = []
    for size_bytes in (0, SMALL, 2 << 20, 9 << 20, LARGE):
        ref = session.call(noise, 1, size_bytes)
        futures.append((session.save(ref), size_bytes))
        session.send(np.ndarray.fill, ref, 0)
    saves = [(pickle.loads(pickle.dumps(future.result(60))), size_bytes) for future, size_bytes in futures]
    with session.restart() as later:
        for saved, size_bytes in saves:
            assert len(pickle.dumps(saved)) < 2000
            check(ref := later.restore(saved), 1, size_bytes)
            later.send(np.ndarray.fill, ref, 0)
            check(later.restore(saved), 1, size_bytes)


def test_containers_and_a_scripts_classes_come_back_as_they_were(local):
    class Page:
        def __init__(self):
            self.keys = np.arange(12, dtype=np.float16).reshape(3, 4).T

    one = local.on(0)
    saved = local.save(one.call(lambda: {"pages": [Page()], "at": (7, np.arange(6)[::2])})).result(60)
    value = local.restore(saved).get()
    assert np.array_equal(value["pages"][0].keys, Page().keys)
    assert value["at"][0] == 7 and value["at"][1].tolist() == [0, 2, 4]


def test_some_ranks_save_and_the_same_or_others_restore(local):
    saved = local.save(local.on([1, 3]).call(noise, 2, SMALL)).result(60)
    assert saved.ranks == (1, 3)
    assert np.array_equal(local.restore(saved).get(3), noise(2, SMALL, 3))
    check(local.stream().on([2, 0]).restore(saved), 2, ranks=[3, 1])
    with pytest.raises(ValueError, match="2 ranks saved this value, so 3 cannot"):
        local.on([0, 1, 2]).restore(saved)
    check(local.on(0).restore(local.on(2).save(local.call(noise, 3, SMALL)).result(60)), 3, ranks=[2])


def test_each_rank_gets_its_own_part_in_whatever_order_they_were_saved(local):
    saved = local.on([2, 0, 3, 1]).save(local.call(oarlock.rank)).result(60)
    assert local.restore(saved).gather(60) == [0, 1, 2, 3]


def test_a_save_is_also_ordered_on_the_stream_that_made_its_value(local, gate):
    maker = local.stream()
    ref = maker.call(list)
    maker.send(lambda items: [time.sleep(0.1), items.append("earlier")], ref)
    local.send(gate.wait, [1])
    future = local.save(ref)
    maker.send(list.append, ref, "later")
    time.sleep(0.3)
    gate.open()
    assert local.restore(future.result(60)).gather(60) == [["earlier"]] * 4


def test_another_controller_restores_without_carrying_the_bytes_and_its_child_releases(fleet):
    with oarlock.Session(2, hosts=fleet.hosts[:1]) as session:
        saved = save(session, 4, LARGE)
    program = """
        import multiprocessing, pickle, sys, warnings, oarlock
        from tests.saved.values import LARGE, check
        saved = pickle.loads(bytes.fromhex(sys.argv[1]))
        with oarlock.Session(2, hosts=sys.argv[2:]) as session:
            check(session.restore(saved), 4, LARGE)
            assert session._streams.pusher.connections.sent_bytes < 1000
        warnings.simplefilter("ignore", DeprecationWarning)
        multiprocessing.get_context("fork").Process(target=saved.release).start()
    """
    run(program, pickle.dumps(saved).hex(), fleet.hosts[2])
    until(lambda: not stored_bytes(*fleet.pids))


def test_each_save_has_its_own_hold_on_equal_bytes_which_are_stored_once(fleet):
    with oarlock.Session(2, hosts=fleet.hosts) as session:
        first, second = save(session, 5, LARGE, copies=3), save(session, 5, LARGE, copies=3)
        assert first.hosts == sorted(fleet.hosts)
        assert [stored_bytes(pid) // LARGE for pid in fleet.pids] == [2, 2, 2]
        first.release()
        first.release()
        with pytest.raises(oarlock.Unavailable, match="released"):
            session.restore(first)
        check(session.restore(second), 5, LARGE)
        second.release().result(60)
        until(lambda: not stored_bytes(*fleet.pids))
        works(session)


def test_many_small_values_share_a_descriptor_and_are_restored_at_once(fleet):
    async def main(session):
        stream = session.stream().aio
        futures = [await stream.save(await stream.call(noise, seed, SMALL)) for seed in range(300)]
        saves = await asyncio.gather(*futures)
        assert all(len(files_of(pid)) <= 1 for pid in fleet.pids)
        refs = await asyncio.gather(*map(stream.restore, saves))
        await asyncio.gather(*(each.release() for each in saves))
        return refs

    with oarlock.Session(4, hosts=fleet.hosts) as session:
        for seed, ref in enumerate(asyncio.run(main(session))):
            check(ref, seed)
        until(lambda: not stored_bytes(*fleet.pids))


def test_one_agent_under_two_names_is_one_copy(fleet):
    first, second = fleet.hosts[:2]
    alias = first.replace("127.0.0.1", "localhost")
    for hosts, expected in ([first, alias], [first]), ([first, alias, second], [first, second]):
        with oarlock.Session(1, hosts=hosts) as session:
            with pytest.raises(oarlock.Refused, match="needs as many hosts"):
                save(session, 6, copies=len(hosts))
            saved = save(session, 6)
            assert saved.hosts == sorted(expected)
            check(session.restore(saved), 6)
            saved.release().result(60)


def test_a_named_number_of_copies_is_met_or_the_save_is_refused(fleet):
    with oarlock.Session(1, hosts=fleet.hosts[:1]) as session:
        with pytest.raises(oarlock.Refused, match="copies=2 needs as many hosts, and this session has 1"):
            save(session, 6, copies=2)
        until(lambda: not stored_bytes(*fleet.pids))
        assert save(session, 6).release().result(60)


def test_a_value_that_is_not_used_expires(fleet):
    with oarlock.Session(2, hosts=fleet.hosts) as session:
        saved = save(session, 7, ttl_s=0.1)
        until(lambda: not stored_bytes(*fleet.pids))
        assert not saved.renew().result(60)
        with pytest.raises(oarlock.Unavailable, match="expired"):
            session.restore(saved)


def test_past_the_quota_a_save_is_refused_and_nothing_is_evicted(monkeypatch):
    monkeypatch.setenv("OARLOCK_SAVE_MIB", "24")
    monkeypatch.setenv("OARLOCK_KEEP_MIB", "0")
    with oarlock.Session(1) as session:
        saved = save(session, 8, LARGE)
        for size_bytes in (LARGE, 2 * LARGE):
            with pytest.raises(oarlock.Refused, match="OARLOCK_SAVE_MIB"):
                save(session, 9, size_bytes)
        check(session.restore(saved), 8, LARGE)
        saved.release()
        check(session.restore(save(session, 9, LARGE)), 9, LARGE)


def test_a_save_that_fails_on_one_rank_keeps_nothing_and_refuses_no_collective(fleet):
    with oarlock.Session(4, hosts=fleet.hosts) as session:
        future = session.save(
            session.call(lambda: threading.Lock() if oarlock.rank() == 1 else noise(1, SMALL))
        )
        works(session)
        with pytest.raises(oarlock.CommandError, match="cannot pickle"):
            future.result(60)
        with pytest.raises(oarlock.CommandError, match="ZeroDivisionError"):
            session.save(session.call(lambda: [1 / oarlock.rank(), time.sleep(0.2)])).result(60)
        session.sync()
        until(lambda: not stored_bytes(*fleet.pids))


def test_a_save_that_waits_in_the_controller_can_be_cancelled(gate):
    with oarlock.Session(2, depth=1) as session:
        ref = session.call(noise, 10, SMALL)
        earlier = session.save(ref).result(60)
        session.send(gate.wait)
        cancelled, kept, restored = session.save(ref), session.save(ref), session.restore(earlier)
        assert cancelled.cancel()
        gate.open()
        with pytest.raises(CancelledError):
            cancelled.result(60)
        check(restored, 10)
        check(session.restore(kept.result(60)), 10)


def test_bad_arguments_are_refused_at_once(local):
    ref = local.put(1)
    for kind, text, call in [
        (TypeError, "needs a Ref", lambda: local.save(np.ones(3))),
        (ValueError, "copies", lambda: local.save(ref, copies=0)),
        (ValueError, "ttl_s", lambda: local.save(ref, ttl_s=float("inf"))),
        (TypeError, "axis", lambda: local.save(ref, axis="rows")),
        (ValueError, "do not hold", lambda: local.on(1).save(local.on(0).put(1))),
        (TypeError, "needs a Saved", lambda: local.restore(local.save(ref))),
    ]:
        with pytest.raises(kind, match=text):
            call()
    works(local)


def test_a_first_save_with_no_axis_does_not_import_what_cuts_a_model():
    with oarlock.Session(1) as session:
        save(session, 1)
        loaded = session.call(lambda: [*sys.modules]).get(0)
    assert taking.__name__ in loaded and cuts.__name__ not in loaded
