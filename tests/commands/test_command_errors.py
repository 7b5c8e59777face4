"""An exception fails its command and those that use its result. It is never lost, and the session lives."""

import gc
import logging
import os
import pickle
import sys
import threading
import time
import weakref

import numpy as np
import pytest

import oarlock
from oarlock import CommandError
from tests.support import sessions as rig
from tests.support import work
from tests.support.processes import until
from tests.support.sessions import MB


def test_a_failure_on_any_worker_fails_the_result_and_says_where(session, errors):
    ref = session.call(work.fail_on, [3])
    with pytest.raises(CommandError) as caught:
        ref.get(0)
    error = pickle.loads(pickle.dumps(caught.value))
    assert (error.rank, error.host, error.command) == (3, session.members[3].host, ref.command)
    assert "in fail_on" in error.traceback
    assert "ValueError: planned failure on 3" in str(error)
    for again in (ref.gather, ref.fetch(1).result):
        with pytest.raises(CommandError):
            again()
    rig.works(session)


def test_a_result_waits_for_a_late_failure_elsewhere(session, gate):
    future = session.call(lambda: (gate.wait([3]), work.fail_on([3]))).fetch(0)
    time.sleep(0.3)
    assert not future.done()
    gate.open()
    assert future.exception(60).rank == 3


def test_a_failed_call_with_a_late_member_leaves_nothing_for_the_next(session, gate):
    failed = session.call(lambda: (work.fail_on([0]), gate.wait([1]), "A")).fetch(1)
    following = session.call(lambda: f"B{oarlock.rank()}")
    futures = [following.fetch(rank) for rank in range(4)]
    until(lambda: gate.reached)
    gate.open()
    assert [future.result(60) for future in futures] == ["B0", "B1", "B2", "B3"]
    assert failed.exception(60).rank == 0


def test_a_failure_spreads_to_commands_that_use_its_result(session, gate):
    root = session.call(lambda: (gate.wait([3]), work.fail_on([3]))[1])
    # Rank 0 has a good value and finishes these long before rank 3 fails.
    narrow = session.on(0).call(abs, session.on([0, 1]).call(abs, root))
    dependants = [narrow, session.call(len, [root]), session.on(0).scatter([root]), session.put(root)]
    futures, unrelated = [each.fetch() for each in dependants], session.call(oarlock.rank)
    time.sleep(0.3)
    gate.open()
    for future in futures:
        error = future.exception(60)
        assert (error.rank, error.command) == (3, root.command)
    assert unrelated.gather() == [0, 1, 2, 3]
    with pytest.raises(CommandError, match="planned failure"):
        session.on(1).call(abs, root).get()


def test_an_unawaited_error_goes_to_on_error_and_is_raised_once_by_sync(session, errors):
    session.send(work.fail_on, [1, 2], "first")
    session.send(work.fail_on, [3], "second")
    until(lambda: len(errors) == 2)
    for text in ("first", "second"):
        with pytest.raises(CommandError, match=text):
            session.sync()
    session.sync()
    assert len(errors) == 2


def test_an_awaited_error_skips_on_error_and_is_not_raised_again(session, errors, gate):
    future = session.call(lambda: (gate.wait(), work.fail_on([1]))).fetch()
    gate.open()
    assert isinstance(future.exception(60), CommandError)
    session.sync()
    session.close()
    assert errors == []


def test_an_error_in_a_future_that_nobody_reads_is_raised_by_close(local):
    local.call(work.fail_on, [2]).fetch()
    with pytest.raises(CommandError, match="planned failure"):
        local.close()
    local.close()


def test_errors_are_logged_by_default_and_raised_on_leaving_the_block(caplog):
    with pytest.raises(CommandError, match="planned failure"), oarlock.Session(2) as session:
        session.send(work.fail_on, [1])
    (record,) = [each for each in caplog.records if each.name == "oarlock"]
    assert record.levelno == logging.ERROR
    assert "planned failure on 1" in record.getMessage()


def test_a_handler_that_raises_or_uses_the_session_loses_no_error():
    seen = []

    def on_error(error):
        seen.append((error.rank, session.put(5).get()))
        raise RuntimeError("a faulty handler")

    with oarlock.Session(2, on_error=on_error) as session:
        for rank in range(2):
            session.send(work.fail_on, [rank])
            until(lambda rank=rank: len(seen) > rank)
            with pytest.raises(CommandError):
                session.sync()
    assert seen == [(0, 5), (1, 5)]


def test_awkward_exceptions_fail_only_their_command(local):
    class Unprintable(Exception):
        def __str__(self):
            raise RuntimeError

    def throw(make):
        raise make()

    def recurse():
        return recurse()

    for expected, *call in [
        ("SystemExit", sys.exit, 3),
        ("KeyboardInterrupt", throw, KeyboardInterrupt),
        ("Unprintable", throw, Unprintable),
        ("ValueError", throw, lambda: ValueError(threading.Lock())),
        ("udc80", throw, lambda: ValueError("\udc80 \0 [bold]")),
        ("RecursionError", recurse),
        ("MemoryError", np.empty, 1 << 58),
        ("WorkerLost", throw, lambda: oarlock.WorkerLost("another generation", "not ours")),
        ("positive", lambda: oarlock.busy(-1).__enter__()),
    ]:
        with pytest.raises(CommandError, match=expected):
            local.call(*call).get()
    rig.works(local)


def test_a_value_that_cannot_travel_fails_only_its_fetch(session):
    class Bomb:
        def __reduce__(self):
            return int, ("not a number",)

    lock = session.call(threading.Lock)
    with pytest.raises(CommandError, match="pickle"):
        lock.gather()
    assert session.call(lambda lock: lock.locked(), lock).get() is False
    with pytest.raises(ValueError, match="not a number"):
        session.call(Bomb).get()
    for ballast in (None, np.zeros(MB)):
        with pytest.raises(CommandError, match="not a number"):
            session.put([Bomb(), ballast]).get()
    rig.works(session)


def test_a_failed_import_names_the_worker_and_the_remedy(session, monkeypatch):
    module = type(sys)("only_on_the_controller")
    exec("def answer(): return 42", module.__dict__)
    monkeypatch.setitem(sys.modules, module.__name__, module)
    for _ in range(3):
        ref = session.on(3).call(module.answer)
        with pytest.raises(CommandError, match=r"(?s)only_on_the_controller.*py_modules") as got:
            ref.get()
        assert (got.value.rank, got.value.host, got.value.command) == (
            3,
            session.members[3].host,
            ref.command,
        )


@pytest.mark.parametrize("leave", [sys.exit, int], ids=["by exit", "by return"])
def test_a_child_forked_by_user_code_never_acts_as_the_worker(local, leave, tmp_path):
    def fork():
        if not os.fork():
            leave()

    def note():
        with open(tmp_path / "pids", "a") as file:
            file.write(f"{os.getpid()}\n")

    local.on(0).send(fork)
    for _ in range(50):
        local.on(0).call(note).get(timeout_s=20)
    assert (tmp_path / "pids").read_text().split() == [str(local.members[0].pid)] * 50


def test_an_error_is_reported_when_the_fetch_that_awaited_it_gets_an_ending_instead(errors):
    with pytest.raises(oarlock.WorkerLost), rig.open_session(2, "auto", on_error=errors.append) as session:
        session.send(work.fail_on, [1])
        session.call(lambda: oarlock.rank() and os._exit(1)).get()
    assert [error.rank for error in errors] == [1]


def test_an_error_is_reported_when_the_fetch_that_awaited_it_times_out(local, errors, gate):
    with pytest.raises(TimeoutError):
        local.call(lambda: (gate.wait(), work.fail_on([1]))).get(timeout_s=0.1)
    gate.open()
    until(lambda: errors)
    with pytest.raises(CommandError):
        local.sync()
    assert [error.rank for error in errors] == [1]


@pytest.mark.parametrize("how", ["get", "fetch", "sync"])
def test_a_caught_error_does_not_keep_the_callers_refs_alive(local, how):
    def serve():
        shard = local.put(1)
        failed = local.call(lambda shard: work.fail_on([0]), shard)
        try:
            local.sync() if how == "sync" else failed.get() if how == "get" else failed.fetch().result(60)
        except CommandError:
            return weakref.ref(shard)

    shard = serve()
    until(lambda: (gc.collect(), shard() is None)[1])


def test_callbacks_that_exit_do_not_stop_later_futures_or_errors(errors, gate):
    with rig.open_session(1, "auto", on_error=lambda error: sys.exit(errors.append(error))) as session:
        session.call(lambda: gate.wait([0])).fetch().add_done_callback(sys.exit)
        gate.open()
        for _ in range(2):
            session.send(work.fail_on, [0])
        until(lambda: len(errors) == 2)
        assert session.call(int, 3).fetch().result(60) == 3
        for _ in range(2):
            with pytest.raises(CommandError):
                session.sync()


def test_calling_a_ref_to_a_number_is_an_error(local):
    with pytest.raises(CommandError, match="'int' object is not callable"):
        local.call(local.put(1)).get()


def test_an_ending_that_a_worker_hears_before_its_relay_is_not_a_command_error(errors):
    def hear_first():
        raise oarlock.StoreLost(oarlock.store().generation, "heard early")

    with rig.open_session(2, "auto", on_error=errors.append) as session:
        with pytest.raises(oarlock.StoreLost, match="heard early"):
            session.on(1).call(hear_first).get()
        assert not errors


def test_an_error_gives_the_original_exception_or_its_name(session):
    class TooLong(ValueError):
        def __init__(self, tokens, limit):
            super().__init__(f"{tokens} tokens")
            self.limit = limit

    def raised(make):
        def throw():
            raise make()

        return session.call(abs, session.call(throw)).fetch().exception(60)

    error = raised(lambda: TooLong(5000, 4096))
    assert (type(error.exception), str(error.exception), error.exception.limit) == (
        TooLong,
        "5000 tokens",
        4096,
    )
    assert (error.type_name, error.__cause__) == ("TooLong", error.exception)
    assert raised(lambda: open("/absent")).exception.filename == "/absent"  # noqa: SIM115
    assert raised(lambda: b"\xff".decode()).exception.reason == "invalid start byte"
    for baggage in (threading.Lock, lambda: np.ones(MB)):
        error = raised(lambda baggage=baggage: KeyError(baggage()))
        assert (error.type_name, error.exception) == ("KeyError", None)


@pytest.mark.parametrize("how", ["get", "fetch", "sync", "dependent"])
def test_an_error_arrives_while_other_ranks_are_still_in_its_command(session, errors, gate, how):
    ref = session.call(lambda: (work.fail_on([3]), gate.wait()))
    waits = {
        "get": lambda: ref.get(timeout_s=30),
        "fetch": lambda: ref.fetch().result(30),
        "sync": lambda: session.sync(30),
        "dependent": lambda: session.on(0).call(len, session.on([0, 1]).call(list, ref)).get(timeout_s=30),
    }
    with pytest.raises(CommandError, match="planned failure"):
        waits[how]()
    gate.open()
    session.sync()
    assert how == "sync" or not errors


def test_an_error_that_ends_the_generation_is_not_raised_again_by_close(layout):
    with rig.open_session(4, layout) as session, pytest.raises(oarlock.OarlockError, match="planned failure"):
        session.call(lambda: (work.fail_on([1]), oarlock.allreduce(1))).get()


def test_an_error_in_a_dropped_future_goes_to_on_error(local, errors):
    local.call(work.fail_on, [1]).fetch()
    assert until(lambda: errors)[0].rank == 1
    with pytest.raises(CommandError):
        local.sync()


def test_a_fetch_that_close_overtakes_is_still_settled(local, monkeypatch):
    ref, results = local.put(1), local._generation.results

    def close_first(request, register=results.register):
        monkeypatch.undo()
        results.lock.release()
        local.close()
        results.lock.acquire()
        register(request)

    monkeypatch.setattr(results, "register", close_first)
    assert isinstance(ref.fetch().exception(10), oarlock.SessionClosed)


def test_a_long_chain_of_refs_keeps_little_and_carries_a_late_failure(local, gate):
    ref = local.call(lambda: (gate.wait([3]), work.fail_on([3]))[1])
    some = local.on([0, 1])
    for _ in range(5000):
        ref = some.call(max, ref, local.put(0))
        assert len(ref.inputs.needs) + len(ref.inputs.inputs) <= 3
    gate.open()
    with pytest.raises(CommandError, match="planned failure on 3"):
        ref.get()
    until(lambda: not local._generation.results.requests)


@pytest.mark.alone
def test_an_error_arrives_within_a_second_while_other_ranks_are_in_its_command(local, tmp_path):
    """The best of five counts, so that a busy machine fails nothing."""
    took_s = []
    for turn in range(5):
        gate, began = work.Gate(tmp_path / str(turn)), time.monotonic()
        with pytest.raises(CommandError):
            local.call(lambda gate: (work.fail_on([1]), gate.wait()), gate).get(timeout_s=30)
        took_s.append(time.monotonic() - began)
        gate.open()
        local.call(int).gather()
    assert min(took_s) < 1
