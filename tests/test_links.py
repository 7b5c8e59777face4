"""A link that splits, damages, cuts or swallows bytes gives identical data or an error."""

import signal
import time

import numpy as np
import pytest
import rig
import rig_work as work
from rig import MB, PROMISE_S
from rig_proxy import proxied_session
from rig_work import digest, pattern

import oarlock


def test_bytes_split_at_random_arrive_identical():
    with proxied_session() as (session, proxy):
        proxy.split_at_random()
        for size in (0, 1, 65_535, 65_536, 65_537, 2 * MB + 1):
            array = pattern(size, size)
            assert digest(session.allreduce(session.put(array), "max").get(3)) == digest(array)


def test_a_storm_of_signals_disturbs_no_transfer(layout):
    def start_storm():
        signal.signal(signal.SIGALRM, lambda *_: None)
        signal.setitimer(signal.ITIMER_REAL, 0.0005, 0.0005)

    array = pattern(20 * MB)
    with rig.open_session(3, layout) as session:
        session.send(start_storm)
        assert digest(session.allreduce(session.put(array), "min").get(2)) == digest(array)
        session.call(lambda: [work.sum_once(100, step).size for step in range(300)]).get()


def commands(session, seen):
    while True:
        session.send(lambda x: (x == 1).all() or seen.touch(), np.ones(10_000))
        time.sleep(0.01)


def a_push(session, seen):
    session.send(lambda x: seen.touch(), np.ones(MB))


def a_reply(session, seen):
    session.call(np.ones, MB).get(3)


def sums(session, seen):
    session.call(work.witness, seen.parent, work.sum_forever, 100_000).get()


@pytest.mark.parametrize("fault", ["flip", "cut", pytest.param("silence", marks=pytest.mark.long)])
@pytest.mark.parametrize(
    ("traffic", "direction"),
    [(commands, "in"), (a_push, "in"), (a_reply, "out"), (sums, "in"), (sums, "out")],
)
@pytest.mark.timeout(60)
def test_a_failed_link_is_an_error_and_delivers_nothing_wrong(traffic, direction, fault, tmp_path):
    with proxied_session() as (session, proxy):
        rig.works(session)
        struck = proxy.strike(fault, direction, 700_000)
        with pytest.raises(oarlock.LinkFailed) as caught:
            traffic(session, tmp_path / "seen")
        assert time.monotonic() - struck[0] < (PROMISE_S if fault == "silence" else 4)
        assert proxy.address in caught.value.cause
        if traffic is sums:
            rig.assert_all_saw(caught.value, tmp_path, range(4), struck[0])
    assert not (tmp_path / "seen").exists()


@pytest.mark.long
@pytest.mark.parametrize("traffic", ["push", "reply", "sum"])
def test_a_transfer_that_crawls_for_30_s_is_no_failure(traffic):
    array = pattern(32 * MB)
    with proxied_session() as (session, proxy):
        ref, began = session.put(array), time.monotonic()
        proxy.crawl(30)
        if traffic == "push":
            ref = session.put(array)
        elif traffic == "sum":
            ref = session.allreduce(ref, "max")
        assert (digest(ref.get(3)) if traffic == "reply" else session.call(digest, ref).get(3)) == digest(
            array
        )
        assert time.monotonic() - began > 30
        rig.works(session)
