"""Commands run in order, at most once, on the workers that they were meant for."""

import asyncio
import concurrent.futures
import copy
import os
import pickle
import threading
import time

import numpy as np
import pytest

import oarlock
from tests.support import sessions as rig
from tests.support import work
from tests.support.processes import Process, part_of, until
from tests.support.sessions import MB
from tests.support.work import Log, Tracked


def test_the_first_example_gives_its_answer(layout):
    def forward(x, w):
        return oarlock.allreduce(x @ w, "sum")

    with rig.open_session(8, layout) as session:
        w = session.scatter([np.full((4, 4), r, "float32") for r in range(8)])
        result = session.call(forward, np.ones((1, 4), "float32"), w).get()
    assert (result.dtype, result.tolist()) == (np.float32, [[112] * 4])


def test_workers_know_who_they_are_and_share_the_store(session):
    seen = session.call(lambda: (oarlock.rank(), oarlock.size(), os.getpid())).gather()
    assert seen == [(member.rank, 4, member.pid) for member in session.members]
    assert [member.rank for member in session.members] == [0, 1, 2, 3]
    assert len({member.pid for member in session.members} - {os.getpid()}) == 4

    session.store.set("greeting", b"hello")
    assert session.call(lambda: oarlock.store().get("greeting")).gather() == [b"hello"] * 4
    assert sorted(session.call(lambda: oarlock.store().add("count", 1)).gather()) == [1, 2, 3, 4]
    with oarlock.Store(session.store.address) as outsider:
        assert outsider.get("count") == b"4"
        with pytest.raises(KeyError):
            outsider.get("missing")
        with pytest.raises(TimeoutError, match="absent"):
            outsider.wait(["count", "absent"], 0.05)


def test_commands_of_every_form_run_once_and_in_order(session):
    log, expected = session.call(Log), [[] for _ in range(4)]
    random = np.random.default_rng(0)
    ballast = [None, b"x" * 3000, [1], np.zeros(20_000)]
    for number in range(3000):
        ranks = [0, 1, 2, 3] if number % 3 else random.permutation(4)[: random.integers(1, 5)].tolist()
        extra = np.zeros(MB, np.uint16) if number % 500 == 7 else ballast[number % 4]
        issue = session.on(ranks).send if number % 2 else session.on(ranks).call
        issue(lambda log, number, extra: log.add(number), log, number, extra=extra)
        for rank in ranks:
            expected[rank].append(number)
    assert session.call(Log.read, log).gather() == expected


@pytest.mark.parametrize("size_bytes", [1_100_000, 3 << 20, (6 << 20) - 1000, (6 << 20) + 1000])
def test_arguments_on_either_side_of_staging_arrive_whole(session, size_bytes):
    values = [work.pattern(size_bytes, seed) for seed in range(5)]
    futures = [session.call(work.digest, value).fetch(3) for value in values]
    pieces = session.call(lambda pieces: work.digest(np.concatenate(pieces)), np.array_split(values[0], 40))
    assert [future.result(60) for future in futures] == list(map(work.digest, values))
    assert pieces.get() == work.digest(values[0])


def test_a_session_is_not_idle_during_a_push(local):
    def values():
        for _ in range(4):
            assert not local._is_idle()
            yield np.ones(MB)

    until(local._is_idle)
    local.stream().scatter(values())
    until(local._is_idle)


def test_threads_share_one_order_and_get_their_own_results(session):
    log = session.call(Log)

    def drive(thread):
        for step in range(200):
            session.send(Log.add, log, (thread, step))
            if step % 10 == 0:
                total = session.call(lambda n: oarlock.allreduce(n).item(), thread * 1000 + step)
                assert total.get(thread % 4) == 4 * (thread * 1000 + step)

    with concurrent.futures.ThreadPoolExecutor(8) as pool:
        list(pool.map(drive, range(8)))
    first, *others = session.call(Log.read, log).gather()
    assert others == [first] * 3
    for thread in range(8):
        assert [step for owner, step in first if owner == thread] == list(range(200))


@pytest.mark.parametrize("shift", [1, -1], ids=["gap", "repeat"])
def test_a_misnumbered_command_ends_the_generation_and_never_runs(session, shift, tmp_path):
    session.sync()
    session._queue.sequencer.numbering.number += shift
    session.send((tmp_path / "ran").touch)
    with rig.raises_within(rig.PROMISE_S, oarlock.SessionEnded):
        session.call(oarlock.rank).get()
    assert not (tmp_path / "ran").exists()


def test_a_call_returns_at_once_and_runs_without_being_awaited(session, gate):
    first, second = session.call(gate.wait), session.call(oarlock.rank)
    assert second.command > first.command
    until(lambda: gate.reached)
    future = second.fetch(2)
    assert isinstance(future, concurrent.futures.Future)
    assert not future.done()
    gate.open()
    assert future.result(60) == 2


def test_refs_resolve_anywhere_in_the_arguments(session):
    rank, ten = session.call(oarlock.rank), session.put(10)
    for _ in range(3):  # Later calls take shorter paths.
        assert session.call(max, rank, 2).gather() == [2, 2, 2, 3]
        assert session.call(dict, fn=rank, self=ten).get(3) == {"fn": 3, "self": 10}
        assert session.call(list, [{"a": (rank, ten)}, (1,)]).get(1) == [{"a": (1, 10)}, (1,)]
        assert session.call(repr, (rank.command,)).get() == f"({rank.command},)"
    adder = session.call(lambda base: lambda x: base + x, rank)
    assert session.call(adder, ten).gather() == [10, 11, 12, 13]
    assert session.scatter([[rank]] * 4).gather() == [[0], [1], [2], [3]]


def test_some_ranks_can_be_addressed_alone(session):
    some = session.on([3, 1])
    shards = some.scatter(["three", "one"])
    assert (shards.get(), shards.get(3), shards.gather()) == ("one", "three", ["one", "three"])
    assert shards.fetch().result(60) == "one"
    assert some.call(max, shards, some.put("p")).gather() == ["p", "three"]
    assert session.on(3).call(str.upper, shards).gather() == ["THREE"]
    assert session.on(np.int64(2)).call(oarlock.rank).get() == 2
    big = some.scatter(np.full(2 * MB, value, np.uint8) for value in (3, 1))
    assert some.call(np.max, big).gather() == [1, 3]


def test_a_ref_that_a_target_lacks_is_refused_at_the_call(local):
    partial = local.on([0, 1]).put(1)
    for _ in range(3):
        for misuse in (
            lambda: local.call(abs, partial),
            lambda: local.on([1, 2]).send(len, [partial]),
            lambda: local.call(dict, x=partial),
            lambda: local.call(partial),
            lambda: local.put(partial),
            lambda: local.scatter([partial] * 4),
            lambda: local.allreduce(partial, "sum"),
            lambda: partial.get(2),
            lambda: partial.fetch(2),
        ):
            with pytest.raises(ValueError, match="not hold"):
                misuse()
    for duplicate in (pickle.dumps, copy.copy):
        with pytest.raises(TypeError):
            duplicate(partial)
    rig.works(local)


def test_a_ref_from_another_generation_is_refused_at_the_call(local):
    old = local.put(1)
    with local.restart() as session:
        session.put(2)
        for _ in range(3):
            with pytest.raises(ValueError, match="generation"):
                session.call(abs, old)
        with pytest.raises(oarlock.SessionClosed):
            old.get()


def test_bad_input_is_refused_at_the_call_and_harms_nothing(local):
    for kind, misuse in [
        (ValueError, lambda: local.on(4)),
        (ValueError, lambda: local.on(-1)),
        (ValueError, lambda: local.on([])),
        (ValueError, lambda: local.on([1, 1])),
        (TypeError, lambda: local.on(1.5)),
        (TypeError, lambda: local.call(5)),
        (TypeError, lambda: local.call(id, threading.Lock())),
        (ValueError, lambda: local.scatter([1, 2, 3])),
        (ValueError, lambda: local.scatter(np.zeros(MB) for _ in range(5))),
        (TypeError, lambda: local.scatter({"a": 1, "b": 2, "c": 3, "d": 4})),
        (ZeroDivisionError, lambda: local.scatter(np.zeros(MB // n) for n in (1, 1, 0, 1))),
        (ValueError, lambda: local.allreduce(local.put(1), "median")),
        (TypeError, lambda: local.allreduce(np.ones(3), "sum")),
    ]:
        with pytest.raises(kind):
            misuse()
    rig.works(local)


@pytest.mark.parametrize(
    "settings",
    [
        {"workers": 0},
        {"workers": 2.5},
        {"transport": "udp"},
        {"stall_timeout_s": 0},
        {"command_timeout_s": float("nan")},
        {"hosts": "127.0.0.1:1"},
        {"hosts": ["no port"]},
    ],
    ids=str,
)
def test_bad_settings_are_refused(settings):
    with pytest.raises((ValueError, TypeError)):
        oarlock.Session(**{"workers": 2} | settings)


@pytest.mark.parametrize(("name", "value"), [("on_error", "raise"), ("hosts", 2), ("stall_timeout_s", None)])
def test_a_setting_of_the_wrong_type_is_named(name, value):
    with pytest.raises((ValueError, TypeError), match=f"{name} must be"):
        oarlock.Session(2, **{name: value})


def test_a_command_that_captures_its_session_is_told_so(local):
    with pytest.raises(TypeError, match="a session cannot be copied or sent"):
        local.call(lambda: local.members)
    assert repr(local) == "<Session of 4 workers, live>"


def test_a_local_agent_that_cannot_start_is_named(monkeypatch):
    monkeypatch.setattr("sys.executable", "false")
    with pytest.raises(oarlock.HostLost, match="the local agent did not start"):
        oarlock.Session(2)


def test_worker_calls_are_refused_outside_a_worker():
    for call in (oarlock.rank, oarlock.size, oarlock.store, lambda: oarlock.allreduce(1)):
        with pytest.raises(RuntimeError, match="only on a worker"):
            call()


@pytest.mark.parametrize("count", [10, MB])
def test_later_commands_cannot_alter_a_fetch(session, count):
    x, futures = session.call(np.zeros, count), []
    for _ in range(12):
        futures.append(x.fetch(3))
        session.send(lambda x: np.add(x, 1, out=x), x)
    assert [np.unique(future.result(60)).tolist() for future in futures] == [[n] for n in range(12)]


def test_fetches_can_be_awaited_and_their_callbacks_can_use_the_session(local):
    async def main():
        ref = local.call(oarlock.rank)
        with pytest.raises(oarlock.CommandError):
            await local.call(work.fail_on, [1]).fetch()
        return await asyncio.gather(*(ref.fetch(rank) for rank in range(4)))

    assert asyncio.run(main()) == [0, 1, 2, 3]
    got = []
    local.call(time.sleep, 0.1).fetch().add_done_callback(lambda _: got.append(local.put(7).get()))
    assert until(lambda: got) == [7]


def test_a_timed_out_get_leaves_nothing_for_the_next_one(session, gate):
    late = session.call(lambda: (gate.wait([1]), np.full(MB, 1))[1])
    for wait in (lambda: late.get(0, 0.2), lambda: late.gather(0), lambda: session.sync(0.05)):
        with pytest.raises(TimeoutError):
            wait()
    other = session.call(np.full, MB, 2).fetch(1)
    gate.open()
    assert (other.result(60) == 2).all()
    assert [np.unique(each).tolist() for each in late.gather()] == [[1]] * 4


def test_dropping_a_ref_frees_its_value_even_while_the_session_idles(session, tmp_path):
    kept, dropped = session.call(Tracked), [session.call(Tracked) for _ in range(100)]
    session.send(Tracked)
    assert session.call(Tracked.count).gather() == [101] * 4
    del dropped
    assert session.call(Tracked.count).gather() == [1] * 4

    def make(path):
        return type("Noisy", (), {"__del__": lambda self: path.touch()})()

    noisy = session.call(make, tmp_path / "freed")
    session.sync()
    del noisy, kept
    until((tmp_path / "freed").exists, 10)


def test_a_ref_dropped_at_once_still_serves_its_commands_and_fetches(local):
    futures = [local.call(abs, local.call(abs, local.put(-n))).fetch(n % 4) for n in range(2000)]
    assert [future.result(60) for future in futures] == list(range(2000))


@pytest.mark.long
def test_200_000_unread_replies_and_a_slow_worker_cause_no_deadlock_or_growth(session):
    def reply(log, number):
        if oarlock.rank() == 3 and number % 100 == 0:
            time.sleep(0.002)
        log.count = getattr(log, "count", 0) + 1
        return b"%1024d" % (log.count - 1 if log.count - 1 == number else -1)

    rig.works(session)
    hosts = [part_of(session, kind, 3) for kind in ("worker", "relay")]
    before = [each.memory_bytes("VmHWM") for each in hosts]
    log = session.call(Log)
    futures = [session.call(reply, log, number).fetch(number % 4) for number in range(200_000)]
    assert [int(future.result(60)) for future in futures] == list(range(200_000))
    assert max(each.memory_bytes("VmHWM") - was for each, was in zip(hosts, before, strict=True)) < 64 * MB


def test_status_shows_what_each_worker_is_doing(session, gate):
    def step():
        if oarlock.rank() == 1:
            with oarlock.busy(60):
                gate.wait()
        gate.wait([2])
        oarlock.allreduce(1.0)

    rig.works(session)
    until(lambda: [each.state for each in session.status()] == ["idle"] * 4)
    ref = session.call(step)
    until(lambda: [each.state for each in session.status()] == ["waiting", "busy", "running", "waiting"], 6)
    status = session.status()
    gate.open()
    assert [(each.rank, each.host) for each in status] == [(m.rank, m.host) for m in session.members]
    assert {each.command for each in status} == {ref.command}
    assert "allreduce" in status[0].waiting_in
    assert {1, 2} & set(status[0].waiting_for)


@pytest.mark.filterwarnings("ignore:.*fork:DeprecationWarning")
def test_a_forked_controller_cannot_disturb_its_parents_session(session):
    rig.works(session)
    time.sleep(0.1)  # Lets the last batch of commands go, so that a new one would be written at once.
    if not (pid := os.fork()):
        try:
            session.send(abs, 1)
        except RuntimeError:
            session.close()
            os._exit(0)
        finally:
            os._exit(1)
    child = Process(pid)
    until(lambda: not child.alive, 10)
    rig.works(session)
    assert os.waitstatus_to_exitcode(os.waitpid(pid, 0)[1]) == 0


def test_a_forked_controller_cannot_push_or_restart(local):
    for _ in range(2):
        local.on(0).put(np.ones(200_000)).get()
    if not (pid := os.fork()):
        try:
            for attempt in (lambda: local.on(0).put(np.ones(150_000)), local.restart):
                with pytest.raises(RuntimeError, match="forked"):
                    attempt()
            os._exit(0)
        finally:
            os._exit(1)
    child = Process(pid)
    until(lambda: not child.alive, 10)
    assert local.on(0).put(np.ones(300_000)).get(timeout_s=60).sum() == 300_000
    assert os.waitstatus_to_exitcode(os.waitpid(pid, 0)[1]) == 0


@pytest.mark.parametrize("transport", ["auto", "pipe"])
def test_a_command_from_a_signal_handler_gets_a_number_of_its_own(transport):
    source = """
        import signal, sys, oarlock
        with oarlock.Session(1, transport=sys.argv[1]) as session:
            log, sent = session.call(list), []

            def interrupt(*_):
                sent.append(session.send(list.append, log, 0))
                if len(sent) < 1000:
                    signal.setitimer(signal.ITIMER_REAL, 0.0002)

            signal.signal(signal.SIGALRM, interrupt)
            interrupt()
            while len(sent) < 1000:
                for _ in range(100):
                    session.send(int)
                session.sync()
            print(len(log.get()))
    """
    assert rig.run(source, transport).strip() == "1000"


def test_a_command_from_the_loops_own_thread_is_refused_and_cannot_deadlock(local):
    """That is where the garbage collector may run a finalizer."""
    refusals = []

    def finalizer():
        with pytest.raises(RuntimeError, match="finalizer") as refusal:
            local.send(int)
        refusals.append(refusal)

    local._generation.soon(finalizer)
    until(lambda: refusals)
    rig.works(local)


@pytest.mark.parametrize("count", [MB // 32, MB // 4])
def test_an_array_that_changes_while_it_is_fetched_still_arrives(session, count):
    def start_counting():
        counts = np.zeros(count, np.int64)

        def run():
            while counts[-1] >= 0:
                np.add(counts, 1, out=counts)
                time.sleep(0)

        threading.Thread(target=run, daemon=True).start()
        return counts

    counts = session.on(0).call(start_counting)
    assert all(counts.get().shape == (count,) for _ in range(30))
