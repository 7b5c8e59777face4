"""Known faults of pushes and loads."""

import threading

import numpy as np
import pytest
from safetensors.numpy import save

import oarlock
from tests.support.sessions import works
from tests.transfer.test_right_weights import MIB, write_sparsely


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
