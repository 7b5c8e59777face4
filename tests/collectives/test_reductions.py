"""A reduction is exact: every member gets the bits of one documented order of reduction."""

import functools
import itertools
import math
import os
import random
import time

import ml_dtypes
import numpy as np
import pytest

import oarlock
from tests.support import sessions as rig
from tests.support.processes import part_of
from tests.support.sessions import MB
from tests.support.work import contribution, digest

BFLOAT16 = np.dtype(ml_dtypes.bfloat16)
FLOATS = [np.dtype(np.float16), BFLOAT16, np.dtype(np.float32), np.dtype(np.float64)]
INTEGERS = [np.dtype(f"{kind}{size}") for kind in "iu" for size in (1, 2, 4, 8)]
STEPS = {"sum": np.add, "avg": np.add, "max": np.maximum, "min": np.minimum, "prod": np.multiply}


def hosts_of(session):
    return [[m.rank for m in group] for _, group in itertools.groupby(session.members, lambda m: m.host)]


def reference(inputs, op, hosts):
    """docs/promises.md, in NumPy. Integer inputs must be small enough for 64 bits."""
    dtype = inputs[0].dtype
    wide = np.dtype(f"{dtype.kind}8" if dtype.kind in "iu" else "f8" if dtype.itemsize == 8 else "f4")
    with np.errstate(all="ignore"):
        parts = [functools.reduce(STEPS[op], (inputs[r].astype(wide) for r in ranks)) for ranks in hosts]
        total = functools.reduce(STEPS[op], parts)
        if op == "avg" and dtype == BFLOAT16 and not np.isfinite(total).all():
            small = sum(sum(inputs[r].astype(wide) / 1024 for r in ranks) for ranks in hosts)
            return np.where(np.isfinite(total), total / len(inputs), small / len(inputs) * 1024).astype(dtype)
        if op == "avg":
            return np.asarray(total / len(inputs)).astype(np.float64 if dtype.kind in "iu" else dtype)
        return np.asarray(total).astype(dtype)


def wrong_cases(session, cases):
    """The (op, dtype, shape) cases in which some member's bits differ from the reference."""

    def reduce(op, dtype, shape):
        x = contribution(op, dtype, shape, oarlock.rank(), oarlock.size())
        before = digest(x)
        return digest(oarlock.allreduce(x, op)), digest(x) == before

    size, wrong = len(session.members), []
    for op, dtype, shape in cases:
        ref = session.call(reduce, op, dtype, shape)
        inputs = [contribution(op, dtype, shape, rank, size) for rank in range(size)]
        expected = digest(reference(inputs, op, hosts_of(session)))
        if ref.gather(120) != [(expected, True)] * size:
            wrong.append((op, str(dtype), shape))
    return wrong


@pytest.mark.parametrize("workers", [1, 3, 12, pytest.param(63, marks=pytest.mark.heavy)])
def test_every_type_and_operation_matches_the_reference_bit_for_bit(layout, workers):
    shapes = [(), (0,), (3, 0, 2), (1,), (7, 3), (1009,), (20_011,)]
    cases = list(itertools.product(STEPS, FLOATS + INTEGERS, shapes))
    if workers > 12:
        cases = random.Random(0).sample(cases, 90)
    with rig.open_session(workers, layout) as session:
        assert wrong_cases(session, cases) == []


@pytest.mark.parametrize("layout", [*rig.LAYOUTS, (1, 4, 2), (2, 2, 2, 1)], ids=str)
def test_every_size_matches_the_reference_bit_for_bit(layout):
    cases = []
    for seed in rig.seeds(60):
        chance = random.Random(seed)
        dtype = chance.choice(FLOATS * 2 + INTEGERS)
        edge_bytes = 1 << chance.randint(6, 22)
        count = chance.choice([edge_bytes, chance.randrange(edge_bytes)]) // dtype.itemsize
        cases.append((chance.choice(list(STEPS)), dtype, (max(0, count + chance.randint(-1, 1)),)))
    cases += [
        ("sum", FLOATS[2], (6_000_011,)),
        ("avg", BFLOAT16, (5_000_011,)),
        ("avg", INTEGERS[0], (3 * MB,)),
    ]
    with rig.open_session(7, layout) as session:
        assert wrong_cases(session, cases) == []


@pytest.mark.parametrize(("layout", "transport"), [((5, 6), "tcp"), ((1, 3, 4), "pipe")], ids=str)
def test_hosts_without_shared_memory_pass_on_any_number_of_stripes(layout, transport):
    cases = [("sum", BFLOAT16, (8192 * stripes + 7,)) for stripes in range(7)] + [("max", BFLOAT16, (0,))]
    with rig.open_session(sum(layout), layout, transport=transport) as session:
        assert wrong_cases(session, cases) == []


def test_workers_that_share_two_cores_get_the_same_bits_among_other_collectives():
    def mixed(seed):
        chance, rank, size = random.Random(seed), oarlock.rank(), oarlock.size()
        for step in range(300):
            x = np.full(chance.choice([1, 3000, 70_000, 300_000]), step + rank, "i4")
            kind = chance.choice(["sum"] * 4 + ["overflow", "broadcast", "barrier"])
            if kind == "sum":
                assert (oarlock.allreduce(x, out=x) == size * step + sum(range(size))).all()
            elif kind == "overflow":
                x[chance.randrange(len(x))] = 1 << 30
                with pytest.raises(OverflowError):
                    oarlock.allreduce(x)
            elif kind == "broadcast":
                assert (oarlock.broadcast(x, step % size) == step + step % size).all()
            else:
                oarlock.barrier()

    allowed = os.sched_getaffinity(0)
    os.sched_setaffinity(0, sorted(allowed)[-2:])
    try:
        session = oarlock.Session(7)
    finally:
        os.sched_setaffinity(0, allowed)
    with session:
        cases = itertools.product(STEPS, FLOATS + INTEGERS, [(1009,), (150_001,)])
        assert wrong_cases(session, cases) == []
        session.call(mixed, 0).gather(120)


def test_the_controller_can_order_a_reduction_whose_data_never_passes_through_it(session, layout):
    for op in STEPS:
        inputs = [contribution(op, BFLOAT16, (5, 7), rank, 4) for rank in range(4)]
        results = session.allreduce(session.scatter(inputs), op).gather()
        assert list(map(digest, results)) == [digest(reference(inputs, op, hosts_of(session)))] * 4

    def bytes_read():
        with open("/proc/self/io") as counters:
            return int(counters.readline().split()[1])

    before = bytes_read()
    assert session.call(np.min, session.allreduce(session.call(np.ones, 4 * MB))).gather() == [4] * 4
    assert bytes_read() - before < MB


@pytest.mark.heavy
@pytest.mark.parametrize("layout", [*rig.TRANSPORTS, (8,) * 8], ids=str)
def test_16_bit_floats_accumulate_in_32_bits_over_64_workers(layout):
    def reduce(count):
        total = oarlock.allreduce(np.full(count, 256 if oarlock.rank() == 0 else 1, ml_dtypes.bfloat16))
        mean = oarlock.allreduce(np.full(count, 60_000, np.float16), "avg")
        return [(str(x.dtype), float(x.min()), float(x.max())) for x in (total, mean)]

    with rig.open_session(64, layout) as session:
        for count in (1, 300_000):
            assert (
                session.call(reduce, count).gather() == [[("bfloat16", 320, 320), ("float16", 6e4, 6e4)]] * 64
            )


@pytest.mark.heavy
def test_a_row_sums_to_the_same_bits_whatever_the_timing_or_the_arrays_size(layout):
    def reduce(rows):
        row = contribution("sum", np.dtype(np.float32), (4096,), oarlock.rank(), oarlock.size())
        time.sleep(random.SystemRandom().random() / 200)
        total = oarlock.allreduce(np.tile(row, (rows, 1)))
        return digest(total[0]), bool((total == total[0]).all())

    with rig.open_session(5, layout) as session:
        results = [result for rows in [1] * 30 + [37, 8192] for result in session.call(reduce, rows).gather()]
        with session.restart() as again:
            results += again.call(reduce, 1).gather()
    assert set(results) == {(results[0][0], True)}


@pytest.mark.heavy
def test_512_mb_is_reduced_without_much_more_memory(layout):
    def reduce():
        x = np.arange(128 * MB, dtype=np.int32)
        x += oarlock.rank()
        oarlock.allreduce(x, out=x)
        step = 4 * MB
        return all((x[i : i + step] == 3 * np.arange(i, i + step) + 3).all() for i in range(0, x.size, step))

    with rig.open_session(3, layout) as session:
        assert session.call(reduce).gather() == [True] * 3
        assert part_of(session, "worker").memory_bytes("VmHWM") < 900 * MB


@pytest.mark.parametrize("rows", [6, 30_000])
def test_views_are_reduced_and_the_memory_around_them_is_untouched(session, rows):
    views = {
        "column": lambda a: a[:, 3],
        "columns": lambda a: a[:, 1:6:2],
        "transpose": lambda a: a.T,
        "reversed": lambda a: a[::-2],
        "rows": lambda a: a[1:-1],
    }

    def start(rank):
        return np.arange(rows * 7.0).reshape(rows, 7) * (rank + 1)

    def reduce(view):
        base = start(oarlock.rank())
        copy, part = oarlock.allreduce(view(base)), view(base)
        return copy, oarlock.allreduce(part, out=part) is part, base

    for name, view in views.items():
        total = view(sum(map(start, range(4))))
        for rank, (copy, returned_out, base) in enumerate(session.call(reduce, view).gather()):
            expected = start(rank)
            view(expected)[...] = total
            assert np.array_equal(copy, total), name
            assert np.array_equal(base, expected), name
            assert returned_out


@pytest.mark.parametrize("count", [9, 700_001])
def test_odd_inputs_and_outputs_give_numpys_answer(session, count):
    def reduce():
        rank, ramp = oarlock.rank(), np.arange(count + 1.0)
        x = ramp[:-1].copy()
        unaligned = np.ndarray(count, np.float64, bytearray(8 * count + 1), 1)
        unaligned[:] = x
        square = np.arange(9.0).reshape(3, 3)
        results = [
            oarlock.allreduce(ramp[:-1], out=ramp[1:]),
            oarlock.allreduce(unaligned),
            oarlock.allreduce(unaligned, out=unaligned),
            oarlock.allreduce(np.frombuffer(x.tobytes())),
            oarlock.allreduce(x.astype(">f8") if rank % 2 else x),
            oarlock.allreduce(4 * x.astype(np.int32), "avg", out=np.empty(count)),
        ]
        mixed_layouts = oarlock.allreduce(np.asfortranarray(square) if rank % 2 else square)
        return [np.array_equal(each, 4 * x) for each in results], np.array_equal(mixed_layouts, 4 * square)

    assert session.call(reduce).gather() == [([True] * 6, True)] * 4


@pytest.mark.parametrize("count", [8, 300_001])
def test_nan_and_infinity_propagate_from_any_rank_and_negatives_have_a_max(session, count):
    def reduce(dtype, op):
        rank = oarlock.rank()
        x = np.full(count, -1.0 - rank, dtype)
        x[rank], x[-1] = np.nan, -np.inf
        result = oarlock.allreduce(x, op).astype(np.float64)
        return np.flatnonzero(np.isnan(result)).tolist(), np.unique(result[4:-1]).tolist(), result[-1]

    for dtype, (op, value) in itertools.product(
        FLOATS, {"max": -1, "min": -4, "sum": -10, "avg": -2.5}.items()
    ):
        assert session.call(reduce, dtype, op).gather() == [([0, 1, 2, 3], [value], -np.inf)] * 4


def test_every_16_bit_pattern_is_converted_and_rounded_as_numpy_does(session, layout):
    for dtype, op in itertools.product(FLOATS[:2], STEPS):
        inputs = [
            np.random.default_rng(r).permutation(1 << 16).astype(np.uint16).view(dtype) for r in range(4)
        ]
        # Neighbouring values too, so that subnormals and ties survive the reduction.
        inputs = [
            np.concatenate([x, np.roll(np.arange(1 << 16, dtype="u2"), r).view(dtype)])
            for r, x in enumerate(inputs)
        ]
        results = session.allreduce(session.scatter(inputs), op).gather()
        assert len(set(map(digest, results))) == 1
        with np.errstate(invalid="ignore"):
            expected = reference(inputs, op, hosts_of(session)).astype(np.float32)
            np.testing.assert_array_equal(results[0].astype(np.float32), expected, f"{op} of {dtype}")


@pytest.mark.parametrize("count", [3, 300_001])
def test_an_integer_result_is_exact_or_an_error_for_all(session, count):
    def reduce(dtype, op, values):
        x = np.ones(count, dtype)
        x[-1] = values[oarlock.rank()]
        try:
            return oarlock.allreduce(x, op)[-1].item()
        except OverflowError:
            return "overflow"

    for dtype in INTEGERS:
        low, high = np.iinfo(dtype).min, np.iinfo(dtype).max
        rows = [
            [high, 0, 0, 0],
            [high, 0, 0, 1],
            [high] * 4,
            [high, high, 1, 0],
            [high, 1, 1, 1],
            [2, 1, 1, high],
        ]
        if low:
            rows += [[high, high, low, low], [low, 0, 0, -1], [low] * 4, [low, -1, 1, 1], [low, -1, 1, -1]]
        for values in rows:
            for op, combine in {"sum": sum, "prod": math.prod, "max": max, "min": min}.items():
                expected = combine(values) if low <= combine(values) <= high else "overflow"
                assert session.call(reduce, dtype, op, values).gather() == [expected] * 4, (dtype, op, values)
            mean = pytest.approx(sum(values) / 4, rel=1e-15)
            assert session.call(reduce, dtype, "avg", values).gather() == [mean] * 4, (dtype, values)


def test_a_bad_call_made_by_every_member_fails_only_its_command(session):
    frozen = np.broadcast_to(0.0, 3)
    for expected, call in [
        ("median", lambda: oarlock.allreduce(1.0, "median")),
        ("complex", lambda: oarlock.allreduce(np.ones(3, complex))),
        ("object", lambda: oarlock.allreduce(None)),
        ("out", lambda: oarlock.allreduce(np.ones(3), out=np.ones(4))),
        ("out", lambda: oarlock.allreduce(np.ones(3), out=np.ones(3, "f4"))),
        ("out", lambda: oarlock.allreduce(np.ones(3), out=[0, 0, 0])),
        ("read-only", lambda: oarlock.allreduce(np.ones(3), out=np.broadcast_to(frozen, 3))),
        ("OverflowError", lambda: oarlock.allreduce(np.int8(100))),
    ]:
        with pytest.raises(oarlock.CommandError, match=expected):
            session.call(call).get()
    rig.works(session)


def test_a_collective_with_a_member_that_lacks_the_command_raises_at_once(session):
    with rig.raises_within(5, oarlock.CommandError) as caught:
        session.on([0, 1, 3]).call(oarlock.allreduce, 1.0).get()
    assert "[2]" in caught.value.traceback
    assert session.on([3, 2, 1, 0]).call(oarlock.allreduce, 1.0).gather() == [4] * 4


@pytest.mark.parametrize("layout", ["hosts"])
@pytest.mark.parametrize("at", [0, 2_500_000, 4_999_999])
def test_an_overflow_in_any_chunk_reaches_everyone(session, at):
    def overflows(value):
        x = np.ones(5_000_000, "int32")
        x[at] = value
        try:
            return int(oarlock.allreduce(x, out=x).sum())
        except OverflowError:
            return None

    size = len(session.members)
    assert session.call(overflows, 2**30).gather() == [None] * size
    assert session.call(overflows, 1).gather() == [5_000_000 * size] * size
