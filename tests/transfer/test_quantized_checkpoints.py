"""Each rank's part of a quantized layer dequantizes to its slice of the whole, or the load is refused."""

import json
import random
import re

import numpy as np
import pytest

import oarlock
from oarlock import SKIP, Split
from oarlock._controller.transfer.checkpoint_rules import ranges_of
from tests.support.quantized import FORMATS, FP8, awq, fp8, gptq, mlx, mxfp4, noise, nvfp4, write

MODEL = {"hidden_size": 256, "num_attention_heads": 4, "num_key_value_heads": 2}
OUTPUTS, INPUTS = 0, 1
each_format = pytest.mark.parametrize("make", FORMATS.values(), ids=FORMATS)


@pytest.fixture(scope="module")
def session():
    with oarlock.Session(4) as session:
        yield session


@pytest.fixture
def load(session, tmp_path):
    def load(layer, rule, prefix="mlp.up.", arrays=None, **options):
        named = {prefix + name: array for name, array in (arrays or layer.arrays()).items()}
        write(tmp_path, named, MODEL | {"quantization_config": layer and layer.settings})
        rule = {prefix + name: choice for name, choice in rule.items()}
        shares = session.load_checkpoint(tmp_path, rule, **options).gather()
        return [{name.removeprefix(prefix): each for name, each in share.items()} for share in shares]

    return load


def rule_for(layer, side, **options):
    axes = {name: each[1 + side] for name, each in layer.tensors.items()}
    return {name: None if axis is None else Split(axis, **options) for name, axis in axes.items()}


def assert_slices(layer, rule, side, shares):
    whole, (name, weight) = layer.dequantize(layer.arrays()), next(iter(layer.arrays().items()))
    split = rule[name]
    ranks, stored, length = split.ranks or range(4), weight.shape[split.axis], whole.shape[side]
    for rank, ranges in zip(ranks, ranges_of(split, stored, len(ranks)), strict=True):
        values = np.concatenate([np.arange(a * length // stored, b * length // stored) for a, b in ranges])
        assert np.array_equal(layer.dequantize(shares[rank]), whole.take(values, side)), (rank, rule)


@each_format
def test_a_right_split_dequantizes_to_slices_of_the_whole(load, make):
    for prefix, shape, side, options in [
        ("q_proj.", (256, 256), OUTPUTS, {}),
        ("k_proj.", (128, 256), OUTPUTS, {"heads": 4, "kv_heads": 2, "layout": "k"}),
        ("qkv_proj.", (512, 256), OUTPUTS, {"heads": 4, "kv_heads": 2, "layout": "qkv"}),
        ("o_proj.", (256, 256), INPUTS, {}),
        ("o_proj.", (256, 256), INPUTS, {"heads": 4, "ranks": [3, 0, 1]}),
        ("gate_up_proj.", (640, 64), OUTPUTS, {"parts": 2, "heads": 5}),
        ("", (64, 224), INPUTS, {"heads": 7}),
    ]:
        rule = rule_for(layer := make(*shape), side, **options)
        assert_slices(layer, rule, side, load(layer, rule, prefix))


@each_format
def test_a_random_rule_is_right_or_refused_with_a_remedy_that_works(load, make):
    draw, loaded = random.Random(0), 0
    options = [{}, {"parts": 2}, {"heads": 6}, {"heads": 12}, {"heads": 4, "kv_heads": 1, "layout": "qkv"}]
    options += [{"ranks": ranks, "parts": parts} for ranks in ([0, 1], [1, 0], [1, 2, 3]) for parts in (1, 2)]
    for _ in range(30):
        layer, side = make(draw.choice([96, 192, 384]), draw.choice([192, 384])), draw.randrange(2)
        rule = rule_for(layer, side, **draw.choice(options))
        odd = draw.choice(list(rule)[1:])
        rule[odd] = rule_for(layer, draw.randrange(2), **draw.choice(options))[odd]
        for _ in range(2 * len(rule)):
            try:
                shares = load(layer, rule)
            except ValueError as error:
                if not (remedy := re.search(r"up\.(\w+)'.*(?:must be|Use) (None|Split\(.*\))", str(error))):
                    assert re.search("same ranks|fewer ranks|too few|does not hold", str(error))
                    break
                rule[remedy[1]] = eval(remedy[2])
            else:
                assert_slices(layer, rule, side, shares)
                loaded += 1
                break
        else:
            pytest.fail(f"the remedies lead nowhere: {rule}")
    assert loaded >= 8


@each_format
@pytest.mark.parametrize("options", [{}, {"heads": 4}], ids=["a bare axis", "the queries' heads"])
def test_half_a_head_is_refused(load, make, options):
    with pytest.raises(ValueError, match=r"2 heads along.*kv_heads="):
        load(layer := make(128, 256), rule_for(layer, OUTPUTS, **options), "k_proj.")
    with pytest.raises(ValueError, match="4 heads along"):
        load(layer := make(256, 256), rule_for(layer, INPUTS, parts=2, **options), "o_proj.")


@pytest.mark.parametrize("choice", [None, 0, 1, SKIP, Split(0, parts=2, ranks=[3, 2, 1, 0])], ids=str)
def test_scales_out_of_step_with_a_fused_weight_are_refused(load, choice):
    with pytest.raises(ValueError, match=r"weight_scale_inv.*must be Split\(0, parts=2\)"):
        load(fp8(512, 128), {"weight": Split(0, parts=2), "weight_scale_inv": choice})


def test_a_short_last_block_is_not_taken_for_smaller_blocks(load):
    layer, rule = fp8(192, 128, (128, 128)), {"*": Split(0, ranks=[0, 1])}
    with pytest.raises(ValueError, match="blocks of 128"):
        load(layer, rule)
    with pytest.raises(ValueError, match="weight_block_size"):
        load(layer._replace(settings=None), rule)


def test_heads_that_share_a_block_each_get_its_scale(load):
    rule = rule_for(layer := fp8(256, 256, (128, 128)), OUTPUTS, heads=4)
    assert_slices(layer, rule, OUTPUTS, load(layer, rule, "q_proj."))


@pytest.mark.parametrize("name", ["GPTQ without g_idx", "AWQ", "compressed-tensors", "MLX"])
def test_half_a_group_is_refused(load, name):
    with pytest.raises(ValueError, match=r"blocks of 32.*fewer ranks"):
        load(layer := FORMATS[name](64, 64), rule_for(layer, INPUTS, heads=4))


def test_act_order_is_read_from_the_index_whatever_the_configuration_says(load):
    layer = gptq(64, 256, act_order=True)
    layer.settings["desc_act"] = False
    with pytest.raises(ValueError, match=r"act-order.*must be None"):
        load(layer, {"*": 0})
    for side in (OUTPUTS, INPUTS):
        with pytest.raises(ValueError, match=r"g_idx.*act-order"):
            load(layer, rule_for(layer, side) | {"g_idx": SKIP})


@pytest.mark.parametrize("change", [{"g_idx": SKIP}, {"scales": None, "qzeros": None}])
def test_groups_in_order_need_either_their_index_or_a_cut(load, change):
    rule = rule_for(layer := gptq(64, 256), INPUTS) | change
    assert_slices(layer, rule, INPUTS, load(layer, rule))
    with pytest.raises(ValueError, match=r"must be Split\(0\)"):
        load(layer, {"qweight": 0, "g_idx": SKIP})


def test_a_bias_follows_the_outputs_and_may_enter_a_sum_once(load):
    layer = awq(128, 128)
    layer.tensors["bias"] = noise("float16", 128), 0, None
    with pytest.raises(ValueError, match=r"bias.*must be Split\(0, parts=2\)"):
        load(layer, rule_for(layer, OUTPUTS, parts=2) | {"bias": 0})
    shares = load(layer, rule_for(layer, INPUTS) | {"bias": Split(ranks=[0])})
    assert ["bias" in share for share in shares] == [True, False, False, False]


@each_format
@pytest.mark.parametrize("side", [OUTPUTS, INPUTS])
def test_stacked_experts_are_dealt_out_or_each_cut(load, make, side):
    layer = make(256, 128)
    stacked = {name: np.stack([array] * 5) for name, array in layer.arrays().items()}
    shares = load(layer, {"*": 0}, "experts.up_", stacked)
    assert [{len(each) for each in share.values()} for share in shares] == [{2}, {1}, {1}, {1}]
    rule = rule_for(layer, side)
    shares = load(
        layer, {name: each and each.axis + 1 for name, each in rule.items()}, "experts.up_", stacked
    )
    assert_slices(layer, rule, side, [{name: each[4] for name, each in share.items()} for share in shares])
    with pytest.raises(ValueError, match=r"must be Split\(0\)"):
        load(layer, {next(iter(rule)): 0}, "experts.up_", stacked)


@pytest.mark.parametrize("layer", [nvfp4(512, 128), fp8(512, 128, (32, 32))], ids=["NVFP4", "FP8"])
def test_experts_may_be_stacked_as_inputs_by_outputs(load, layer):
    weight, scale = (np.stack([each.T] * 2) for each in list(layer.arrays().values())[:2])
    arrays = {"down_proj": weight, "down_proj_weight_scale": scale}
    for axis in (1, 2):
        last = load(layer, {"*": axis}, "experts.", arrays)[3]
        assert all(np.array_equal(last[name], np.split(arrays[name], 4, axis)[3]) for name in arrays)
        with pytest.raises(ValueError, match=rf"must be Split\({axis}\)"):
            load(layer, {"down_proj": axis}, "experts.", arrays)


def test_a_word_for_each_query_head_is_no_leave_to_cut_anywhere(session, tmp_path):
    layer = awq(128, 1024)
    config = {"hidden_size": 1024, "num_attention_heads": 16, "num_key_value_heads": 2}
    write(tmp_path, {f"k_proj.{name}": each for name, each in layer.arrays().items()}, config)
    with pytest.raises(ValueError, match="2 heads along"):
        session.load_checkpoint(tmp_path, {"*": Split(1, heads=16)})


@pytest.mark.parametrize(("layer", "axis"), [(fp8(64, 64), 0), (nvfp4(64, 32), 1)], ids=["FP8", "NVFP4"])
def test_blocks_are_not_cut_because_their_scales_are_elsewhere(load, layer, axis):
    with pytest.raises(ValueError, match="lacks its scales"):
        load(layer, {"weight": axis}, arrays={"weight": layer.arrays()["weight"]})


def test_the_bytes_of_one_block_are_not_cut(load):
    with pytest.raises(ValueError, match="cut another axis"):
        load(mxfp4(64, 128), {"*": -1})


def test_a_layer_may_have_its_own_number_of_bits(load):
    layer = mlx(256, 256, bits=6)
    layer = layer._replace(settings={"bits": 4, "group_size": 64, "attn.o_proj": layer.settings})
    assert_slices(layer, rule := rule_for(layer, INPUTS), INPUTS, load(layer, rule, "attn.o_proj."))


@pytest.mark.parametrize("method", ["auto-round", "intel/auto-round"])
@pytest.mark.parametrize("make", [gptq, awq])
def test_auto_round_is_cut_as_the_format_that_it_saved(load, make, method):
    (layer := make(256, 128)).settings["quant_method"] = method
    assert_slices(layer, rule := rule_for(layer, INPUTS), INPUTS, load(layer, rule))


UNKNOWN = {
    "another method": ({"quant_method": "eetq"}, {"weight": noise("int8", 64, 64)}),
    "another order": ({"quant_method": "gptq", "checkpoint_format": "marlin"}, gptq(128, 128).arrays()),
    "another tensor": (None, fp8(512, 128, (128, 128)).arrays() | {"permutation": np.arange(512)}),
    "other names": (None, {"W_q": noise("uint8", 32, 64), "scale": noise("float16", 64, 1)}),
    "padded scales": (None, {"weight": noise("uint8", 64, 32), "weight_scale": noise(FP8, 256, 4)}),
    "bitsandbytes": (None, {"weight": noise("float16", 1024, 1), "weight.absmax": noise("float32", 64)}),
}


@pytest.mark.parametrize(("settings", "arrays"), UNKNOWN.values(), ids=UNKNOWN)
def test_any_other_format_loads_only_whole(load, settings, arrays):
    layer = fp8(1, 1)._replace(settings=settings)
    with pytest.raises(ValueError, match=r"cannot be cut.*whole"):
        load(layer, {"*": 0}, arrays=arrays)
    share = load(layer, {"*": Split(ranks=[2])}, arrays=arrays)[2]
    assert all(share[name].tobytes() == array.tobytes() for name, array in arrays.items())


@each_format
@pytest.mark.parametrize("dtype", ["float16", "bfloat16", "float32"])
def test_the_calls_dtype_changes_no_dequantized_value(load, make, dtype):
    rule = rule_for(layer := make(256, 64), OUTPUTS)
    assert_slices(layer, rule, OUTPUTS, load(layer, rule, dtype=dtype))


def test_a_scale_is_rounded_only_by_its_own_split(load):
    layer = fp8(64, 64)
    layer.tensors["bias"] = noise("float32", 64), 0, None
    dtypes = {name: each.dtype.name for name, each in load(layer, {}, dtype="bfloat16")[0].items()}
    assert dtypes == {"weight": "bfloat16", "bias": "bfloat16", "weight_scale_inv": "float32"}
    assert load(layer, {"*_inv": Split(dtype="bfloat16")})[0]["weight_scale_inv"].dtype == "bfloat16"
    with pytest.raises(ValueError, match="zero in float16"):
        load(layer, {"*_inv": Split(dtype="float16")})


def test_packed_values_that_are_stored_as_floats_are_never_converted(load):
    arrays = UNKNOWN["bitsandbytes"][1]
    assert load(None, {}, arrays=arrays, dtype="float32")[0]["weight"].tobytes() == arrays["weight"].tobytes()
    with pytest.raises(ValueError, match="packed 4-bit"):
        load(None, {"weight": Split(dtype="float32")}, arrays=arrays)


@pytest.mark.parametrize("encoding", ["utf-8", "utf-8-sig", "utf-16"])
def test_a_quantizers_own_file_is_read_and_must_be_whole(load, tmp_path, encoding):
    layer = gptq(64, 256, has_index=False)._replace(settings=None)
    (file := tmp_path / "quantize_config.json").write_text(json.dumps({"group_size": 32}), encoding)
    assert_slices(layer, rule := rule_for(layer, INPUTS), INPUTS, load(layer, rule))
    file.write_text('{"group_size": 3')
    with pytest.raises(ValueError, match=r"quantize_config\.json is truncated"):
        load(layer, rule)
