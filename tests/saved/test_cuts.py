"""A value that was saved with an axis, restored on another number of workers."""

from collections import OrderedDict

import numpy as np
import pytest
from hypothesis import given
from hypothesis import strategies as st

import oarlock
from oarlock import Split
from oarlock._codec.stored import Reader, Writer
from oarlock._controller.saved import cuts
from oarlock._controller.transfer.checkpoint_rules import ranges_of
from tests.saved.values import LARGE, noise
from tests.support.sessions import open_session, works

SPLITS = [
    Split(-1),
    Split(1, parts=2),
    Split(1, heads=8),
    Split(1, heads=8, kv_heads=2, layout="k"),
    Split(1, heads=8, kv_heads=2, layout="qkv"),
    Split(1, heads=12, kv_heads=3, layout="kv", parts=2),
]
WHOLE = np.arange(2 * 48, dtype=">i4").reshape(2, 48)


def shares(split, workers):
    """What `load_checkpoint` would give each worker."""
    ranges = ranges_of(split, WHOLE.shape[1], workers)
    return [WHOLE[:, [at for run in each for at in range(*run)]] for each in ranges]


@given(st.sampled_from(SPLITS), st.integers(1, 8), st.integers(1, 8))
def test_each_worker_gets_what_a_checkpoint_with_that_split_would_give_it(split, before, after):
    parts = shares(split, before)
    divided = [cuts.divide(each, split, (at, before)) for at, each in enumerate(parts)]
    layout, slices = cuts.layout_of([leaves for leaves, _ in divided], range(before)), [s for _, s in divided]
    rest = Writer().block(parts[0], slices[0].numbers).whole()
    for share, expected in zip(cuts.pieces_for(layout, after), shares(split, after), strict=True):
        plan = list(range(before)), share
        today = cuts.around_new_slices(Reader(), rest, layout, plan, [each.arrays for each in slices])
        for made in today, cuts.join(layout, plan, *parts):
            assert made.dtype == expected.dtype and np.array_equal(made, expected)


def test_a_dict_is_cut_anew_by_a_rule_for_more_workers_and_for_fewer():
    heads, rows = SPLITS[3], noise(0, 2 * LARGE, 0).reshape(-1, 1024)

    def model(workers):
        each = zip(np.array_split(rows, workers), shares(heads, workers), strict=True)
        return [OrderedDict(layers=[{"w": w, "k": k}], norm=np.ones(3), meta=("v", 2)) for w, k in each]

    with open_session(5, "hosts") as session:
        ref = session.on([0, 3, 4]).scatter(model(3))
        saved = session.save(ref, copies=1, axis={"*.w": 0, "layers.0.k": heads}).result(60)
        for target, workers in (session, 5), (session.on([1, 4]), 2), (session.on(3), 1):
            values = target.restore(saved).gather(60)
            np.testing.assert_equal(values, model(workers))
            assert type(values[0]) is OrderedDict


def test_uneven_and_empty_slices_are_joined_in_the_order_of_their_ranks(local):
    saved = local.save(local.on([0, 1, 2]).scatter([np.arange(2), np.arange(0), np.array([2])]), axis=0)
    assert [each.tolist() for each in local.restore(saved.result(60)).gather()] == [[0], [1], [2], []]


def test_parts_that_are_not_slices_of_one_array_are_refused(local):
    rank = oarlock.rank
    for make, axis, text in [
        (lambda: np.ones((2, 1 + rank())), 0, "differs between ranks 0 and 1"),
        (lambda: np.ones(2, "f4" if rank() else "f8"), 0, "float64"),
        (lambda: {"w": np.ones(2), "bias": np.full(2, rank())}, {"w": 0}, "'bias' differs .* is not split"),
        (lambda: [np.ones(2), rank()], 0, "is not split"),
        (lambda: {rank(): np.ones(2)}, 0, "the same items"),
        (lambda: np.ones(2), 1, "no axis 1"),
        (lambda: "text", 0, "needs arrays"),
        (lambda: np.ones(3), Split(0, heads=8), "do not fit"),
        (lambda: np.ones(3), Split(0, ranks=[0]), "no Split with ranks"),
        (lambda: {"w": np.ones(2)}, {"x": 0}, "matches no"),
    ]:
        with pytest.raises(ValueError, match=text):
            local.save(local.call(make), axis=axis).result(60)
    saved = local.save(local.on([0, 1]).put(np.ones(4)), axis=Split(0, heads=2)).result(60)
    with pytest.raises(ValueError, match="2 heads are too few for 4 workers"):
        local.restore(saved)
    works(local)
