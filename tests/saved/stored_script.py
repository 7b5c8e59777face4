"""The values in `format1/` and `format2/`. This text runs as a script, so that its classes are a script's."""

import collections
import dataclasses
import enum
import fractions
import functools
import json
import typing

import numpy as np

import oarlock

FACTOR = 3
Span = collections.namedtuple("Span", "start stop")
HEADS = oarlock.Split(1, heads=4, kv_heads=1, layout="qkv")


class Phase(enum.Enum):
    PREFILL = 1
    DECODE = 2


def scaled(number):
    return FACTOR * number


@dataclasses.dataclass
class Request:
    tokens: list
    phase: Phase

    def cost(self):
        return scaled(len(self.tokens))


def arrays(rank, workers):
    rows = np.arange(12, dtype=">i4").reshape(3, 4) + rank
    return {
        "rows": rows,
        "again": rows,
        "columns": rows.astype("f2").T,
        "strided": rows[:, ::2].copy()[::2],
        "empty": np.zeros((0, 2)),
        "records": np.array([(rank, 0.5)], [("id", "i2"), ("score", "f4")]),
        "masked": np.ma.masked_array([1, 2, rank], [False, True, False]),
        "others": ("text", b"bytes", 1.5, None, {rank}, fractions.Fraction(1, 3), np.float32(2), json.dumps),
    }


def many_arrays(rank, workers):
    return {f"layer.{index}": np.full(2, index + rank, "u1") for index in range(64)}


def oddities(rank, workers):
    marker = object()
    return [marker, marker, json.JSONDecodeError("bad", "{", rank), typing.NewType("Id", int), np]


def cut_arrays(rank, workers):
    fused = np.arange(24.0).reshape(2, 12)
    queries = np.array_split(fused[:, :8], workers, 1)[rank]
    layer = {"up": np.array_split(np.arange(14).reshape(7, 2), workers)[rank]}
    return {"layers": [layer | {"fused": np.hstack([queries, fused[:, 8:]])}], "norm": np.ones(3), "step": 7}


def tensors(rank, workers):
    import torch

    weight = torch.arange(12, dtype=torch.bfloat16).reshape(3, 4) + rank
    return {"weight": torch.nn.Parameter(weight), "turned": weight.float().T, "step": torch.tensor(rank)}


def cut_tensors(rank, workers):
    import torch

    rows = torch.arange(24.0).reshape(6, 4).tensor_split(workers)[rank]
    return collections.OrderedDict(weight=torch.nn.Parameter(rows), norm=torch.ones(3, dtype=torch.float16))


def trained(rank, workers):
    """Since format 2. 0.8.0 left the gradients behind."""
    import torch

    torch.manual_seed(rank)
    model = torch.nn.Sequential(torch.nn.Linear(2, 2), torch.nn.Linear(2, 2))
    model[1].weight = model[0].weight
    model[0].bias.role = "first"
    with torch.no_grad():
        for each in model.parameters():
            each.copy_(torch.arange(each.numel()).reshape(each.shape) + rank)
    optimizer = torch.optim.SGD(model.parameters(), 0.5, momentum=0.5)
    model(torch.ones(2)).sum().backward()
    optimizer.step()
    whole = torch.arange(6.0) + rank
    others = (
        torch.eye(2).to_sparse(),
        torch.ones(2, requires_grad=True),
        torch.ones(2, dtype=torch.cfloat).conj(),
    )
    return {"model": model, "optimizer": optimizer, "views": (whole, whole[1::2]), "others": others}


def cut_trained(rank, workers):
    """Since format 2."""
    import torch

    weight = torch.nn.Parameter(torch.arange(24.0).reshape(6, 4).tensor_split(workers)[rank].clone())
    weight.role, weight.grad = "rows", torch.ones_like(weight)
    return {"weight": weight, "tied.weight": weight}


def views(rank, workers):
    """Since format 2."""
    whole = np.arange(6) + rank
    return whole, whole[1::2]


def objects(rank, workers):
    return {"request": Request([5] * (rank + 1), Phase.DECODE), "span": Span(rank, 9), "scale": scaled}


def nameless(rank, workers):
    """Only in format 1."""

    class Local:
        def answer(self):
            return scaled(rank)

    return Local(), lambda: rank + 10, functools.partial(scaled, rank)


AXES = {"cut_arrays": {"*.up": 0, "*.fused": HEADS}, "cut_tensors": {"weight": 0}, "cut_trained": 0}
