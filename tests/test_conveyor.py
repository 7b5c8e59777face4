"""A reduction of many batches is exact whatever its streams hold, and leaves no sender behind."""

import ctypes
import mmap
import signal
import threading
import time

import ml_dtypes
import numpy as np
import pytest
import rig

import oarlock

BATCH_BYTES = 2 << 20


def senders():
    return sum(thread.name == "oarlock-sender" for thread in threading.enumerate())


def sum_is_exact(items, dtype, late_rank):
    """Every stretch of the array differs, so a batch that is lost, reused or out of order shows."""
    rank, size = oarlock.rank(), oarlock.size()
    pattern = np.random.default_rng(items).integers(0, 8, items, "int8")
    x = (pattern + rank).astype(dtype)
    time.sleep(0.2 * (rank == late_rank))
    oarlock.allreduce(x, out=x)
    return np.array_equal(x, (pattern * size + sum(range(size))).astype(dtype)), senders()


@pytest.fixture(scope="module", params=["2 pipe", "5 pipe", "3 tcp", "2 on 1", "3 on 2", "5 on 2"])
def session(request):
    """Islands of unequal size leave some workers without a lane."""
    workers, *how = request.param.split()
    if how[0] != "on":
        with oarlock.Session(int(workers), transport=how[0]) as session:
            yield session
    else:
        with (
            oarlock.local_fleet(3, int(how[1])) as fleet,
            oarlock.Session(int(workers), hosts=fleet.hosts) as session,
        ):
            yield session


@pytest.mark.parametrize("dtype", ["float32", ml_dtypes.bfloat16])
@pytest.mark.parametrize(("batches", "extra_items"), [(1, 1), (2, 0), (9, 70_001)])
def test_a_sum_of_many_batches_is_exact(session, dtype, batches, extra_items):
    items, size = batches * BATCH_BYTES // np.dtype(dtype).itemsize + extra_items, len(session.members)
    for late_rank in (0, size - 1):
        assert session.call(sum_is_exact, items, dtype, late_rank).gather() == [(True, 0)] * size


@pytest.mark.parametrize("transport", ["pipe", "tcp"])
def test_no_sender_still_reads_the_array_once_the_error_is_raised(transport, tmp_path):
    def step():
        if oarlock.rank() == 2:
            oarlock.allreduce(np.ones(1))  # So that the links exist, and the others' senders fill them.
            time.sleep(0.5)
            raise RuntimeError("never arrives")
        oarlock.allreduce(np.ones(1))
        try:
            oarlock.allreduce(np.ones(8 * rig.MB))
        except oarlock.SessionEnded:
            (tmp_path / f"{oarlock.rank()} {senders()}").touch()

    with pytest.raises(oarlock.CollectiveMismatch), oarlock.Session(3, transport=transport) as session:
        session.call(step).get()
    assert sorted(path.name for path in tmp_path.iterdir()) == ["0 0", "1 0"]


@pytest.mark.long
@pytest.mark.parametrize("transport", ["pipe", "tcp"])
def test_a_worker_whose_sender_hangs_is_named(transport):
    def hang_at_a_page_for_rank_0():
        x = np.frombuffer(mmap.mmap(-1, 8 * BATCH_BYTES), np.float32)
        oarlock.allreduce(x)
        if oarlock.rank() == 1:
            libc = ctypes.CDLL(None)
            libc.signal(signal.SIGSEGV, libc.pause)
            libc.mprotect(ctypes.c_void_p(x.ctypes.data), ctypes.c_size_t(mmap.PAGESIZE), 0)
        oarlock.allreduce(x)

    with oarlock.Session(4, transport=transport) as session:
        rig.works(session)
        with rig.raises_within(rig.PROMISE_S, oarlock.WorkerStuck, time.monotonic()) as caught:
            session.call(hang_at_a_page_for_rank_0).get(timeout_s=15)
        assert caught.value.rank == 1
