"""Scales keep their values in formats that cannot be cut, and away from their weights."""

import pytest

import oarlock
from tests.support.quantized import noise, write

ONE, COLUMN, BYTES = noise("float32", 1, 1), noise("float32", 64, 1), noise("uint8", 32, 16)
LAYERS = {
    "quanto": (None, {"weight._data._data": BYTES, "weight._scale": COLUMN, "weight._shift": COLUMN}),
    "torchao": ("torchao", {"_weight_qdata": BYTES, "_weight_scale": ONE}),
    "torchao with no configuration": (None, {"_weight_qdata": BYTES, "_weight_scale": ONE}),
    "any names": ("new", {"indices": noise("int16", 512), "centroids": COLUMN}),
}


@pytest.fixture(scope="module")
def session():
    with oarlock.Session(2) as session:
        yield session


def assert_only_others_are_converted(session, folder, method, layer):
    arrays = {f"up.{name}": each for name, each in layer.items()}
    others = dict.fromkeys(["up.bias", "norm.weight", "norm.scale", "block.scale_shift_table"], COLUMN[:, 0])
    write(folder, arrays | others, {"quantization_config": method and {"quant_method": method}})
    share = session.load_checkpoint(folder, dtype="bfloat16").get()
    assert [name for name, each in arrays.items() if share[name].tobytes() != each.tobytes()] == []
    assert {share[name].dtype.name for name in others} == {"bfloat16"}


@pytest.mark.parametrize(("method", "layer"), LAYERS.values(), ids=LAYERS)
def test_a_layer_of_an_unlisted_format_is_neither_rounded_nor_cut(session, tmp_path, method, layer):
    assert_only_others_are_converted(session, tmp_path, method, layer)
    with pytest.raises(ValueError, match="cannot be cut"):
        session.load_checkpoint(tmp_path, {"up.*": 0})


@pytest.mark.parametrize(
    ("method", "name"),
    [
        ("fp8", "weight_scale_inv"),
        (None, "weight_scale"),
        (None, "SCB"),
        ("gptq", "scales"),
        ("fp8", "k_scale"),
    ],
)
def test_a_scale_whose_weight_is_in_another_file_is_neither_rounded_nor_cut(session, tmp_path, method, name):
    assert_only_others_are_converted(session, tmp_path, method, {name: COLUMN})
    with pytest.raises(ValueError, match="weight that is elsewhere"):
        session.load_checkpoint(tmp_path, {f"up.{name}": 0})


def test_the_scales_of_a_model_that_is_not_quantized_are_converted(session, tmp_path):
    write(tmp_path, {"norm.scale": COLUMN, "attn.scale": ONE, "attn.mask": BYTES}, {})
    share = session.load_checkpoint(tmp_path, {"attn.mask": 0}, dtype="float16").get()
    assert share["norm.scale"].dtype == share["attn.scale"].dtype == "float16"
