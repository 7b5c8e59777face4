"""A session works on a Python that was built for old systems, and for a user whose pipes are small."""

import contextlib
import fcntl
import os

import pytest

from oarlock._io.byte_stream import pipe_pair
from oarlock._os.linux import F_SETPIPE_SZ
from tests.support import sessions as rig

WITHOUT_NEWER_NAMES = """
import fcntl, mmap, resource, time
del time.CLOCK_BOOTTIME, resource.prlimit, mmap.MADV_HUGEPAGE, fcntl.F_GETPIPE_SZ
"""


def test_a_session_needs_no_name_that_older_builds_of_python_lack(tmp_path):
    (tmp_path / "sitecustomize.py").write_text(WITHOUT_NEWER_NAMES)
    source = """
        import resource, oarlock
        with oarlock.Session(2) as session:
            print(session.call(len, session.put(bytes(8 << 20))).get())
            print(session.call(lambda: hasattr(resource, "prlimit")).get())
    """
    assert rig.run(source, env=rig.environment(tmp_path)).split() == [str(8 << 20), "False"]


def test_a_link_holds_60_kib_even_if_new_pipes_do_not(monkeypatch):
    def small_pipe(pipe=os.pipe):
        fcntl.fcntl((ends := pipe())[1], F_SETPIPE_SZ, 8192)
        return ends

    monkeypatch.setattr(os, "pipe", small_pipe)
    near, far = pipe_pair()
    with contextlib.closing(near), contextlib.closing(far):
        assert [end.write([bytes(60 << 10)]) for end in (near, far)] == [60 << 10] * 2


def test_a_limit_on_file_size_refuses_only_the_streams_that_do_not_fit():
    source = """
        import resource, numpy as np, oarlock
        resource.setrlimit(resource.RLIMIT_FSIZE, (64 << 20, 64 << 20))
        with oarlock.Session(8) as session:
            print(session.call(len, session.put(np.ones(128 << 20, "u1"), keep=True)).get())
            try:
                while True:
                    print(session.stream().call(abs, -1).get())
            except oarlock.ResourceExhausted as error:
                print("RLIMIT_FSIZE" in str(error))
            print(session.call(lambda: oarlock.allreduce(np.ones(1 << 20)).min()).get())
    """
    assert rig.run(source).split() == [str(128 << 20), "1", "True", "8.0"]


@pytest.mark.parametrize("start", ["Session(1)", "local_fleet(1, 1).__enter__()"])
@pytest.mark.parametrize("room_mib", [40, 55, 70])
def test_too_little_address_space_for_numpy_is_named(start, room_mib):
    source = f"""
        import mmap, resource, oarlock
        used_bytes = int(open("/proc/self/statm").read().split()[0]) * mmap.PAGESIZE
        resource.setrlimit(resource.RLIMIT_AS, (used_bytes + ({room_mib} << 20), resource.RLIM_INFINITY))
        try:
            oarlock.{start}
        except oarlock.OarlockError as error:
            print(error)
    """
    with rig.python(source) as controller:
        status, out, err = controller.finish(60)  # The agent has the same limit, and may log that.
    assert status == 0 and "RLIMIT_AS" in out, err
