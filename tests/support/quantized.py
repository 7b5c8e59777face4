"""Random layers in each quantized format, and how to dequantize them with nothing but their own tensors."""

import json
from collections.abc import Callable
from typing import NamedTuple

import ml_dtypes
import numpy as np

from oarlock._controller.transfer.safetensors_headers import _DTYPES

FP8 = ml_dtypes.float8_e4m3fn
FP4 = np.array([0, 0.5, 1, 1.5, 2, 3, 4, 6, -0.0, -0.5, -1, -1.5, -2, -3, -4, -6])


class Quantized(NamedTuple):
    settings: dict
    tensors: dict
    """By the end of its name: the array, its axis of outputs and its axis of inputs. The weight is first."""
    dequantize: Callable
    """From arrays by those names, to a matrix of outputs by inputs."""

    def arrays(self):
        return {name: each[0] for name, each in self.tensors.items()}


def write(folder, arrays, config):
    """The safetensors library saves no 8-bit floats from NumPy."""
    codes, header, data = {name: code for code, (name, _) in _DTYPES.items()}, {}, b""
    for name, array in arrays.items():
        offsets = [len(data), len(data) + array.nbytes]
        header[name] = {"dtype": codes[array.dtype.name], "shape": array.shape, "data_offsets": offsets}
        data += array.tobytes()
    text = json.dumps(header).encode()
    (folder / "model.safetensors").write_bytes(len(text).to_bytes(8, "little") + text + data)
    (folder / "config.json").write_text(json.dumps(config))


def noise(dtype, *shape):
    random = np.random.default_rng(shape)
    if np.dtype(dtype).kind in "iu":
        return random.integers(np.iinfo(dtype).min, np.iinfo(dtype).max, shape, dtype)
    return np.asarray(random.uniform(0.1, 8, shape)).astype(dtype)


def unpack(words, bits):
    """Along the last axis, from the lowest bits up."""
    stream = np.unpackbits(np.ascontiguousarray(words).view("uint8"), axis=-1, bitorder="little")
    digits = stream.reshape(*words.shape[:-1], -1, bits)
    return sum(digits[..., bit].astype("int16") << bit for bit in range(bits))


def spread(scales, like, rows, columns):
    """A scale for each value, from one for each block."""
    if scales.shape != (-(-like.shape[0] // rows), -(-like.shape[1] // columns)):
        raise ValueError("the scales do not fit the weight")
    return scales.astype(float).repeat(rows, 0).repeat(columns, 1)[: like.shape[0], : like.shape[1]]


def gptq(o, i, bits=4, act_order=False, has_index=True):
    def dequantize(t):
        values = unpack(t["qweight"].T, bits)
        groups = t.get("g_idx", np.arange(values.shape[1]) // 32)
        if len(t["scales"]) < i // 32 and not act_order:
            groups = np.unique(groups, return_inverse=True)[1]
        return (values - unpack(t["qzeros"], bits)[groups].T - 1) * t["scales"][groups].T.astype(float)

    index = np.arange(i, dtype="int32") // 32
    tensors = {
        "qweight": (noise("int32", i * bits // 32, o), 1, 0),
        "qzeros": (noise("int32", i // 32, o * bits // 32), 1, None if act_order else 0),
        "scales": (noise("float16", i // 32, o), 1, None if act_order else 0),
    }
    if has_index:
        tensors["g_idx"] = np.random.default_rng(0).permutation(index) if act_order else index, None, 0
    return Quantized({"quant_method": "gptq", "bits": bits, "group_size": 32}, tensors, dequantize)


def awq(o, i):
    def dequantize(t):
        values, zeros = (
            unpack(t[name], 4).reshape(-1, 8)[:, [0, 4, 1, 5, 2, 6, 3, 7]].reshape(len(t[name]), -1).T
            for name in ("qweight", "qzeros")
        )
        return (values - spread(zeros, values, 1, 32)) * spread(t["scales"].T, values, 1, 32)

    tensors = {
        "qweight": (noise("int32", i, o // 8), 1, 0),
        "qzeros": (noise("int32", i // 32, o // 8), 1, 0),
        "scales": (noise("float16", i // 32, o), 1, 0),
    }
    return Quantized(
        {"quant_method": "awq", "bits": 4, "group_size": 32, "version": "GEMM"}, tensors, dequantize
    )


def compressed(o, i):
    def dequantize(t):
        values, zeros = unpack(t["weight_packed"], 4), unpack(t["weight_zero_point"].T, 4).T
        return (values - spread(zeros, values, 1, 32)) * spread(t["weight_scale"], values, 1, 32)

    tensors = {
        "weight_packed": (noise("int32", o, i // 8), 0, 1),
        "weight_scale": (noise("float16", o, i // 32), 0, 1),
        "weight_zero_point": (noise("int32", o // 8, i // 32), 0, 1),
        "weight_shape": (np.array([o, i]), None, None),
    }
    groups = {
        "group_0": {"weights": {"num_bits": 4, "group_size": 32}},
        "group_1": {"weights": {"num_bits": 8}},
    }
    settings = {"quant_method": "compressed-tensors", "format": "pack-quantized", "config_groups": groups}
    return Quantized(settings, tensors, dequantize)


def mlx(o, i, bits=4):
    def dequantize(t):
        values = unpack(t["weight"], bits)
        return values * spread(t["scales"], values, 1, 32) + spread(t["biases"], values, 1, 32)

    scales = noise("float16", o, i // 32)
    tensors = {"weight": noise("uint32", o, i * bits // 32), "scales": scales, "biases": -scales}
    return Quantized({"bits": bits, "group_size": 32}, {k: (v, 0, 1) for k, v in tensors.items()}, dequantize)


def scaled(settings, weight, scale, block, values=lambda w: w.astype(float), scales=lambda s: s, **others):
    def dequantize(t):
        matrix = values(t[weight[0]])
        return matrix * spread(scales(t[scale[0]]), matrix, *block)

    return Quantized(settings, {weight[0]: weight[1:], scale[0]: scale[1:], **others}, dequantize)


def nvfp4(o, i, name="weight", **settings):
    return scaled(
        settings or {"quant_method": "modelopt", "quant_algo": "NVFP4"},
        (name, noise("uint8", o, i // 2), 0, 1),
        ("weight_scale", noise(FP8, o, i // 16), 0, 1),
        (1, 16),
        lambda w: FP4[unpack(w, 4)],
        weight_scale_2=(np.ones((), "float32"), None, None),
    )


def modelopt_int4(o, i):
    return scaled(
        {"quant_method": "modelopt", "quant_algo": "W4A16_AWQ"},
        ("weight", noise("uint8", o // 2, i), 0, 1),
        ("weight_scale", noise("float32", o, i // 32), 0, 1),
        (1, 32),
        lambda w: (unpack(w.T, 4).T ^ 8) - 8,
    )


def fp8(o, i, block=(64, 32)):
    return scaled(
        {"quant_method": "fp8", "weight_block_size": block},
        ("weight", noise(FP8, o, i), 0, 1),
        ("weight_scale_inv", noise("float32", -(-o // block[0]), -(-i // block[1])), 0, 1),
        block,
    )


def fp8_with_one_scale(o, i):
    tensors = {"weight": (noise(FP8, o, i), 0, 1), "weight_scale": (noise("float32"), None, None)}
    settings = {"quant_method": "modelopt", "quant_algo": "FP8"}
    return Quantized(settings, tensors, lambda t: t["weight"].astype(float) * t["weight_scale"])


def mxfp4(o, i):
    return scaled(
        {"quant_method": "mxfp4"},
        ("blocks", noise("uint8", o, i // 32, 16), 0, 1),
        ("scales", noise("uint8", o, i // 32), 0, 1),
        (1, 32),
        lambda w: FP4[unpack(w, 4)].reshape(len(w), -1),
        lambda s: 2 ** (s - 127.0),
    )


def bitsandbytes(o, i):
    tensors = {"weight": (noise("int8", o, i), 0, 1), "SCB": (noise("float32", o), 0, None)}
    return Quantized(
        {"quant_method": "bitsandbytes"}, tensors, lambda t: t["weight"] * t["SCB"][:, None] / 127
    )


FORMATS = {
    "GPTQ": gptq,
    "GPTQ without g_idx": lambda o, i: gptq(o, i, has_index=False),
    "GPTQ in act-order": lambda o, i: gptq(o, i, act_order=True),
    "GPTQ of 3 bits": lambda o, i: gptq(o, i, bits=3, act_order=True),
    "AWQ": awq,
    "compressed-tensors": compressed,
    "compressed-tensors NVFP4": lambda o, i: nvfp4(
        o, i, "weight_packed", quant_method="compressed-tensors", format="nvfp4-pack-quantized"
    ),
    "ModelOpt NVFP4": nvfp4,
    "ModelOpt INT4": modelopt_int4,
    "ModelOpt FP8": fp8_with_one_scale,
    "MLX": mlx,
    "MLX of 6 bits": lambda o, i: mlx(o, i, bits=6),
    "FP8 in blocks": fp8,
    "MXFP4": mxfp4,
    "bitsandbytes of 8 bits": bitsandbytes,
}
