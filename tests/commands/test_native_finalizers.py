"""Python prints and drops a Ctrl-C that lands in a finalizer, so slow or common ones are native."""

import contextlib
import gc
import sys
from pathlib import Path

import numpy as np
import pytest

import oarlock
from oarlock._os.pages import Pages
from tests.support import work
from tests.support.processes import until


def python_run_by_dropping(box):
    started = []
    sys.setprofile(lambda frame, event, _: started.append(frame.f_code.co_name) if event == "call" else None)
    box.clear()
    sys.setprofile(None)
    return started


def test_a_mapping_is_released_without_python():
    box = [Pages(100 << 20).view()]
    address = np.asarray(box[0]).ctypes.data

    def is_mapped():
        spans = (line.split()[0].split("-") for line in Path("/proc/self/maps").read_text().splitlines())
        return any(int(start, 16) <= address < int(stop, 16) - (99 << 20) for start, stop in spans)

    assert is_mapped()
    assert python_run_by_dropping(box) == []
    assert not is_mapped()


def test_a_closed_session_leaves_no_mapping_for_the_collector():
    def mappings():
        return {line for line in Path("/proc/self/maps").read_text().splitlines() if "oarlock-" in line}

    before = mappings()
    with oarlock.Session(2) as session:
        session.stream().call(int).get()
        assert mappings() - before
    assert not mappings() - before


def test_a_failed_future_is_dropped_without_python(local, errors):
    box = [local.call(work.fail_on, [1]).fetch()]
    until(lambda: box[0].done() and sys.getrefcount(box[0]) == 2)
    assert python_run_by_dropping(box) == []
    assert until(lambda: errors)[0].rank == 1
    with pytest.raises(oarlock.CommandError):
        local.sync()


def test_a_store_client_is_dropped_without_python_and_closes_its_connection():
    with oarlock.Session(1) as session:
        box = [oarlock.Store(session.store.address, secret=session.store._secret)]
        box[0].set("key", b"")
        path = Path(f"/proc/self/fd/{box[0]._idle[0]._channel.stream.read_fd}")
        connection = path.readlink()
        assert python_run_by_dropping(box) == []
        with contextlib.suppress(FileNotFoundError):
            assert path.readlink() != connection


def test_a_finalizer_may_use_a_store_client_that_is_collected_with_it():
    class Holder:
        def __del__(self):
            self.store.add("count", 1)

    with oarlock.Session(1) as session:
        store = oarlock.Store(session.store.address, secret=session.store._secret)
        store.add("count", 1)
        holder = Holder()
        holder.store, holder.cycle = store, holder
        del store, holder
        gc.collect()
        assert session.store.get("count") == b"2"
