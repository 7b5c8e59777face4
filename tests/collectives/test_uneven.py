"""Collectives of unequal parts and of Python values, `reduce`, and bool."""

import contextlib

import numpy as np
import pytest

import oarlock

WORKERS = 4
GROUPS = [[0, 1, 2, 3], [1, 2, 3], [2]]


@pytest.fixture(scope="module", params=["one host", "two hosts", "tcp"])
def session(request):
    with contextlib.ExitStack() as stack:
        hosts = stack.enter_context(oarlock.local_fleet(2, 2)).hosts if request.param == "two hosts" else None
        transport = "tcp" if request.param == "tcp" else "auto"
        yield stack.enter_context(oarlock.Session(WORKERS, hosts=hosts, transport=transport))


def part(sender, receiver, scale):
    """Some parts are empty, and one is much larger than the rest."""
    rows = scale * (40 if (sender, receiver) == (3, 1) else (sender + 2 * receiver) % 3)
    return np.random.default_rng([sender, receiver]).random((rows, 3), np.float32)


def joined(parts):
    return np.concatenate(parts), [len(each) for each in parts]


def move_parts(ranks, scale):
    group, me, root = oarlock.group(ranks), oarlock.rank(), ranks[-1]
    mine, everybodys = np.asfortranarray(part(me, 1, scale)), joined([part(rank, 1, scale) for rank in ranks])
    outgoing = joined([part(me, rank, scale) for rank in ranks])
    np.testing.assert_equal(group.allgatherv(mine), everybodys)
    np.testing.assert_equal(group.gatherv(mine, root), everybodys if me == root else None)
    np.testing.assert_equal(group.scatterv(*outgoing, root), part(root, me, scale))
    np.testing.assert_equal(group.alltoallv(*outgoing), joined([part(rank, me, scale) for rank in ranks]))
    return me


@pytest.mark.parametrize("ranks", GROUPS, ids=str)
@pytest.mark.parametrize("scale", [0, 1, 7001])
def test_unequal_parts_arrive_with_their_counts(session, ranks, scale):
    assert session.on(ranks).call(move_parts, ranks, scale).gather() == ranks


def move_changing_parts(ranks):
    group, random = oarlock.group(ranks), np.random.default_rng(0)
    for most in random.permutation([1, 2, 100, 5000, 70_000, 200_000] * 3):
        counts = random.integers(most, size=(group.size,) * 2) * (random.random((group.size,) * 2) < 0.8)
        parts = [[random.integers(256, size=(count, 3), dtype="u1") for count in row] for row in counts]
        sent, due = parts[group.rank], [row[group.rank] for row in parts]
        np.testing.assert_equal(group.alltoallv(*joined(sent)), joined(due))
        np.testing.assert_equal(group.allgatherv(sent[0]), joined([row[0] for row in parts]))


@pytest.mark.parametrize("ranks", GROUPS, ids=str)
def test_counts_may_change_at_every_call(session, ranks):
    session.on(ranks).call(move_changing_parts, ranks).gather()


def value(sender, receiver=0):
    masked = np.ma.masked_less(np.arange(50_000 * sender), 3)
    return {"from": sender, "to": receiver, "text": "é" * sender, "masked": masked} if sender != 2 else None


def summary(got):
    if isinstance(got, list):
        return [summary(each) for each in got]
    return got and {**got, "masked": got["masked"].tolist()}


def move_values(ranks):
    group, me, root = oarlock.group(ranks), oarlock.rank(), ranks[-1]
    everybodys, outgoing = [value(rank) for rank in ranks], [value(me, rank) for rank in ranks]
    for got, expected in [
        (group.broadcast_object(value(me), root), value(root)),
        (group.allgather_object(value(me)), everybodys),
        (group.gather_object(value(me), root), everybodys if me == root else None),
        (group.scatter_object(outgoing if me == root else None, root), value(root, me)),
        (group.alltoall_object(outgoing), [value(rank, me) for rank in ranks]),
    ]:
        assert summary(got) == summary(expected)
    return me


@pytest.mark.parametrize("ranks", GROUPS, ids=str)
def test_any_value_can_be_moved(session, ranks):
    assert session.on(ranks).call(move_values, ranks).gather() == ranks


def test_reduce_gives_its_result_to_the_root_alone(session):
    def reduce():
        x = np.full(100_000, oarlock.rank())
        result = oarlock.reduce(x, "sum", 2, out=x)
        return result is x, result is None, set(x.tolist())

    assert session.call(reduce).gather() == [
        (rank == 2, rank != 2, {6 if rank == 2 else rank}) for rank in range(4)
    ]


def test_bools_reduce_to_any_and_all(session):
    def reduce():
        x = np.array([False, oarlock.rank() == 1, True])
        return [oarlock.allreduce(x, op).tolist() for op in ("max", "min")]

    assert session.call(reduce).gather() == [[[False, True, True], [False, False, True]]] * WORKERS


MASKED = np.ma.masked_equal([1.0, -9999.0, 2.0, 3.0], -9999.0)
BAD_CALLS = {
    "drop this array's mask": [
        *(
            lambda name=name: getattr(oarlock, name)(MASKED)
            for name in ("allreduce", "alltoall", "allgatherv")
        ),
        lambda: oarlock.broadcast([[MASKED]]),
        lambda: oarlock.allreduce(np.ones(4), out=MASKED),
    ],
    "counts that add up": [
        lambda counts=counts: oarlock.alltoallv(np.ones(4), counts)
        for counts in ([4], [2] * 4, [5, -1, 0, 0])
    ],
    "not a scalar": [lambda: oarlock.allgatherv(1)],
    "allgather_object": [lambda: oarlock.allgather({"a": 1}), lambda: oarlock.gatherv([None])],
    "a value for each of 4": [lambda: oarlock.alltoall_object([1, 2])],
}


def refuse_bad_calls():
    for message, calls in BAD_CALLS.items():
        for call in calls:
            with pytest.raises((TypeError, ValueError), match=message):
                call()
    return int(oarlock.allreduce(1))


def test_bad_arguments_raise_before_the_collective_starts(session):
    assert session.call(refuse_bad_calls).gather() == [WORKERS] * WORKERS


@pytest.mark.parametrize(
    "call",
    [
        lambda rank: oarlock.alltoallv(np.ones((2, 2 - rank), ["f4", "f8"][rank]), [1, 1]),
        lambda rank: oarlock.gatherv(np.ones(2), rank),
        lambda rank: oarlock.broadcast_object(None, rank),
        lambda rank: oarlock.reduce(np.ones(2), "sum", rank),
    ],
)
def test_members_that_differ_get_a_mismatch(call):
    with pytest.raises(oarlock.CollectiveMismatch), oarlock.Session(2) as session:
        session.call(lambda: call(oarlock.rank())).gather()
