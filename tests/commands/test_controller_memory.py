"""The controller has no memory or thread at a place that a real limit seldom reaches."""

import numpy as np
import pytest

import oarlock
from oarlock._controller.commands.results import Results
from oarlock._os import thread_pool
from tests.support import sessions as rig
from tests.support.fleet import dead_host


def no_room(*_):
    raise MemoryError


class TooLargeToSend:
    __reduce__ = no_room


class TooLargeToLoad:
    def __reduce__(self):
        return bytearray, (1 << 60,)


def test_a_value_that_cannot_be_sent_or_loaded_names_the_limit(local):
    for call in (
        lambda: local.call(id, TooLargeToSend()),
        lambda: local.scatter([TooLargeToSend()] * 4),
        lambda: local.call(TooLargeToLoad).get(),
        lambda: local.call(TooLargeToLoad).fetch().result(),
    ):
        with pytest.raises(oarlock.ResourceExhausted, match=r"the controller .*RLIMIT_AS"):
            call()
        rig.works(local)


@pytest.mark.parametrize("transport", ["auto", "tcp"])
def test_replies_that_are_lost_for_lack_of_memory_end_the_generation(transport, monkeypatch):
    ending = pytest.raises(oarlock.OutOfResources, match="RLIMIT_AS")
    with ending, oarlock.Session(1, transport=transport) as session:
        monkeypatch.setattr(Results, "hear", no_room)
        session.call(oarlock.rank).gather()


def test_a_push_makes_do_with_one_thread(monkeypatch):
    starts = [thread_pool.start_thread]

    def start_only_one(*arguments):
        if not starts:
            raise oarlock.ResourceExhausted("out of threads")
        return starts.pop()(*arguments)

    with rig.open_session(3, (1, 1, 1)) as session:
        monkeypatch.setattr(thread_pool, "start_thread", start_only_one)
        ref = session.put(np.ones(20 * rig.MB, "u1"), keep=True)
        assert session.call(np.count_nonzero, ref).gather() == [20 * rig.MB] * 3
        assert not starts


def test_a_start_with_no_room_to_load_numpy_names_the_limit():
    source = """
        import os, resource, sys, oarlock
        from tests.support.processes import Process
        start, limit = oarlock.Session, resource.RLIMIT_AS
        assert "numpy" not in sys.modules
        resource.setrlimit(limit, (Process(os.getpid()).memory_bytes("VmSize") + (8 << 20), -1))
        try:
            start(1, hosts=sys.argv[1:])
        except oarlock.ResourceExhausted as error:
            print(error)
    """
    with dead_host() as host:
        assert "RLIMIT_AS" in rig.run(source, host)
