"""Sums between hosts that are far apart, which go in fewer and larger frames."""

import ml_dtypes
import numpy as np
import pytest

import oarlock
from oarlock._collectives import links
from oarlock._collectives.context import current
from tests.collectives.test_senders import with_a_core_each
from tests.support import sessions as rig

ROUND_TRIPS_US = 20, 300, 2000, 100_000


def sum_and_count(items, round_trip_us):
    """The sum's bytes, and whether this worker sent any to another host."""
    resources, distance = current().resources, (round_trip_us // (2 * links._NEAR_US)).bit_length()
    resources.conditions[0] = distance << 16 | 512
    x = np.random.default_rng([items, oarlock.rank()]).standard_normal(items).astype(ml_dtypes.bfloat16)
    before = np.array(resources.links.totals)
    total = oarlock.allreduce(x)
    return total.tobytes(), bool((np.array(resources.links.totals) - before)[1::2].any())


@pytest.mark.parametrize("layout", [(4, 4), (4, 4, 4)], ids=str)
def test_a_longer_link_gets_fewer_stripes_and_the_same_sum(layout):
    with rig.open_session(sum(layout), layout) as session:
        session.call(with_a_core_each).get()
        for items, stripes in [(8193, [4, 1, 1, 1]), (32_773, [4, 4, 2, 2]), (70_001, [4, 4, 4, 4])]:
            results = [session.call(sum_and_count, items, each).gather() for each in ROUND_TRIPS_US]
            assert [sum(sent for _, sent in each[:4]) for each in results] == stripes
            assert len({total for each in results for total, _ in each}) == 1
