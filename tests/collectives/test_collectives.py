"""Every collective gives what NumPy would, in every layout and in any group."""

import math
import random
import tracemalloc

import ml_dtypes
import numpy as np
import pytest

import oarlock
from tests.support import sessions as rig
from tests.support.proxy import proxied_session
from tests.support.sessions import MB
from tests.support.steps import slow_step
from tests.support.work import contribution, digest

LAYOUTS = [*rig.LAYOUTS, (1, 4, 2), (2, 2, 2, 1)]
MOVES = ["broadcast", "scatter", "gather", "allgather", "alltoall"]
NUMBERS = [np.dtype(each) for each in ("f2", ml_dtypes.bfloat16, "f4", "f8", "i1", "u2", "i4", "u8")]
DTYPES = [*NUMBERS, *map(np.dtype, ("?", "c16", ">i4", "M8[s]", "S3", [("a", "u1"), ("b", ">f8", 2)]))]
FORMS = ["new", "out", "strided", "in place"]
LARGE_ALLTOALL = "alltoall", NUMBERS[2], (MB + 70_001,), range(4), 1, "out"


def noise(dtype, shape, seed):
    data = np.random.default_rng(seed).bytes(math.prod(shape) * dtype.itemsize)
    return np.frombuffer(bytearray(data), dtype).reshape(shape)


def strided(array):
    view = np.empty((*array.shape, 2), array.dtype)[..., 0]
    view[...] = array
    return view


def moved(name, dtype, row, ranks, root):
    """Each member's input, and what it should get."""
    shape = (len(ranks), *row) if name in ("scatter", "alltoall") else row
    inputs = {rank: noise(dtype, shape, rank) for rank in ranks}

    def stack(rows):
        return np.frombuffer(b"".join(each.tobytes() for each in rows), dtype).reshape(len(ranks), *row)

    def expected(index, rank):
        if name in ("broadcast", "scatter"):
            return inputs[root][index, ...] if name == "scatter" else inputs[root]
        if name == "alltoall":
            return stack(each[index, ...] for each in inputs.values())
        return stack(inputs.values()) if name == "allgather" or rank == root else None

    return inputs, expected


def is_right(name, dtype, row, ranks, root, form):
    group, me = oarlock.group(ranks), oarlock.rank()
    inputs, expected = moved(name, dtype, row, ranks, root)
    x, want, out = inputs[me].copy(), expected(group.rank, me), None
    if form != "new" and want is not None:
        out = x if form == "in place" and name in ("broadcast", "alltoall") else np.empty_like(want)
    if form == "strided":
        x, out = strided(x), None if out is None else strided(out)
    passed = None if form == "out" and name in ("broadcast", "scatter") and me != root else x
    got = getattr(group, name)(passed, *([] if name.startswith("all") else [root]), out=out)
    if want is None:
        return got is None
    unharmed = out is x or x.tobytes() == inputs[me].tobytes()
    same = (got.dtype, got.shape, got.tobytes()) == (want.dtype, want.shape, want.tobytes())
    return same and unharmed and (out is None or got is out)


def random_row(chance, dtype, most_bits):
    edge_bytes = 1 << chance.randint(3, most_bits)
    count = chance.choice([edge_bytes, chance.randrange(edge_bytes)]) // dtype.itemsize
    return chance.choice([(), (0,), (2, 0, 3), (3, 5), *[(max(0, count + chance.randint(-1, 1)),)] * 8])


def random_ranks(chance, size):
    return sorted(chance.sample(range(size), chance.choice([size, chance.randint(1, size)])))


def wrong_moves(session, cases):
    refs = [(case, session.on(case[3]).call(is_right, *case)) for case in cases]
    return [case for case, ref in refs if not all(ref.gather(120))]


def move_cases(size, count, most_bits):
    for seed in rig.seeds(count):
        chance = random.Random(seed)
        dtype, ranks = chance.choice(DTYPES), random_ranks(chance, size)
        row = random_row(chance, dtype, most_bits)
        yield MOVES[seed % len(MOVES)], dtype, row, ranks, chance.choice(ranks), chance.choice(FORMS)


@pytest.mark.parametrize("layout", LAYOUTS, ids=str)
def test_moved_arrays_match_numpy(layout):
    everyone, byte = list(range(7)), np.dtype("u1")
    large = [(name, byte, (MB + 70_001,), everyone, 5, "out") for name in MOVES]
    large += [
        ("broadcast", byte, (3 * MB + 1,), ranks, 3, "in place") for ranks in (everyone, [1, 2, 3, 5, 6])
    ]
    with rig.open_session(7, layout) as session:
        assert wrong_moves(session, [*move_cases(7, 250, 18), *large]) == []


@pytest.mark.parametrize("layout", ["pipe", (2,) * 10], ids=["20 loners", "10 hosts"])
def test_moved_arrays_match_numpy_among_many_nodes(layout):
    with rig.open_session(20, layout) as session:
        assert wrong_moves(session, move_cases(20, 40, 12)) == []


def scatters_like_allreduce(op, dtype, row, ranks):
    group = oarlock.group(ranks)
    x = contribution(op, dtype, (group.size, *row), group.rank, group.size)
    whole, part = group.allreduce(x, op), group.reduce_scatter(x, op)
    out = strided(np.zeros_like(part))
    assert group.reduce_scatter(strided(x), op, out=out) is out
    return digest(part) == digest(out) == digest(whole[group.rank, ...])


@pytest.mark.parametrize("layout", LAYOUTS, ids=str)
def test_reduce_scatter_gives_the_bits_of_allreduce(layout):
    cases = [("sum", NUMBERS[1], (400_001,), range(7)), ("avg", NUMBERS[4], (600_001,), range(7))]
    for seed in rig.seeds(120):
        chance = random.Random(seed)
        op, dtype = chance.choice(["sum", "sum", "avg", "max", "min", "prod"]), chance.choice(NUMBERS)
        cases.append((op, dtype, random_row(chance, dtype, 17), random_ranks(chance, 7)))
    with rig.open_session(7, layout) as session:
        refs = [(case, session.on(case[3]).call(scatters_like_allreduce, *case)) for case in cases]
        assert [case for case, ref in refs if not all(ref.gather(120))] == []


def test_a_large_alltoall_matches_numpy(local):
    assert wrong_moves(local, [LARGE_ALLTOALL]) == []


def test_an_overflow_in_one_row_is_an_error_for_all(session):
    def reduce(row, items):
        x = np.ones((4, items), "i1")
        x[row, items // 3] = 100
        with pytest.raises(OverflowError, match="reduce_scatter"):
            oarlock.reduce_scatter(x)
        return int(oarlock.reduce_scatter(x, "max").max())

    for row, items in enumerate([1, 100, 70_000, MB]):
        assert session.call(reduce, row, items).gather(60) == [100 if rank == row else 1 for rank in range(4)]


def test_each_row_crosses_to_another_host_once():
    rows_in = {"broadcast": 4, "scatter": 2, "gather": 0, "allgather": 8, "alltoall": 4, "reduce_scatter": 2}
    with proxied_session() as (session, proxy):
        sizes = []
        proxy.filter = lambda piece, way, _: (way == "in" and sizes.append(len(piece))) or piece
        for name, rows in rows_in.items():
            sizes.clear()
            session.call(
                lambda call: call(np.ones((4, MB // 4), "f4")) is None, getattr(oarlock, name)
            ).gather(60)
            assert (name, round(sum(sizes) / MB, 1)) == (name, rows)


@pytest.mark.parametrize("name", [*MOVES, "reduce_scatter"])
def test_a_large_array_needs_little_extra_memory(session, name):
    def peak_bytes():
        x, out = np.ones((2, 4, 6 * MB), "f2")
        x = x[0] if "gather" in name else x
        tracemalloc.start()
        getattr(oarlock, name)(x, out=out[0] if "scatter" in name else out)
        return tracemalloc.get_traced_memory()[1]

    assert max(session.call(peak_bytes).gather(60)) < 10 * MB


def test_nobody_leaves_a_barrier_before_the_last_has_come(session):
    def count(rounds):
        for index in range(rounds):
            oarlock.store().add(f"came{index}", 1)
            oarlock.barrier()
            assert oarlock.store().get(f"came{index}") == b"4"

    session.call(count, 50).gather(60)


def test_disjoint_groups_run_at_once_and_overlapping_ones_in_turn(session, gate):
    def total(ranks):
        group = oarlock.group(ranks)
        assert group is oarlock.group(reversed(ranks))
        return group.rank, group.size, group.allreduce(10 ** oarlock.rank()).item()

    held = session.on([0, 3]).call(lambda: (gate.wait([3]), total([0, 3]))[1])
    assert session.on([1, 2]).call(total, [1, 2]).gather(60) == [(0, 2, 110), (1, 2, 110)]
    gate.open()
    assert held.gather(60) == [(0, 2, 1001), (1, 2, 1001)]

    def grid():
        rank = oarlock.rank()
        return {
            total(ranks)[2] for _ in range(50) for ranks in ([rank, rank ^ 1], [rank, rank ^ 2], range(4))
        }

    assert session.call(grid).get(0, 60) == {11, 101, 1111}


def test_values_arrive_whole_and_in_order_across_commands(session):
    def values():
        yield from (noise(dtype, shape, 1) for dtype in DTYPES for shape in [(), (0, 2), (5, 3)])
        yield from (strided(noise(NUMBERS[2], (300, 301), 2)), noise(NUMBERS[1], (3 * MB + 1,), 3))

    def send(to):
        for index, value in enumerate(values()):
            oarlock.send(value, to, tag=index)
        oarlock.send({"ids": np.arange(MB), "objects": np.array([None, "x"])}, to)

    def receive(source, into):
        for index, want in enumerate(values()):
            out = into and into(np.empty_like(want))
            got = oarlock.recv(source, tag=index, out=out)
            assert (got.dtype, got.shape, got.tobytes()) == (want.dtype, want.shape, want.tobytes())
            assert got.flags.writeable and (out is None or got is out)
        last = oarlock.recv(source)
        return np.array_equal(last["ids"], np.arange(MB)), last["objects"].tolist()

    for source, to, into in [(0, 1, None), (3, 0, np.asarray), (1, 3, strided), (1, 0, None)]:
        with session.step():
            session.on(source).send(send, to)
            answer = session.on(to).call(receive, source, into)
        assert answer.get(timeout_s=60) == (True, [None, "x"])


def passed_on(x):
    """`x` as rank 1 receives it from rank 0, and None elsewhere."""
    if oarlock.rank() == 0:
        oarlock.send(x, 1, tag=7)
    return oarlock.recv(0, tag=7) if oarlock.rank() == 1 else None


def test_a_dtype_of_any_size_can_be_sent(session):
    def arrives(fields, rows):
        x = noise(np.dtype([(f"column {index}", "u1") for index in range(fields)]), (rows,), fields)
        got = passed_on(x)
        return got is None or (got.dtype, got.shape, got.tobytes()) == (x.dtype, x.shape, x.tobytes())

    for case in (2, 0), (2, 3), (2, MB), (60_000, 0), (60_000, 30):
        assert all(session.on([0, 1]).call(arrives, *case).gather(60))


def test_renaming_the_fields_of_what_arrived_changes_no_later_value(session):
    def names():
        if (got := passed_on(np.zeros(3, [("a", "i4"), ("b", "i4")]))) is not None:
            arrived, got.dtype.names = got.dtype.names, ("b", "a")
            return arrived

    assert [session.on([0, 1]).call(names).gather(60)[1] for _ in range(2)] == [("a", "b")] * 2


@pytest.mark.parametrize("move", [passed_on, oarlock.broadcast], ids=["send", "broadcast"])
def test_a_result_has_the_metadata_of_its_own_dtype(local, move):
    def metadata_after(labels):
        got = move(np.zeros(3, np.dtype("i1", metadata=labels) if labels else "i1"))
        return got is not None and dict(got.dtype.metadata or {})

    for labels in {"red": 0}, {"blue": 0}, {}:
        assert local.call(metadata_after, labels).gather(60)[1] == labels


def test_a_small_send_needs_no_receiver_yet(session):
    def send_to_all():
        for peer in set(range(4)) - {oarlock.rank()}:
            oarlock.send(np.full(32 << 10, oarlock.rank(), "u1"), peer)

    def receive_all():
        return [int(oarlock.recv(peer).max()) for peer in range(4) if peer != oarlock.rank()]

    with slow_step():
        for rank in reversed(range(4)):
            session.on(rank).call(send_to_all).get(timeout_s=60)
        rig.works(session)
        assert session.call(receive_all).gather(60) == [[1, 2, 3], [0, 2, 3], [0, 1, 3], [0, 1, 2]]


def test_bad_arguments_raise_and_the_session_lives(local):
    x = np.ones((4, 2))
    cases = [
        (lambda: oarlock.group([]), "is not in"),
        (lambda: oarlock.group([0, 1, 2, 3, 4]), "distinct ranks from 0 to 3"),
        (lambda: oarlock.group([oarlock.rank()] * 2), "distinct ranks"),
        (lambda: oarlock.broadcast(x, 4), "root must be a member"),
        (lambda: oarlock.broadcast(x, -1), "root must be a member"),
        (lambda: oarlock.broadcast(None), "needs an array"),
        (lambda: oarlock.scatter(x[:3]), "a row for each of 4"),
        (lambda: oarlock.alltoall(1), "a row for each of 4"),
        (lambda: oarlock.allgather([None]), "Python objects"),
        (lambda: oarlock.allgather(x, out=x), r"the result is float64 \(4, 4, 2\)"),
        (lambda: oarlock.alltoall(x, out=[]), "must be an array"),
        (lambda: oarlock.alltoall(y := np.broadcast_to(1, (4, 2)), out=y), "read-only"),
        (lambda: oarlock.reduce_scatter(x, "xor"), "op must be"),
        (lambda: oarlock.reduce_scatter(x.astype(complex)), "cannot reduce"),
        (lambda: oarlock.send(x, oarlock.rank()), "itself"),
        (lambda: oarlock.send(x, oarlock.rank() ^ 1, tag=-1), "tag must be"),
        (lambda: oarlock.send((each for each in x), oarlock.rank() ^ 1), "pickle"),
        (lambda: oarlock.recv(4), "source must be a member"),
    ]
    for function, text in cases:
        with pytest.raises(oarlock.CommandError, match=text):
            local.call(function).gather(60)
    with pytest.raises(oarlock.CommandError, match=r"needs ranks \[2\]"):
        local.on([0, 1]).call(lambda: oarlock.group([0, 1, 2]).barrier()).gather(60)
    rig.works(local)
