"""Tensors through `save` and `restore`."""

import torch

import oarlock


def state_of(workers):
    weight = torch.arange(6 * 8, dtype=torch.bfloat16).reshape(6, 8)
    rows, columns = (weight.tensor_split(workers, axis)[oarlock.rank()] for axis in (0, 1))
    return {
        "rows": torch.nn.Parameter(rows),
        "columns": columns,
        "norm": torch.ones(3),
        "step": torch.tensor(7),
    }


def test_tensors_keep_their_class_and_dtype_also_when_they_are_cut_anew():
    with oarlock.Session(3, preload=["torch"]) as session:
        saved = session.save(session.on([0, 1]).call(state_of, 2), axis={"rows": 0, "columns": 1}).result(120)
        for workers in (1, 2, 3):
            target = session.on(range(workers))
            restored = target.restore(saved).gather(120)
            torch.testing.assert_close(restored, target.call(state_of, workers).gather(120), rtol=0, atol=0)
            assert all(type(each["rows"]) is torch.nn.Parameter for each in restored)
