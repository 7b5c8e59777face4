"""An all-to-all among so many members that its bytes cross once for each pair of hosts."""

import time

import numpy as np
import pytest

import oarlock
from oarlock._collectives.context import current
from tests.support import sessions as rig
from tests.support import work
from tests.support.processes import part_of, until

LAYOUT = 4, 3, 1, 4
SIZE = sum(LAYOUT)
HOST_PAIRS = len(LAYOUT) * (len(LAYOUT) - 1) // 2
EVERYONE = list(range(SIZE))
GROUPS = [EVERYONE, [0, 2, 3, 4, 5, 6, 7, 8, 10, 11], [0, 1, 2, 4, 5, 6, 8, 9, 11]]


@pytest.fixture(scope="module")
def session():
    with rig.open_session(SIZE, LAYOUT) as session:
        yield session


def exchange(group, counts, seed=0):
    """Raises unless every row of 3 bytes arrives in its place."""

    def rows(pairs):
        parts = [work.pattern(3 * counts[i, j], seed + group.size * i + j) for i, j in pairs]
        return np.concatenate(parts).reshape(-1, 3)

    me, members = group.rank, range(group.size)
    got, came = group.alltoallv(rows((me, to) for to in members), counts[me])
    assert came == counts[:, me].tolist() and np.array_equal(got, rows((sender, me) for sender in members))


def linked():
    return set(np.flatnonzero(current().resources.links.rows[:, 0] >= 0).tolist())


@pytest.mark.parametrize("ranks", GROUPS, ids=str)
def test_equal_parts_of_any_size_arrive_in_their_places(session, ranks):
    def check():
        group = current().group(ranks)
        for items in (0, 1, 33, 1000, 40_000):
            for seed in range(2):
                table = np.random.default_rng(seed).integers(
                    256, size=(group.size, group.size, items), dtype="u1"
                )
                assert np.array_equal(group.alltoall(table[group.rank]), table[:, group.rank])
        return group._envoys is not None

    assert all(session.on(ranks).call(check).gather())


@pytest.mark.parametrize("ranks", GROUPS, ids=str)
def test_counts_and_so_the_way_may_change_at_every_call(session, ranks):
    def check():
        group, random, ways = current().group(ranks), np.random.default_rng(0), set()
        for seed, most in enumerate(random.permutation([1, 2, 100, 1000, 50_000] * 4)):
            shape = group.size, group.size
            counts = random.integers(most, size=shape) * (random.random(shape) < [0.9, 0.2][seed % 2])
            ways.add(group._envoys.rounds(counts, 3) is None)
            exchange(group, counts, seed)
        return ways

    assert session.on(ranks).call(check).gather() == [{False, True}] * len(ranks)


def test_long_runs_take_several_rounds_each_way(session):
    def check():
        from oarlock._collectives import envoys

        group, random, seen = current().group(EVERYONE), np.random.default_rng(1), set()
        with pytest.MonkeyPatch.context() as patch:
            patch.setattr(envoys, "_FRAME_BYTES", 1 << 40)
            for seed in range(12):
                counts = random.integers(0, 2 ** random.integers(1, 14 + seed // 2, (SIZE, SIZE)))
                seen.add(group._envoys.rounds(counts, 3))
                exchange(group, counts, seed)
        return seen

    seen = session.call(check).get()
    assert None not in seen and (1, 1) in seen and max(map(min, seen)) > 2


def test_small_parts_link_each_pair_of_hosts_once_and_a_long_one_only_its_ends():
    def small():
        oarlock.alltoall(np.ones((SIZE, 16)))
        exchange(current().group(EVERYONE), np.arange(SIZE**2).reshape(SIZE, SIZE) % 5)
        return linked()

    def one_long():
        oarlock.barrier()
        before, counts = linked(), np.zeros((SIZE, SIZE), int)
        counts[1, 10] = counts[2, 0] = rig.MB
        exchange(current().group(EVERYONE), counts)
        return linked() - before

    with rig.open_session(SIZE, LAYOUT) as session:
        assert sum(map(len, session.call(small).gather())) == 2 * HOST_PAIRS
        assert session.call(one_long).gather() == [{1: {10}, 10: {1}}.get(rank, set()) for rank in EVERYONE]


def test_values_and_rooted_parts_arrive(session):
    def check():
        me = oarlock.rank()
        assert oarlock.alltoall_object([(me, to) for to in EVERYONE]) == [(rank, me) for rank in EVERYONE]
        assert oarlock.allgather_object("x" * me) == ["x" * rank for rank in EVERYONE]
        for scale in (1, 100_000):
            values = [bytes([rank]) * scale * rank for rank in EVERYONE]
            assert oarlock.gather_object(values[me], 7) == (values if me == 7 else None)
            assert oarlock.scatter_object(values, 5) == values[me]

    session.call(check).gather()


@pytest.mark.parametrize("odd_items", [17, 100_000], ids=["the same way", "directly"])
def test_nobody_succeeds_when_one_member_passes_another_size(odd_items, tmp_path):
    def step():
        oarlock.alltoall(np.ones((SIZE, odd_items if oarlock.rank() == 5 else 16)))

    with rig.open_session(SIZE, LAYOUT) as session:
        began = time.monotonic()
        with rig.raises_within(rig.PROMISE_S, oarlock.CollectiveMismatch) as caught:
            session.call(work.witness_together, tmp_path, EVERYONE, step).get()
        assert caught.value.rank == 5
        rig.assert_all_saw(caught.value, tmp_path, EVERYONE, began)


@pytest.mark.parametrize("fault", ["kill", pytest.param("pause", marks=pytest.mark.long)])
@pytest.mark.parametrize("victim", [4, 7], ids=["an envoy among others", "alone on its host"])
def test_a_member_that_fails_inside_gives_all_an_error_and_none_a_part(fault, victim, tmp_path):
    def forever():
        group, random = current().group(EVERYONE), np.random.default_rng(0)
        for seed in range(10**9):
            try:
                exchange(group, random.integers(100, size=(SIZE, SIZE)), seed)
            except AssertionError:
                (tmp_path / "wrong").touch()
            if seed == 3:
                (tmp_path / f"began{oarlock.rank()}").touch()

    with rig.open_session(SIZE, LAYOUT) as session:
        ref = session.call(work.witness, tmp_path, forever)
        until(lambda: len(list(tmp_path.glob("began*"))) == SIZE)
        began = time.monotonic()
        getattr(part_of(session, "worker", victim), fault)()
        with rig.raises_within(rig.PROMISE_S, oarlock.SessionEnded, began) as caught:
            ref.get()
        assert caught.value.rank == victim
        rig.assert_all_saw(caught.value, tmp_path, set(EVERYONE) - {victim}, began)
    assert not (tmp_path / "wrong").exists()
