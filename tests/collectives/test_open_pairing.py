"""Ways in which a collective can still meet the wrong counterpart."""

import pytest

import oarlock
from tests.collectives.test_counterparts import crosswise_in_a_home_made_pool, total


@pytest.mark.xfail(strict=True, reason="nothing shows which stream a job in a program's own pool is for")
def test_a_home_made_pool_that_two_streams_share_never_pairs_their_sums():
    with oarlock.Session(2) as session:
        try:
            sums = crosswise_in_a_home_made_pool(session, total)
        except oarlock.OarlockError:
            return
        assert sums == [[2, 2], [200, 200]]
