"""A GIL that is taken again and again hides no silent link, and gets no live one blamed."""

import contextlib
import threading

import pytest

import oarlock
from oarlock._io.channel import Channel
from tests.support import sessions as rig
from tests.support import work

HOLD_S = 1


@contextlib.contextmanager
def hogged_gil():
    def hog():
        while not stop.is_set():
            work.hold_the_gil(HOLD_S)

    stop = threading.Event()
    (thread := threading.Thread(target=hog)).start()
    try:
        yield
    finally:
        stop.set()
        thread.join()


def lose_a_request(store, patch=setattr):
    """The link swallows it at every try."""
    post = Channel.post
    patch(Channel, "post", lambda self, data: b"swallowed" in bytes(data[:99]) or post(self, data))
    store.set("swallowed", b"")


CONTROLLER = """
    import sys, time, oarlock
    from tests.health import test_busy_gil as here
    from tests.support import work

    def await_the_end():
        with oarlock.busy(600):
            oarlock.store().wait(["never"], 600)

    with oarlock.Session(1) as session:
        session.send(work.witness, sys.argv[1], await_the_end)
        session.store.set("first", b"")
        print(time.monotonic())
        try:
            with here.hogged_gil():
                here.lose_a_request(session.store)
        except oarlock.StoreLost:
            print("lost")
"""


@pytest.mark.long
def test_a_controllers_silent_store_link_ends_the_generation_in_time(tmp_path):
    """No poll speaks for the holds before the request left, or for the latest, and a report takes some."""
    with rig.python(CONTROLLER, tmp_path) as program:
        began = float(program.line())
        assert program.line() == "lost"
    assert (
        float((tmp_path / "saw0").read_text().rpartition(",")[2].strip("] ")) - began
        < rig.PROMISE_S + 10 * HOLD_S
    )


@pytest.mark.long
def test_a_workers_silent_store_link_ends_the_generation_in_time():
    def ask():
        oarlock.store().set("first", b"")
        with hogged_gil():
            lose_a_request(oarlock.store())

    with oarlock.Session(1) as session, pytest.raises(oarlock.StoreLost):
        session.call(ask).get(timeout_s=rig.PROMISE_S + 10 * HOLD_S)
