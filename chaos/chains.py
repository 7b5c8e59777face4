"""Chains of unlike reductions, back to back, and what must come of them.

Inputs are made beforehand and results are read afterwards, so a quick member is in the next reduction while a
slow one is still in the last. Between two, a member only overwrites the buffers that are its own again.
"""

import ml_dtypes
import numpy as np

from chaos import work
from chaos.record import digest

TURNS = 5
FLOATS = ["bfloat16", "float16", "float32", "float64"]
INTEGERS = ["int8", "uint8", "int16", "uint16", "int32", "uint32", "int64", "uint64"]
FORMS = ["fresh", "fresh", "in place", "in place", "out", "out", "strided", "offset"]
HUGE = 1 << 14  # float16 holds it, and float32 loses most of a small value beside it.


def _dtype(turn):
    return np.dtype(getattr(ml_dtypes, turn["dtype"], turn["dtype"]))


def draw(rng, size, most_bytes):
    """One turn in three repeats the last one's operation, dtype and length, and so reuses its plan."""
    turns = []
    for _ in range(TURNS):
        if turns and rng.random() < 1 / 3:
            turn = dict(turns[-1])
        else:
            turn = dict(dtype=rng.choice(FLOATS if rng.random() < 0.8 else INTEGERS))
            more = ["prod", "avg" if size.bit_count() == 1 else "sum"] if turn["dtype"] in FLOATS else []
            length = int(4 * (most_bytes / 4) ** rng.random()) // _dtype(turn).itemsize or 1
            if rng.random() < 0.3:  # Routes change at round sizes.
                length = (1 << length.bit_length() - 1) + rng.choice([-1, 0, 0, 1])
            turn.update(op=rng.choice(["sum"] * 5 + ["max", "min", *more]), length=length)
        turns.append(dict(turn, form=rng.choice(FORMS), salt=rng.getrandbits(40)))
    return turns


def periods(turn, size):
    """One period of each member's input.

    In half of a float sum's elements two members hold huge values that cancel. What is left shows the order
    of the fold, even after rounding to 16 bits.
    """
    rng, shape, dtype = np.random.default_rng(turn["salt"]), (size, work.PERIOD), _dtype(turn)
    if turn["dtype"] in INTEGERS:
        return rng.integers(-(-np.iinfo(dtype).min // size), np.iinfo(dtype).max // size, shape, dtype, True)
    if turn["op"] == "prod":
        return rng.uniform(0.9, 1.1, shape).astype(dtype)
    values = np.ldexp(rng.standard_normal(shape), rng.integers(-12, -4, shape))
    columns = np.arange(0, work.PERIOD, 2)
    pairs = rng.random((size, len(columns))).argsort(axis=0)
    values[pairs[0], columns], values[pairs[-1], columns] = HUGE, -HUGE
    return values.astype(dtype)


def _arguments(turn, rank, size):
    x = work.tile(periods(turn, size)[rank], turn["length"])
    if turn["form"] == "strided":
        return np.repeat(x, 2)[::2], np.ones(2 * len(x), x.dtype)[1::2]
    if turn["form"] == "offset":
        return np.concatenate([x[:1], x])[1:], np.ones(len(x) + 3, x.dtype)[3:]
    return x, {"fresh": None, "in place": x, "out": np.ones_like(x)}[turn["form"]]


def _invert(array):
    bits = array.view(f"u{array.itemsize}")
    np.invert(bits, out=bits)


def run(turns, rank, size, allreduce, results):
    """Appends each result to `results`, which so has the successes before an error too."""
    try:
        for turn, (x, out) in [(turn, _arguments(turn, rank, size)) for turn in turns]:
            result = allreduce(x, turn["op"], out=out)
            results.append(result if out is None else out)
            if x is not out:
                _invert(x)
            _invert(results[-1])
    finally:
        for result in results:
            _invert(result)


def reference(turns, islands):
    """The digests after each number of turns, and that of the last result."""
    size = sum(map(len, islands))
    digests = [digest(work.tile(work.fold(periods(t, size), t["op"], islands), t["length"])) for t in turns]
    return [digests[:count] for count in range(len(turns) + 1)], digests[-1]
