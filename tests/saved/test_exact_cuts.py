"""On another number of workers, a value is what `load_checkpoint` gives for the whole, or it is refused."""

import collections
import random
import types

import numpy as np
import pytest

from oarlock import Split, rank
from tests.support.quantized import FORMATS, fp8, gptq, noise, write
from tests.support.sessions import open_session, seeds, works

Pair = collections.namedtuple("Pair", "first second")
KEYS = Split(0, heads=8, kv_heads=2, layout="k")


class Attributes(dict):
    def __init__(self, *items, **more):
        super().__init__(*items, **more)
        self.__dict__ = self


class Sorted(dict):
    def __reduce__(self):
        return Sorted, (sorted(self.items()),)


class Copying(dict):
    def __reduce__(self):
        return Copying, ({key: each.copy() for key, each in self.items()},)


@pytest.fixture(scope="module")
def session():
    with open_session(6, "hosts") as session:
        yield session


def moved(session, make, axis, before=4, after=1):
    saved = session.save(session.on(range(6 - before, 6)).call(make), axis=axis).result(60)
    return session.on(range(after)).restore(saved)


def marked(container, **attributes):
    vars(container).update(attributes)
    return container


@pytest.mark.parametrize("after", [1, 4, 5])
def test_one_array_under_several_keys_stays_one(session, after):
    def make():
        weights, norm = np.zeros((5, 2)), np.zeros(3)
        return {"w1": weights, "w2": weights, "w3": weights[:], "norms": [norm, norm]}

    def train(model):
        model["w1"] += 1
        return model["w1"] is model["w2"], model["w3"].all(), model["norms"][0] is model["norms"][1]

    assert session.on(0).call(train, moved(session, make, {"w?": 0}, after=after)).get() == (True,) * 3


def test_views_that_share_no_element_are_cut(session):
    columns = moved(session, lambda: np.hsplit(np.arange(4).reshape(2, 2), 2), 0, before=2).get()
    assert [each.ravel().tolist() for each in columns] == [[0, 2] * 2, [1, 3] * 2]


def test_a_container_is_unpickled_around_its_new_slices(session):
    def make():
        return Attributes(rows=np.full(2, rank())), Sorted(
            z=np.full((1, 2), rank()), a=np.ones((3, 2), order="F")
        )

    attributes, ordered = moved(session, make, {"1.a": 1, "*": 0}).get()
    assert attributes.rows is attributes["rows"] and attributes.rows.tolist() == [2, 2, 3, 3, 4, 4, 5, 5]
    assert (ordered["z"].shape, ordered["a"].shape, ordered["a"].flags.fnc) == ((4, 2), (3, 8), True)


def test_equal_objects_functions_and_sets_count_as_equal_on_two_hosts(session):
    def halve(number):
        return number // 2

    class Config:
        def width(self):
            return halve(8)

    def make():
        words = set(map(str, range(30)[:: 1 if rank() % 2 else -1]))
        return np.ones(1), Config(), lambda: halve(6), words, np.random.default_rng(0)

    rows, config, function, words, _ = moved(session, make, 0).get()
    assert (len(rows), config.width(), function(), len(words)) == (4, 4, 3, 30)


@pytest.mark.parametrize(
    "dtypes",
    [
        {"keys": "f4", "blocks": "i4"},
        {"images": "u1", "scales": "f4"},
        {"obs": "i1", "obs_scale": "f4"},
        {"edge_weight": "i4", "edge_index": "i4"},
        {"absmax": "f4"},
    ],
    ids=" ".join,
)
def test_arrays_that_only_resemble_a_quantized_layer_are_cut(session, dtypes):
    value = moved(session, lambda: {name: np.ones((3, 2), each) for name, each in dtypes.items()}, 0, after=3)
    assert {len(each) for each in value.get().values()} == {4}


def test_slices_of_any_lengths_are_dealt_anew_in_whole_heads(session):
    def make():
        return {"q_proj.weight": np.full((4 if rank() == 5 else 6, 2), rank())}

    shares = moved(session, make, Split(0, heads=4), before=3, after=2).gather()
    assert [each["q_proj.weight"][:, 0].tolist() for each in shares] == [[3] * 6 + [4] * 2, [4] * 4 + [5] * 4]


REFUSED = {
    "masked": (lambda: [np.ones(2), np.ma.zeros(2)], 0, "'1', which is a MaskedArray"),
    "in an object": (lambda: [np.ones(2), types.SimpleNamespace(k=np.ones(2))], 0, "a SimpleNamespace"),
    "in an attribute": (
        lambda: marked(collections.OrderedDict(w=np.ones(2)), m=np.ones(2)),
        0,
        "an attribute",
    ),
    "copied": (lambda: Copying(w=np.ones(2)), 0, "copies as it is pickled"),
    "attributes": (
        lambda: marked(collections.OrderedDict(w=np.ones(2)), at=rank()),
        0,
        "attributes .* differ",
    ),
    "empty lists": (lambda: {"w": np.ones(2), rank(): []}, 0, "containers.* differ"),
    "tied on some": (lambda: [w := np.ones(2), w if rank() % 2 else w + 0], 0, "tied arrays differ"),
    "tied and whole": (lambda: [np.ones(2)] * 2, {"0": 0}, "are one array"),
    "views": (lambda: [w := np.ones((4, 4)), w.T], 0, "'0', which overlaps"),
    "a view in an object": (lambda: [w := np.ones(4), types.SimpleNamespace(v=w[1:])], {"0": 0}, "overlaps"),
    "a shared head": (lambda: np.full(1, rank()), KEYS, "ranks 2 and 3, though with kv_heads=2"),
    "heads": (lambda: {"q_proj.weight": np.ones((8, 8))}, 0, "heads are unknown"),
    "fused": (lambda: {"gate_up_proj": {"weight": np.ones((8, 8))}}, 0, "parts=2"),
    "a scale for each rank": (
        lambda: {"weight": np.ones((4, 4), "int8"), "weight_scale": np.full(1, 1.0 + rank())},
        *(0, "quantized"),
    ),
    "an index": (lambda: gptq(64, 128).arrays(), 0, "g_idx"),
}


@pytest.mark.parametrize(("make", "axis", "text"), REFUSED.values(), ids=REFUSED)
def test_what_could_not_be_cut_exactly_is_refused_at_the_save(session, make, axis, text):
    with pytest.raises(ValueError, match=text):
        session.save(session.on(range(2, 6)).call(make), axis=axis).result(60)
    works(session)


def test_quantized_blocks_are_dealt_anew_only_as_a_checkpoints_would_be(session, tmp_path):
    write(tmp_path, fp8(768, 128, (128, 128)).arrays(), {})
    saved = session.save(session.on([0, 1]).load_checkpoint(tmp_path, {"*": 0}), axis=0).result(60)
    three = session.on(range(3))
    assert spelled(three.restore(saved).gather()) == spelled(
        three.load_checkpoint(tmp_path, {"*": 0}).gather()
    )
    with pytest.raises(ValueError, match="blocks of 128"):
        session.on(range(4)).restore(saved)
    write(tmp_path, fp8(256, 128, (128, 128)).arrays(), {})
    halves = session.on(range(4)).load_checkpoint(tmp_path, {"*": Split(0, heads=4)})
    with pytest.raises(ValueError, match="quantized"):
        session.save(halves, axis=Split(0, heads=4)).result(60)


def spelled(value):
    if isinstance(value, np.ndarray):
        return value.dtype, value.shape, value.tobytes()
    if isinstance(value, dict):
        return type(value), {key: spelled(each) for key, each in value.items()}
    return (type(value), *map(spelled, value)) if isinstance(value, list | tuple) else value


class RandomModel:
    """Whole tensors, a rule for them, and a structure that holds each under its name."""

    def __init__(self, draw):
        self._draw, self.tensors, self.rule, self.config = draw, {}, {}, {}
        self.structure = {"rows": self._array("rows"), "more": self._node("more.", 3)}

    def _array(self, name):
        draw = self._draw
        shape = [draw.choice([1, 2, 3]) for _ in range(draw.randint(1, 3))]
        shape[axis := draw.randrange(-len(shape), len(shape))] = draw.choice([0, 1, 5, 48])
        options = [{"parts": 2}, {"heads": 8}, {"heads": 8, "kv_heads": 2, "layout": "qkv"}]
        options += [{"heads": 12, "kv_heads": 3, "layout": "kv", "parts": 2}, {}]
        split = Split(axis, **draw.choice(options) if shape[axis] == 48 else {})
        self.tensors[name] = noise(draw.choice(["float16", "bfloat16", "float64", "int64"]), *shape)
        self.rule[name] = split if draw.random() < 0.8 else None
        return name

    def _quantized(self, prefix):
        draw = self._draw
        make = draw.choice([draw.choice(list(FORMATS.values())), lambda *shape: fp8(*shape, (128, 128))])
        layer, side = make(draw.choice([256, 768]), 256), draw.choice([1, 1, 2])
        self.config, options = {"quantization_config": layer.settings}, draw.choice([{}, {}, {"heads": 4}])
        for name, (array, *axes) in layer.tensors.items():
            self.tensors[prefix + name] = array
            self.rule[prefix + name] = None if axes[side - 1] is None else Split(axes[side - 1], **options)
        return {name: prefix + name for name in layer.tensors}

    def _node(self, prefix, depth):
        draw = self._draw
        if not depth or draw.random() < 0.2:
            if not self.config and draw.random() < 0.15:
                return self._quantized(prefix)
            return self._array(prefix[:-1]) if draw.random() < 0.8 else draw.choice([None, 7, b"x", {1}, []])
        kind = draw.choice([dict, collections.OrderedDict, Attributes, Sorted, list, tuple, Pair._make])
        if kind in (list, tuple, Pair._make):
            return kind([self._node(f"{prefix}{at}.", depth - 1) for at in range(2)])
        return kind([(key, self._node(f"{prefix}{key}.", depth - 1)) for key in draw.sample("abc", 2)])


def filled(node, tensors):
    if isinstance(node, dict):
        return type(node)([(key, filled(node[key], tensors)) for key in sorted(node, reverse=True)])
    if isinstance(node, list | tuple):
        return getattr(node, "_make", type(node))([filled(each, tensors) for each in node])
    return tensors[node] if isinstance(node, str) else node


@pytest.mark.parametrize("seed", seeds(4))
def test_a_random_structure_is_refused_at_the_save_or_restored_as_a_checkpoint_loads(session, tmp_path, seed):
    def loaded(ranks):
        try:
            tensors = session.on(ranks).load_checkpoint(tmp_path, model.rule)
        except ValueError:
            return None
        return session.on(ranks).call(filled, model.structure, tensors)

    draw, compared = random.Random(seed), 0
    for _ in range(25):
        model, savers = RandomModel(draw), draw.sample(range(6), draw.randint(1, 6))
        write(tmp_path, model.tensors, model.config)
        if not (value := loaded(savers)):
            continue
        try:
            saved = session.on(savers).save(value, copies=1, axis=model.rule).result(60)
        except ValueError:
            assert model.config, "only a quantized layer's blocks can be unknown"
            continue
        for ranks in (draw.sample(range(6), workers) for workers in draw.sample(range(1, 7), 3)):
            if expected := loaded(ranks):
                assert spelled(session.on(ranks).restore(saved).gather(60)) == spelled(expected.gather(60))
                compared += 1
            else:
                with pytest.raises(ValueError, match=r"load_checkpoint|too few"):
                    session.on(ranks).restore(saved)
        saved.release()
    assert compared >= 20
