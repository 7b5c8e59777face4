"""Faults that are still reported late, or where there is none."""

import contextlib
import time

import numpy as np
import pytest

import oarlock
from tests.health.test_hidden_links import a_sum, expect_a_link_error_in_time, hog, message
from tests.health.test_simulation import PROMISE_S, each_seed
from tests.host.test_containers import network
from tests.support import sessions as rig
from tests.support.proxy import proxied_session


@pytest.mark.xfail(strict=True, reason="no poll can speak for the first hold, or for the latest")
def test_repeated_holds_of_the_gil_do_not_delay_a_silent_links_error():
    for seed, world in each_seed(20):
        world.ask("controller", 0)
        world.run(began := world.chance.uniform(1, 3))
        world.halt(("requests", "controller"), began)
        for turn in range(40):
            world.halt("gil", began + 1.25 * turn, 1)
        world.run(began + PROMISE_S)
        assert all(worker.cause for worker in world.workers), seed


@pytest.mark.xfail(strict=True, raises=oarlock.WorkerStuck, reason="nobody knows that a send will follow")
@pytest.mark.parametrize("delay", ["a push", "a full queue"])
def test_traffic_for_a_third_rank_may_come_between_a_recv_and_its_send(delay):
    with proxied_session(stall_timeout_s=2) as (session, proxy):
        value = session.on(1).call(oarlock.recv, 0).fetch()
        if delay == "a push":
            proxy.crawl(rig.PROMISE_S, bytes_per_s=200_000)
            session.on(2).put(np.ones(4 * rig.MB, np.uint8))
        else:
            for _ in range(100):
                session.on(2).send(len, bytes(200_000))
        session.on(0).send(oarlock.send, "value", 1)
        assert value.result() == "value"


@pytest.mark.long
@pytest.mark.xfail(strict=True, raises=AssertionError, reason="a send could follow the fetches")
def test_the_senders_own_fetches_hide_no_recv_that_will_never_be_answered():
    with contextlib.suppress(oarlock.SessionEnded), oarlock.Session(2) as session:
        own = session.on(0).call(int)
        session.on(1).send(oarlock.recv, 0, tag=1)
        expiry_s = time.monotonic() + rig.PROMISE_S
        while time.monotonic() < expiry_s:
            own.get()
            time.sleep(0.05)
        session.on(0).send(oarlock.send, "too late", 1, tag=1)
    assert isinstance(session.ending, oarlock.WorkerStuck)


CROWDED = """
    import contextlib, os, subprocess, time, oarlock

    os.sched_setaffinity(0, [max(os.sched_getaffinity(0))])
    with oarlock.Session(64, transport="tcp") as session, contextlib.ExitStack() as stack:
        for _ in range(24):
            spin = ["timeout", "30", "sh", "-c", "while :; do :; done"]
            stack.callback(stack.enter_context(subprocess.Popen(spin, start_new_session=True)).terminate)
        with contextlib.suppress(TimeoutError, oarlock.SessionEnded):
            session.call(lambda: [oarlock.allreduce(1) for _ in range(10)]).get(timeout_s=25)
        ending = session.ending
        stack.close()
        print(ending)
"""


@pytest.mark.alone
@pytest.mark.xfail(strict=False, raises=AssertionError, reason="a process that gets no core looks frozen")
def test_a_session_outlasts_a_crowd_on_its_core():
    """Where Linux shares a core among POSIX sessions, all of this one's processes get a 25th of it."""
    with rig.python(CROWDED, start_new_session=True) as program:
        ending = program.line(180)
        program.finish()
    assert ending == "None"


@pytest.mark.long
@pytest.mark.xfail(
    strict=False,
    raises=pytest.fail.Exception,
    reason="each hold delays the reading of what came before the silence",
)
@pytest.mark.parametrize("size_bytes", [20_000, 32 * rig.MB])
@pytest.mark.parametrize("exchange", [message, a_sum])
def test_a_readers_holds_that_race_with_a_silence_do_not_delay_its_error(exchange, size_bytes):
    expect_a_link_error_in_time(exchange, size_bytes, holder=2)


@pytest.mark.long
@pytest.mark.xfail(
    strict=True, raises=AssertionError, reason="each hold is excused, though no bytes wait unread"
)
def test_a_workers_repeated_holds_of_the_gil_do_not_delay_a_silent_pushs_error():
    with proxied_session() as (session, proxy), contextlib.suppress(oarlock.LinkFailed):
        session.on(2).put(value := np.ones(2 * rig.MB, np.uint8))  # Its connection stays open.
        (other := session.stream().on(2)).call(hog, 0).get()
        other.send(hog, 60, 3)
        struck = proxy.strike("silence", "in", rig.MB)
        try:
            session.on(2).put(value)
        finally:
            assert time.monotonic() - struck[0] < rig.PROMISE_S


CONGESTED = """
    import subprocess, sys, numpy, oarlock, tests.support.sessions as rig

    agent = [sys.executable, "-m", "oarlock", "agent", "--slots", 4, "--listen", "0.0.0.0:7420"]
    with rig.Program(*agent) as near, rig.Program("unshare", "-n", *agent) as far:
        near.line(), far.line()
        commands = [f"ip link add near type veth peer name far netns {far.pid}"]
        for number, device, ip in (1, "near", "ip"), (2, "far", f"nsenter -t {far.pid} -n ip"):
            commands += [f"{ip} link set {each} up" for each in ("lo", device)]
            commands += [f"{ip} address add 10.1.0.{number}/24 dev {device}"]
        commands += [f"nsenter -t {far.pid} -n tc qdisc add dev far root {sys.argv[1]}"]
        subprocess.run(" && ".join(commands), shell=True, check=True)
        try:
            with oarlock.Session(8, hosts=["10.1.0.1", "10.1.0.2"], placement_timeout_s=60) as session:
                for _ in range(12):
                    session.stream().send(lambda: oarlock.alltoall(numpy.ones((8, 1 << 18), "u1")))
                session.sync()
        except oarlock.SessionEnded as error:
            print(error)
"""


@pytest.mark.long
@pytest.mark.xfail(strict=False, raises=AssertionError, reason="TCP starves one of 192 connections for 7 s")
def test_many_streams_share_a_narrow_link():
    limit = "tbf rate 20mbit burst 256k latency 20ms"
    under = network("ip link add probe type veth", f"tc qdisc add dev probe root {limit}", "hash nsenter")
    assert rig.run(CONGESTED, limit, under=under, env=rig.environment(OARLOCK_PLAINTEXT="1")) == ""


@pytest.mark.long
@pytest.mark.xfail(strict=True, raises=TimeoutError, reason="a link that moves any bytes is not silent")
def test_a_sum_over_a_link_that_only_trickles_ends():
    with contextlib.suppress(oarlock.SessionEnded), proxied_session() as (session, proxy):
        proxy.piece_bytes = lambda: 200
        rig.works(session)
        proxy.crawl(rig.PROMISE_S + 3, bytes_per_s=10_000)
        session.call(lambda: oarlock.allreduce(np.ones(200_000)).size).gather(timeout_s=rig.PROMISE_S)


@pytest.mark.long
@pytest.mark.xfail(strict=True, raises=AssertionError, reason="a start needs Python until its heartbeat runs")
def test_a_start_outlasts_a_long_hold_of_the_gil_in_each_of_its_attempts():
    """With one attempt in place of five, to be short."""
    source = """
        import oarlock
        from oarlock._controller import generation, session
        from tests.support import work
        session._START_ATTEMPTS, connect = 1, generation.Generation._connect_to_monitor
        generation.Generation._connect_to_monitor = lambda self: (work.hold_the_gil(8), connect(self))[1]
        try:
            oarlock.Session(1).close()
        except oarlock.OarlockError as error:
            print(error)
    """
    assert rig.run(source) == ""
