"""A held GIL hides no silent link and no hang, and gets nothing healthy blamed."""

import contextlib
import threading
import time

import pytest

import oarlock
from oarlock._io.channel import Channel
from tests.support import sessions as rig
from tests.support import work
from tests.support.processes import descendants, until
from tests.support.proxy import Proxy

HOLD_S = 1
LIMIT_S = rig.PROMISE_S + 20 * HOLD_S
"""Each step before the request leaves, and each of reporting the silence, waits for a hold too."""


@contextlib.contextmanager
def hogged_gil(after=int):
    def hog():
        after()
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
    with rig.python(CONTROLLER, tmp_path) as program:
        began = float(program.line())
        assert program.line() == "lost"
    assert float((tmp_path / "saw0").read_text().rpartition(",")[2].strip("] ")) - began < LIMIT_S


@pytest.mark.long
def test_a_workers_silent_store_link_ends_the_generation_in_time():
    def ask():
        oarlock.store().set("first", b"")
        with hogged_gil():
            lose_a_request(oarlock.store())

    with oarlock.Session(1) as session, pytest.raises(oarlock.StoreLost):
        session.call(ask).get(timeout_s=LIMIT_S)


PUSHER = """
    import sys, time, numpy, oarlock
    from tests.health import test_busy_gil as here

    with oarlock.Session(1, hosts=[sys.argv[1]], transport="tcp") as session:
        session.put(numpy.zeros(2 << 20, "u1"))  # So that the connection exists.
        print("ready")
        input()
        try:
            with here.hogged_gil(after=lambda: time.sleep(0.5)):
                session.put(numpy.ones(2 << 20, "u1"))
        except oarlock.LinkFailed:
            pass
"""


@pytest.mark.long
def test_a_controllers_silent_push_link_ends_the_generation_in_time():
    with rig.fleet_of(1) as (host,), Proxy(host) as proxy, rig.python(PUSHER, proxy.address) as program:
        assert program.line() == "ready"
        (worker,) = (each for each in descendants() if "rank0" in each.name)
        struck = proxy.strike("silence", "in", rig.MB)
        program.process.stdin.write(b"\n")
        until(lambda: struck, 60)
        until(lambda: worker.pid not in {each.pid for each in descendants()}, LIMIT_S)


HEALTHY = """
    import numpy, oarlock
    from tests.health import test_busy_gil as here

    with oarlock.Session(2, transport="tcp") as session:
        session.store.set("first", b"")
        ref = session.call(oarlock.allreduce, 1)
        with here.hogged_gil():
            session.store.set("large", bytes(100_000))
            print(session.store.add("count", 1), ref.get())
"""


@pytest.mark.long
def test_live_links_are_not_blamed():
    assert rig.run(HEALTHY) == "1 2\n"


def hold_inside_busy(gate, seconds):
    with oarlock.busy(60):
        gate.wait()
        work.hold_the_gil(seconds)


@pytest.mark.long
@pytest.mark.parametrize("where", ["computes", "waits", "is idle"])
def test_a_gil_that_is_held_inside_busy_gets_no_other_stream_blamed(where, gate):
    def step():
        if oarlock.rank() == 0 and where == "computes":
            gate.open()
            time.sleep(1)
        elif oarlock.rank() == 1 and where == "waits":
            time.sleep(0.5)
            gate.open()
            time.sleep(1)
        return [int(oarlock.allreduce(1)) for _ in range(2)]

    with oarlock.Session(2) as session:
        other = session.stream()
        other.call(lambda: work.sum_once(1)).get()
        session.on(0).send(hold_inside_busy, gate, 10)
        until(lambda: gate.reached)
        if where == "is idle":
            gate.open()
            time.sleep(0.5)
        assert other.call(step).gather() == [[2, 2]] * 2


@pytest.mark.long
@pytest.mark.parametrize("holder", ["the busy stream", "the hung stream"])
def test_busy_on_one_stream_does_not_hide_a_hang_on_another(holder, gate):
    def step():
        if oarlock.rank() == 0 and holder == "the busy stream":
            threading.Timer(0.2, gate.open).start()
            work.block_forever()
        elif oarlock.rank() == 0:
            work.hold_the_gil(600)
        oarlock.barrier()

    with oarlock.Session(2) as session:
        other = session.stream()
        other.call(lambda: work.sum_once(1)).get()
        session.on(0).send(hold_inside_busy, gate, 50)
        until(lambda: gate.reached)
        with pytest.raises(oarlock.WorkerStuck, match=r"rank 0 .* of stream 1"):
            other.call(step).get(timeout_s=2 * rig.PROMISE_S)


COMMANDER = """
    import sys, time, oarlock
    from tests.support import work

    with oarlock.Session(1, hosts=[sys.argv[1]]) as session:
        session.call(len, b"").get()
        print("ready")
        input()
        answer, began = session.call(len, b"marked" * 100).fetch(), time.monotonic()
        time.sleep(1)
        work.hold_the_gil(int(sys.argv[2]))
        later = session.call(len, b"").fetch()
        errors = answer.exception(60), later.exception(60)
        print(*(type(each).__name__ for each in errors), time.monotonic() - began)
"""


def command_and_hold(filter_, hold_s):
    with (
        rig.fleet_of(1) as (host,),
        Proxy(host) as proxy,
        rig.python(COMMANDER, proxy.address, hold_s) as program,
    ):
        assert program.line() == "ready"
        proxy.filter = filter_
        program.process.stdin.write(b"\n")
        *errors, took_s = program.line(90).split()
        program.finish()
    return errors, float(took_s)


@pytest.mark.long
def test_a_hold_of_the_controllers_gil_is_charged_to_a_link_that_has_lost_a_command():
    def swallow(piece, way, number):
        if b"marked" in piece:
            silent.add(number)
        return b"" if way == "in" and number in silent else piece

    silent = set()
    errors, took_s = command_and_hold(swallow, 5)
    assert errors == ["LinkFailed"] * 2 and took_s < rig.PROMISE_S


@pytest.mark.long
@pytest.mark.parametrize("delay_s", [0.6, 2], ids=["before the hold", "during the hold"])
def test_it_is_not_charged_to_a_slow_link_that_delivers(delay_s):
    def delay(piece, way, number):
        if b"marked" in piece:
            slow.add(number)
        time.sleep(delay_s * (way == "in" and number in slow))
        return piece

    slow = set()
    assert command_and_hold(delay, 8)[0] == ["NoneType"] * 2
