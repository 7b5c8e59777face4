"""A rule gives each rank matching parts of a transformer's projections, or is refused."""

import json

import numpy as np
import pytest
from safetensors.numpy import save_file

import oarlock
from oarlock import Split
from tests.support.quantized import awq, fp8, write

MODEL = {"hidden_size": 24, "num_attention_heads": 6, "num_key_value_heads": 2}
GROUPED = {"heads": 6, "kv_heads": 2}


@pytest.fixture(scope="module")
def session():
    with oarlock.Session(4) as session:
        yield session


@pytest.fixture
def load(session, tmp_path):
    def load(config, tensors, workers=2):
        """`tensors` has a shape and a choice for each name. Gives the shapes that rank 0 gets."""
        save_file(
            {name: np.ones(shape) for name, (shape, _) in tensors.items()}, tmp_path / "model.safetensors"
        )
        if config:
            (tmp_path / "config.json").write_text(json.dumps(config))
        rule = {name: choice for name, (_, choice) in tensors.items()}
        share = session.on(range(workers)).load_checkpoint(tmp_path, rule).get()
        return [share[name].shape for name in tensors]

    return load


@pytest.mark.parametrize(
    ("name", "shape", "wrong", "right"),
    [
        ("attn.qkv_proj.weight", (40, 24), [0, Split(0, heads=2), Split(0, heads=2, parts=5)], "qkv"),
        ("attn.in_proj_bias", (40,), [0], "qkv"),
        ("attn.query_key_value.weight", (40, 24), [0], "qkv"),
        ("mlp.gate_up_proj.weight", (64, 24), [0, Split(0, heads=4)], Split(0, parts=2)),
        ("experts.gate_up_proj", (2, 64, 24), [1], Split(1, parts=2)),
        ("experts.gate_up_proj", (2, 24, 64), [2], 1),
        ("experts.gate_up_proj", (2, 24, 24), [1, 2], 0),
    ],
)
def test_fused_tensors_are_not_cut_as_one(load, name, shape, wrong, right):
    for choice in wrong:
        with pytest.raises(ValueError, match=r"fuses several tensors.*Use Split"):
            load(MODEL, {name: (shape, choice)})
    right = Split(0, **GROUPED, layout=right) if isinstance(right, str) else right
    for choice in right, Split(wrong[0], heads=shape[wrong[0]]):
        assert 2 * np.prod(load(MODEL, {name: (shape, choice)})) == np.prod(shape)


@pytest.mark.parametrize(
    "name",
    ["in_proj_qkv.weight", "to_kv.bias", "mlp.input_linear.weight", "mixer.in_proj.weight", "gate_up.weight"],
)
def test_a_tensor_whose_name_suggests_a_fusion_needs_a_rule_that_says_how(load, name):
    shape = (48,) if "bias" in name else (48, 24)
    for choice in 0, Split(0, heads=6):
        with pytest.raises(ValueError, match=r"may fuse several tensors.*parts=.*heads=48"):
            load(MODEL, {name: (shape, choice)})
    for choice in Split(0, parts=2), Split(0, heads=2, layout="qkv"), Split(0, heads=48):
        assert load(MODEL, {name: (shape, choice)})[0][0] == 24


@pytest.mark.parametrize("kernel", [(1,), (1, 1), (3, 3)])
@pytest.mark.parametrize("name", ["to_qkv.weight", "attn.qkv.weight", "mlp.gate_up_proj.weight"])
def test_a_bare_axis_through_a_fused_convolution_is_refused(load, name, kernel):
    shape = (48, 16, *kernel)
    with pytest.raises(ValueError, match=r"fuses? several tensors|heads are unknown"):
        load({}, {name: (shape, 0)})
    parted = Split(0, parts=2) if "gate" in name else Split(0, heads=2, layout="qkv")
    for choice in parted, Split(0, heads=48):
        assert load({}, {name: (shape, choice)}) == [(24, 16, *kernel)]


@pytest.mark.parametrize("kernel", [(1,), (1, 1)])
@pytest.mark.parametrize(("name", "axis"), [("attn.q.weight", 0), ("attn.out_proj.weight", 1)])
def test_a_convolutions_heads_are_not_cut(load, name, axis, kernel):
    shape = (24, 24, *kernel)
    with pytest.raises(ValueError, match="6 heads"):
        load(MODEL, {name: (shape, axis)}, workers=4)
    assert load(MODEL, {name: (shape, axis)}, workers=2)[0][axis] == 12
    assert load(MODEL, {name: (shape, Split(axis, heads=6))}, workers=4)[0][axis] == 8


@pytest.mark.parametrize(
    "name", ["experts.gate_up_proj", "switch_mlp.gate_up_proj.weight", "mlp.w1.weight", "conv1.weight"]
)
def test_experts_and_other_convolutions_may_be_cut_along_their_first_axis(load, name):
    assert load(MODEL, {name: ((4, 64, 24), 0)}) == [(2, 64, 24)]


def test_stacked_experts_and_names_that_suggest_no_fusion_are_cut_as_the_rule_says(load):
    names = "moe.input_linear.weight", "protein_projector.weight", "kv_a_layernorm.weight", "in_proj_z.weight"
    tensors = {name: ((4, 48, 24) if "moe" in name else (4, 24), 0) for name in names}
    assert [shape[0] for shape in load(MODEL, tensors)] == [2] * 4


def test_a_save_is_refused_if_it_would_cut_such_a_tensor_as_one(session):
    weights = session.put({"to_qkv.weight": np.ones((12, 4)), "kv": np.ones((12, 4))})
    with pytest.raises(ValueError, match="may fuse several tensors"):
        session.save(weights, axis=0).result()
    session.save(weights, axis={"kv": 0, "*": Split(0, parts=3)}).result().release()


def test_a_projection_with_twice_the_outputs_that_the_next_takes_is_fused(load):
    down = {"mlp.dense_4h_to_h.weight": ((24, 32), 1)}
    with pytest.raises(ValueError, match=r"Split\(0, parts=2\)"):
        load(MODEL, down | {"mlp.dense_h_to_4h.weight": ((64, 24), 0)})
    assert load(MODEL, down | {"mlp.dense_h_to_4h.weight": ((64, 24), Split(0, parts=2))})[1] == (32, 24)


@pytest.mark.parametrize(
    ("kind", "name", "shape", "axis"),
    [("falcon", "query_key_value.weight", (40, 24), 0), ("gpt_oss", "experts.gate_up_proj", (1, 24, 12), 2)],
)
def test_interleaved_tensors_are_cut_as_one_between_their_groups(load, kind, name, shape, axis):
    config = MODEL | {"model_type": kind}
    assert load(config, {name: (shape, axis)})[0][axis] == shape[axis] // 2
    for choice, workers in (Split(axis, heads=5, parts=2), 2), (Split(axis, heads=10), 4):
        choice = choice if kind == "falcon" else Split(axis, parts=choice.parts)
        with pytest.raises(ValueError, match="interleaves"):
            load(config, {name: (shape, choice)}, workers)


def test_minimax_interleaves_as_many_keys_as_queries(load):
    config = MODEL | {"model_type": "minimax"}
    assert load(config, {"qkv_proj.weight": ((72, 24), Split(0, heads=6))}) == [(36, 24)]
    with pytest.raises(ValueError, match="interleaves the tensors"):
        load(config, {"qkv_proj.weight": ((72, 24), Split(0, heads=6, layout="qkv"))})


def test_one_key_value_head_lies_after_the_queries_and_codegen_has_four_groups(load):
    config = {"model_type": "falcon", "hidden_size": 24, "num_attention_heads": 6, "multi_query": True}
    split = Split(0, heads=6, kv_heads=1, layout="qkv")
    assert load(config, {"query_key_value.weight": ((32, 24), split)}) == [(20, 24)]
    config, tensors = (
        {"model_type": "codegen", "n_embd": 24, "n_head": 12},
        {"qkv_proj.weight": ((72, 24), 0)},
    )
    assert load(config, tensors, 4) == [(18, 24)]
    with pytest.raises(ValueError, match=r"Split\(0, heads=4\)"):
        load(config, tensors, 3)


@pytest.mark.parametrize("outputs", [1, 0], ids=["GPT-2", "the same names, untransposed"])
def test_the_heads_of_c_attn_and_c_proj_are_not_cut(load, outputs):
    def attention(first, last):
        shape = (24, 72) if outputs else (72, 24)
        tensors = {"attn.c_attn.weight": (shape, first), "attn.c_proj.weight": ((24, 24), last)}
        return load({"n_head": 3, "n_embd": 24}, tensors)

    for choices in (Split(outputs, parts=3), None), (None, 1 - outputs):
        with pytest.raises(ValueError, match="the rule cuts one"):
            attention(*choices)
    assert attention(None, outputs)[1][outputs] == 12
    first, last = attention(Split(outputs, parts=3, heads=3), Split(1 - outputs, heads=3))
    assert (first[outputs], last[1 - outputs]) == (48, 16)


@pytest.mark.parametrize("name", ["attn.k_proj", "attention.q_lin", "SelfAttention.v"])
def test_with_no_configuration_the_rule_must_give_the_heads(load, name):
    with pytest.raises(ValueError, match=r"heads are unknown.*No config\.json"):
        load(None, {f"{name}.weight": ((24, 24), 0)})
    assert load(None, {f"{name}.weight": ((24, 24), Split(0, heads=3))}) == [(16, 24)]


QUERIES = {"attn.q_proj.weight": ((24, 24), Split(0, **GROUPED, layout="q"))}
UP = {"mlp.up_proj.weight": ((30, 24), Split(0, heads=5))}


@pytest.mark.parametrize(
    ("first", "name", "shape", "wrong", "right"),
    [
        (UP, "mlp.down_proj.weight", (24, 30), 1, Split(1, heads=5)),
        (UP, "mlp.up_proj.bias", (30,), 0, Split(0, heads=5)),
        (UP, "mlp.gate_proj.weight", (30, 24), Split(0, heads=5, ranks=[3, 2, 1, 0]), Split(0, heads=30)),
        (UP, "mlp.down_proj.weight", (24, 30), 1, 0),
        (QUERIES, "attn.o_proj.weight", (24, 24), Split(1, heads=6), Split(1, **GROUPED, layout="q")),
        (
            {"attn.k_proj.weight": ((8, 24), Split(0, **GROUPED, layout="k"))},
            *("attn.q_proj.weight", (24, 24), Split(0, heads=6), Split(0, **GROUPED, layout="q")),
        ),
    ],
)
def test_the_projections_of_a_block_are_cut_alike(load, first, name, shape, wrong, right):
    with pytest.raises(ValueError, match="belongs to their part of"):
        load(MODEL, first | {name: (shape, wrong)}, 4)
    assert load(MODEL, first | {name: (shape, right)}, 4)[1] != shape


@pytest.mark.parametrize(("down", "axis"), [(fp8(64, 192), 1), (awq(64, 192), 0)], ids=["FP8", "AWQ"])
def test_a_quantized_projection_is_compared_by_its_logical_axes(session, tmp_path, down, axis):
    arrays = {f"down_proj.{name}": each for name, each in down.arrays().items()}
    write(tmp_path, arrays | {"up_proj.weight": np.ones((192, 64))}, {"quantization_config": down.settings})
    rule = {"down_proj.*": Split(axis, heads=6)}
    with pytest.raises(ValueError, match=r"down_proj.*their part of 'up_proj"):
        session.load_checkpoint(tmp_path, rule | {"up_proj.*": 0})
    share = session.load_checkpoint(tmp_path, rule | {"up_proj.*": Split(0, heads=6)}).get()
    assert len(share["up_proj.weight"]) == 64
