"""Sums among hosts so many that their leaders divide the others among them."""

import ml_dtypes
import numpy as np
import pytest

import oarlock
from oarlock._collectives import links
from oarlock._collectives.context import current
from tests.support import sessions as rig

LAYOUT = 2, 3, 2, 2, 2
SIZE = sum(LAYOUT)


@pytest.fixture(scope="module")
def session():
    with rig.open_session(SIZE, LAYOUT) as session:
        yield session


def test_every_size_type_and_operation_is_exact_in_place(session):
    def check():
        wrong = []
        for items in (0, 1, 65, 4097, 70_001):
            terms = np.random.default_rng(items).integers(0, 10, (SIZE, items))
            for dtype in (ml_dtypes.bfloat16, np.float64, np.int8, np.int64):
                for op in ("sum", "max"):
                    x = terms[oarlock.rank()].astype(dtype)
                    if not np.array_equal(oarlock.allreduce(x, op, out=x), getattr(terms, op)(0)):
                        wrong.append((items, dtype, op))
            if not np.array_equal(
                oarlock.allreduce(terms[oarlock.rank()].astype("i1"), "avg"), terms.mean(0)
            ):
                wrong.append((items, "avg"))
        return wrong

    assert session.call(check).gather() == [[]] * SIZE


def test_an_overflow_in_any_hosts_part_is_raised_by_every_member(session):
    def overflows():
        count = 0
        for index in range(0, 1000, 50):
            x = np.zeros(1000, np.int8)
            x[index] = 100
            try:
                oarlock.allreduce(x)
            except OverflowError:
                count += 1
        return count

    assert session.call(overflows).gather() == [20] * SIZE


@pytest.mark.parametrize(("round_trip_us", "hops"), [(20, 2), (2000, 1)])
def test_all_take_one_hop_once_one_hosts_links_are_long(round_trip_us, hops):
    def bytes_sent():
        measure, least_us = links.tcp_info, round_trip_us if oarlock.rank() < LAYOUT[0] else 20
        links.tcp_info = lambda fd: measure(fd)._replace(least_round_trip_us=least_us, round_trip_us=least_us)
        x, totals = np.full(256, oarlock.rank(), "f4"), current().resources.links.totals
        for _ in range(3):
            before = np.array(totals).reshape(-1, 2)
            assert (oarlock.allreduce(x) == sum(range(SIZE))).all()
        return int((np.array(totals).reshape(-1, 2) - before)[:, 1].sum())

    with rig.open_session(SIZE, LAYOUT) as session:
        arrays = sum(session.call(bytes_sent).gather()) / 1024
    hosts = len(LAYOUT)
    assert (arrays >= hosts * (hosts - 1)) == (hops == 1)


def test_a_host_that_passes_another_size_ends_the_generation():
    with (
        rig.open_session(SIZE, LAYOUT) as session,
        rig.raises_within(rig.PROMISE_S, oarlock.CollectiveMismatch),
    ):
        odd = [member.rank for member in session.members if member.host == session.members[0].host]
        session.call(lambda: oarlock.allreduce(np.ones(1 << 20 if oarlock.rank() in odd else 100))).gather()
