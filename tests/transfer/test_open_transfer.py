"""Known faults of pushes and loads."""

import contextlib
import threading

import numpy as np
import pytest
from safetensors.numpy import save

import oarlock
from tests.support.sessions import works
from tests.transfer.test_right_weights import MIB, write_sparsely
from tests.transfer.test_unloaded_values import Model, Weights, serving


@pytest.mark.xfail(strict=True, raises=oarlock.OutOfResources, reason="opening a stream cannot be undone")
def test_a_session_outlives_a_stream_that_a_worker_has_no_thread_for():
    with oarlock.Session(2) as session:
        session.on(1).call(threading.stack_size, 1 << 60).get()
        with pytest.raises(oarlock.ResourceExhausted):
            session.stream().call(np.ones, 1).gather()
        works(session)


@pytest.mark.xfail(strict=True, raises=ValueError, reason="it looks just like an unfinished download")
def test_a_sparse_copy_of_a_vector_with_a_long_run_of_zeros_loads(tmp_path):
    vector = np.ones(4 * MIB, "uint8")
    vector[MIB : 3 * MIB] = 0
    write_sparsely(tmp_path / "model.safetensors", save({"vector": vector}))
    with oarlock.Session(1) as session:
        assert np.array_equal(session.load_checkpoint(tmp_path).get()["vector"], vector)


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="nothing ties the commands together")
def test_a_swap_of_a_separate_value_for_each_rank_mixes_nothing():
    totals = []
    with contextlib.suppress(oarlock.OarlockError), oarlock.Session(3, on_error=lambda _: None) as session:
        model = serving(session)
        for rank in range(3):
            session.on(rank).send(Model.swap, model, Weights(100, 1, [1]))
        totals.append(session.call(Model.step, model).get())
    assert set(totals) <= {3, 300}


@pytest.mark.xfail(strict=True, raises=oarlock.SessionEnded, reason="agreeing on it makes a cycle of waits")
def test_a_call_that_nobody_can_load_ends_no_pipeline():
    with contextlib.suppress(oarlock.CommandError), oarlock.Session(2, stall_timeout_s=2) as session:
        received = session.on(1).call(oarlock.recv, 0, tag=5)
        session.send(len, Weights(100, 1, [0, 1]))
        session.on(0).send(oarlock.send, "value", 1, tag=5)
        assert received.get() == "value"
