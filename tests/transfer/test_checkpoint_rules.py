"""Rules cut only between heads, and the workers' parts together compute what the whole model does."""

import ml_dtypes
import numpy as np
import pytest
from hypothesis import given
from hypothesis import strategies as st
from safetensors.numpy import save_file

from oarlock._codec.tensor_slices import SliceReader
from oarlock._codec.values import load
from oarlock._controller.transfer.checkpoint_rules import SKIP, Split
from oarlock._controller.transfer.checkpoints import shares_of

HEAD, HIDDEN = 4, 10


def loaded(tmp_path, tensors, rule, workers, dtype=None):
    save_file(tensors, tmp_path / "model.safetensors")
    by_rank = {}
    for take, ranks in shares_of(tmp_path, rule, list(range(workers)), dtype):
        by_rank |= dict.fromkeys(ranks, load(take().whole()))
    return [by_rank[rank] for rank in range(workers)]


def attention(x, q, k, v, o):
    """Grouped-query attention that finds its numbers of heads from the weights' shapes."""
    queries, keys, values = ((x @ w.T).reshape(len(x), -1, HEAD).swapaxes(0, 1) for w in (q, k, v))
    keys, values = (np.repeat(each, len(queries) // len(each), 0) for each in (keys, values))
    scores = np.exp(queries @ keys.swapaxes(1, 2))
    return (scores / scores.sum(-1, keepdims=True) @ values).swapaxes(0, 1).reshape(len(x), -1) @ o.T


@pytest.mark.parametrize(
    ("heads", "kv_heads", "workers"), [(3, 3, 2), (9, 3, 2), (9, 3, 4), (9, 3, 8), (8, 2, 8), (6, 1, 4)]
)
def test_the_workers_attention_adds_up_to_the_whole(tmp_path, heads, kv_heads, workers):
    random = np.random.default_rng(0)
    q, k, v = (random.random((count * HEAD, HIDDEN)) / 9 for count in (heads, kv_heads, kv_heads))
    tensors = {"q": q, "k": k, "v": v, "o": random.random((HIDDEN, heads * HEAD))}
    rule = {name: Split(0, heads=heads, kv_heads=kv_heads, layout=name) for name in ("q", "k", "v", "qkv")}
    rule["o"] = Split(1, heads=heads, kv_heads=kv_heads, layout="q")
    shares = loaded(tmp_path, tensors | {"qkv": np.concatenate([q, k, v])}, rule, workers)
    x = random.random((5, HIDDEN))
    total = sum(attention(x, *map(share.get, "qkvo")) for share in shares)
    assert np.allclose(total, attention(x, **tensors))
    for share in shares:
        assert np.array_equal(share["qkv"], np.concatenate([share[name] for name in "qkv"]))


def test_fused_parts_are_split_alone(tmp_path):
    shares = loaded(tmp_path, {"w": np.arange(20).reshape(2, 10)}, {"w": Split(-1, parts=2)}, 2)
    assert [share["w"][0].tolist() for share in shares] == [[0, 1, 2, 5, 6, 7], [3, 4, 8, 9]]


def test_a_stage_gets_only_its_layers(tmp_path):
    tensors = {name: np.arange(4) for name in ("0.w", "1.w", "1.norm", "unused")}
    rule = {
        "0.*": Split(0, ranks=[1, 0]),
        "1.w": Split(0, ranks=range(2, 4)),
        "1.*": Split(ranks=[3]),
        "u*": SKIP,
    }
    assert [{k: v.tolist() for k, v in share.items()} for share in loaded(tmp_path, tensors, rule, 5)] == [
        {"0.w": [2, 3]},
        {"0.w": [0, 1]},
        {"1.w": [0, 1]},
        {"1.norm": [0, 1, 2, 3], "1.w": [2, 3]},
        {},
    ]


def test_floats_are_converted_and_integers_are_not(tmp_path):
    weight = np.random.default_rng(0).random((300, 700), "float32")
    tensors = {"w": weight, "norm": weight[0].astype(ml_dtypes.bfloat16), "steps": np.arange(3)}
    share = loaded(tmp_path, tensors, {"w": 1, "norm": Split(dtype=np.float32)}, 2, "bfloat16")[1]
    assert [each.dtype.name for each in share.values()] == ["float32", "int64", "bfloat16"]
    assert share["w"].tobytes() == weight[:, 350:].astype(ml_dtypes.bfloat16).tobytes()
    assert np.array_equal(share["norm"], tensors["norm"])


@pytest.mark.parametrize("stored", [np.float32, ml_dtypes.bfloat16])
def test_a_conversion_that_overflows_is_refused_and_an_infinity_is_kept(tmp_path, stored):
    assert loaded(tmp_path, {"w": np.array([-np.inf], stored)}, None, 1, "float16")[0]["w"] == -np.inf
    with pytest.raises(ValueError, match="too large for float16"):
        loaded(tmp_path, {"w": np.array([1, 1e6], stored)}, None, 1, "float16")


@given(st.data())
def test_any_range_of_a_slice_is_that_range_of_the_array(tmp_path_factory, data):
    folder, cube = (
        tmp_path_factory.mktemp("cube"),
        np.arange(6 * 12 * 3000, dtype="float32").reshape(6, 12, 3000) % 2000,
    )
    cube = cube[
        ..., : data.draw(st.sampled_from([6, 3000]))
    ].copy()  # Short gaps are read, and long ones skipped.
    save_file({"w": cube}, folder / "model.safetensors")
    axis, dtype = data.draw(st.integers(0, 2)), data.draw(st.sampled_from(["float16", "float32", "float64"]))
    reader = SliceReader(shares_of(folder, {"w": Split(axis, parts=3)}, [0, 1], dtype)[1][0]().slices["w"])
    halves = [np.array_split(part, 2, axis)[1] for part in np.split(cube, 3, axis)]
    start = data.draw(st.integers(0, reader.nbytes - 1))
    stop = data.draw(st.integers(start + 1, reader.nbytes))
    assert reader.read(start, stop) == np.concatenate(halves, axis).astype(dtype).tobytes()[start:stop]


@pytest.mark.parametrize(
    ("split", "text"),
    [
        (dict(axis=0, heads=5), r"'w' of shape \(12,\): an axis of 12 does not hold 5 heads"),
        (dict(axis=0, parts=5), "does not hold 5 parts"),
        (dict(axis=0, heads=2), "2 heads are too few for 3 workers"),
        (dict(axis=0, heads=6, kv_heads=4, layout="q"), "do not divide"),
        (dict(axis=0, heads=6, kv_heads=2), "give the layout"),
        (dict(axis=0, heads=6, layout="o"), "letters q, k and v"),
        (dict(axis=0, kv_heads=2), "need heads"),
        (dict(axis=0, heads=0), "at least 1"),
        (dict(axis=0, heads=1.5), "must be an integer"),
        (dict(heads=3), "need an axis"),
        (dict(ranks=[1, 3]), r"ranks \[3\] are not among"),
        (dict(ranks=[1, 1]), "twice"),
        (dict(dtype="int8"), "not to 'int8'"),
        (dict(dtype="float32"), "only floating-point"),
    ],
)
def test_a_split_that_cannot_be_right_is_refused(tmp_path, split, text):
    with pytest.raises((ValueError, TypeError), match=text):
        loaded(tmp_path, {"w": np.arange(12)}, {"w": Split(**split)}, 3)


def test_a_readers_room_is_used_again_only_once_no_view_of_it_is_left(tmp_path):
    values = np.arange(1 << 20, dtype="int32")
    save_file({"w": values}, tmp_path / "model.safetensors")
    reader = SliceReader(shares_of(tmp_path, None, [0])[0][0]().slices["w"])
    kept, dropped = reader.read(0, 1 << 20)[8:16], reader.read(0, 1 << 20)
    address = np.asarray(dropped).ctypes.data
    del dropped
    later = [reader.read(at << 20, at + 1 << 20) for at in (1, 2)]
    assert np.asarray(later[0]).ctypes.data == address
    assert [kept, *later] == [
        values[a:b].tobytes() for a, b in ((2, 4), (1 << 18, 2 << 18), (2 << 18, 3 << 18))
    ]
