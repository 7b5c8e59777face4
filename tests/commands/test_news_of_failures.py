"""The controller hears of a failure before anything that followed it succeeds, whatever their streams."""

import contextlib
import threading
import time

import numpy as np
import pytest

import oarlock
from tests.support.processes import part_of, until
from tests.support.proxy import Proxy
from tests.support.sessions import TRANSPORTS, fleet_of
from tests.support.steps import InSteps
from tests.support.work import fail_on


class Unloadable:
    """On rank 3, which then goes on to later commands."""

    def __reduce__(self):
        return fail_on, ([3],)


def swap(model, _):
    model["weights"] = "new"


def leave_mark(folder):
    (folder / f"mark{oarlock.rank()}").touch()


def relay_to_pause(session):
    """An import asks the store, which does not answer while a relay is paused."""
    session.call(id, leave_mark).gather()
    return part_of(session, "relay")


def await_marks(folder):
    until(lambda: len(list(folder.glob("mark*"))) == 4)


@contextlib.contextmanager
def replies_held(proxy):
    """Commands still reach the host."""
    is_open = threading.Event()
    proxy.filter = lambda piece, direction, _: (direction == "in" or is_open.wait()) and piece
    try:
        yield
    finally:
        is_open.set()


@pytest.mark.parametrize("transport", TRANSPORTS)
def test_half_a_swap_behind_results_lets_no_other_stream_answer(transport, tmp_path):
    with (
        fleet_of(4) as [host],
        Proxy(host) as proxy,
        pytest.raises(oarlock.CollectiveMismatch),
        oarlock.Session(4, hosts=[proxy.address], transport=transport, on_error=bool) as session,
    ):
        steps, model = session.stream(), session.put({"weights": "old"})
        logits = session.call(np.ones, 60_000)
        assert steps.call(dict.get, model, "weights").gather() == ["old"] * 4
        with replies_held(proxy):
            fetches = [logits.fetch(0), session.call(bytes, 30_000).fetch(3)]
            with session.exclusive():
                session.send(swap, model, Unloadable())
            answer = steps.call(dict.get, model, "weights")
            fetches += [answer.fetch(rank) for rank in range(4)]
            steps.send(leave_mark, tmp_path)
            await_marks(tmp_path)
            time.sleep(0.5)  # For the relay to pass on all that it will.
        pytest.fail(f"answered {[each.result(30) for each in fetches[2:]]}")


def test_a_caller_that_reads_its_own_reply_hears_of_half_a_swap_first(tmp_path):
    with pytest.raises(oarlock.CollectiveMismatch), oarlock.Session(4, on_error=bool) as session:
        steps, model = session.stream(), session.put({"weights": "old"})
        assert steps.call(dict.get, model, "weights").gather() == ["old"] * 4
        is_late, may_go_on = threading.Event(), threading.Event()
        session._generation.soon(lambda: (is_late.set(), may_go_on.wait(2)))
        is_late.wait()
        with session.exclusive():
            session.send(swap, model, Unloadable())
        answer = steps.call(dict.get, model, "weights")
        steps.send(leave_mark, tmp_path)
        await_marks(tmp_path)
        try:
            pytest.fail(f"answered {answer.gather(30)}")
        finally:
            may_go_on.set()


def test_an_error_that_came_through_another_stream_is_not_raised_again(gate, tmp_path):
    with (
        fleet_of(4) as [host],
        Proxy(host) as proxy,
        oarlock.Session(4, hosts=[proxy.address], on_error=bool) as session,
    ):
        later, relay = session.stream(), relay_to_pause(session)
        logits = later.call(np.ones, 50_000)
        later.send(gate.wait)
        fetches = [logits.fetch(rank) for rank in range(4)]
        used = InSteps(session).call(abs, InSteps(later).call(fail_on, [3])).fetch()
        session.send(leave_mark, tmp_path)
        session.stream().call(int).get()
        relay.pause()
        try:
            gate.open()
            await_marks(tmp_path)
            proxy.crawl(2)
        finally:
            relay.resume()
        with pytest.raises(oarlock.CommandError, match="planned failure"):
            used.result(30)
        session.sync()
        assert [len(each.result(30)) for each in fetches] == [50_000] * 4


def test_an_error_whose_ref_another_stream_freed_first_counts_as_lost(gate, tmp_path):
    with (
        fleet_of(4) as hosts,
        pytest.raises(oarlock.CollectiveMismatch, match="nobody can fetch"),
        oarlock.Session(4, hosts=hosts, on_error=bool) as session,
    ):
        later, relay = session.stream(), relay_to_pause(session)
        later.send(gate.wait)
        failed = InSteps(later).call(fail_on, [3])
        session.send(gate.wait)
        session.send(time.sleep, 0.5)
        InSteps(session).on(0).send(abs, failed)
        del failed
        for stream in later, session:
            stream.call(int).fetch()
        session.send(leave_mark, tmp_path)
        session.stream().call(int).get()
        relay.pause()
        try:
            gate.open()
            await_marks(tmp_path)
        finally:
            relay.resume()
        expiry_s = time.monotonic() + 60
        while time.monotonic() < expiry_s:
            with contextlib.suppress(oarlock.CommandError):
                later.call(oarlock.barrier).gather(30)
        pytest.fail("every collective is refused for an error that nobody can get")
