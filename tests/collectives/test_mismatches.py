"""Members that disagree about a collective all fail, and the error shows who did what."""

import concurrent.futures
import time

import ml_dtypes
import numpy as np
import pytest

import oarlock
from tests.support import sessions as rig
from tests.support import work
from tests.support.processes import part_of, until

AT_ONCE_S = 5
"""Well short of the stall timeout, with room for a crowded machine."""

ODD_ONES = {
    "length": ((6, "f4", "sum"), (7, "f4", "sum"), ["(6,)", "(7,)"]),
    "shape": (((2, 3), "f4", "sum"), ((3, 2), "f4", "sum"), ["(2, 3)", "(3, 2)"]),
    "dtype": ((6, "f2", "sum"), (6, ml_dtypes.bfloat16, "sum"), ["float16", "bfloat16"]),
    "operation": ((300_000, "f4", "sum"), (300_000, "f4", "avg"), ["sum", "avg"]),
    "empty among large": ((3_000_000, "f4", "sum"), (0, "f4", "sum"), ["(3000000,)", "(0,)"]),
    "large among small": ((1, "f4", "sum"), (3_000_000, "f4", "sum"), ["(1,)", "(3000000,)"]),
}


def test_a_member_that_passes_something_else_fails_everyone(layout, tmp_path):
    def reduce(odd_rank, usual, odd):
        shape, dtype, op = odd if oarlock.rank() == odd_rank else usual
        oarlock.allreduce(np.ones(shape, dtype), op)

    with rig.open_session(4, layout) as session:
        for index, (name, (usual, odd, shown)) in enumerate(ODD_ONES.items()):
            with session:
                (folder := tmp_path / name).mkdir()
                rig.works(session)
                began = time.monotonic()
                ref = session.call(work.witness_together, folder, range(4), reduce, index % 4, usual, odd)
                with rig.raises_within(AT_ONCE_S, oarlock.CollectiveMismatch) as caught:
                    ref.get()
                error = caught.value
                assert (error.rank, error.command) == (index % 4, ref.command), error
                assert all(text in error.cause for text in shown), error
                rig.assert_all_saw(error, folder, range(4), began)
                session = session.restart()
        session.close()


@pytest.mark.parametrize("first", ["the skip", "the others"])
@pytest.mark.parametrize("raising", [True, False], ids=["raising", "returning"])
def test_a_member_that_skips_a_sum_fails_everyone_at_once(
    layout, first, raising, gate, tmp_path, monkeypatch
):
    others = [0, 1, 2, 3, 4, 6, 7]

    def step():
        gate.wait(others if first == "the skip" else [5])
        if oarlock.rank() == 5:
            return work.fail_on([5] if raising else [])
        return oarlock.allreduce(np.ones(10))

    if first == "the skip":  # However long this test holds the others back, the error is not handed over.
        monkeypatch.setattr("oarlock._controller.commands.failures.GRACE_S", 60)
    with rig.open_session(8, layout, on_error=id) as session:
        rig.works(session)
        ref = session.call(work.witness_together, tmp_path, range(8), step)
        future = ref.fetch(0)
        if first == "the skip":
            until(lambda: session.status()[5].state == "idle" and session.status()[5].command >= ref.command)
        else:
            rig.waiting_in_a_collective(session, others)
        began = time.monotonic()
        gate.open()
        with rig.raises_within(AT_ONCE_S, oarlock.CollectiveMismatch) as caught:
            future.result(60)
        error = caught.value
        assert (error.rank, error.command, error.generation) == (5, ref.command, session.generation)
        assert ("planned failure on 5" in error.cause and "in fail_on" in error.cause) == raising
        rig.assert_all_saw(error, tmp_path, others, began, AT_ONCE_S)
        session.restart().close()


@pytest.mark.parametrize("paused", ["store", "worker"])
def test_a_pause_does_not_let_the_error_behind_a_skip_come_first(paused, gate):
    def step():
        gate.wait()
        work.fail_on([1])
        oarlock.allreduce(1)

    with pytest.raises(oarlock.CollectiveMismatch), oarlock.Session(2) as session:
        process = part_of(session, paused)
        future = session.call(step).fetch(0)
        until(lambda: all(member.state == "running" for member in session.status()))
        process.pause()
        gate.open()
        concurrent.futures.wait([future], 2)
        process.resume()
        assert isinstance(future.exception(60), oarlock.CollectiveMismatch)
        session.sync()


@pytest.mark.parametrize("sums", [0, 1], ids=["its only sum", "its last sum"])
def test_a_skipped_sum_is_never_paired_with_the_next_commands(session, sums, tmp_path):
    def first():
        for _ in range(sums + (oarlock.rank() != 1)):
            oarlock.allreduce(1.0)
        if oarlock.rank() != 1:
            (tmp_path / "paired").touch()

    ref = session.call(first)
    session.send(lambda: (oarlock.allreduce(1.0), (tmp_path / "paired").touch()))
    with rig.raises_within(AT_ONCE_S, oarlock.CollectiveMismatch) as caught:
        session.sync()
    assert (caught.value.rank, caught.value.command) == (1, ref.command)
    assert not (tmp_path / "paired").exists()


def test_a_skip_keeps_its_traceback_when_many_failures_follow_it(local, gate):
    ref = local.call(lambda: (work.fail_on([1], "the root"), gate.wait(), oarlock.allreduce(1.0)))
    for _ in range(500):
        local.send(abs, ref)
    until(lambda: local.status()[1].command >= ref.command + 500)
    gate.open()
    until(lambda: local.ending)  # Until then, `sync` may raise the first failure by itself.
    with pytest.raises(oarlock.CollectiveMismatch) as caught:
        local.sync()
    local.restart().close()
    assert "the root on 1" in caught.value.cause
