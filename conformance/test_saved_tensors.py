"""Tensors through `save` and `restore`."""

import dataclasses

import pytest
import torch

import oarlock
from oarlock._codec.values import Serialized
from oarlock._controller.saved.cuts import Cut, Layout
from tests.saved.stored import save_bytes


def state_of(workers):
    weight = torch.arange(6 * 8, dtype=torch.bfloat16).reshape(6, 8)
    rows, columns = (weight.clone().tensor_split(workers, axis)[oarlock.rank()] for axis in (0, 1))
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


def tied_state():
    model = torch.nn.Sequential(torch.nn.Embedding(4, 3), torch.nn.Linear(3, 4, bias=False))
    model[1].weight = model[0].weight
    marked = torch.nn.Parameter(torch.ones(3, 2).T)
    marked.output_dim = 0
    return model.state_dict(), marked


def test_tied_weights_attributes_and_strides_outlast_a_cut(torch_session):
    def look(value):
        state, marked = value
        state["0.weight"].zero_()
        return bool(state["1.weight"].any()), list(state._metadata), marked.output_dim, marked.stride()

    saved = torch_session.save(torch_session.call(tied_state), axis=0).result(120)
    for workers in (1, 2, 4):
        target = torch_session.on(range(workers))
        assert target.call(look, target.restore(saved)).get() == (False, ["", "0", "1"], 0, (1, 8 // workers))


def distributed():
    from torch.distributed.tensor import DTensor, Shard, init_device_mesh

    return DTensor.from_local(torch.ones(2), init_device_mesh("cpu", (oarlock.size(),)), [Shard(0)])


@pytest.mark.parametrize(
    "make",
    [
        distributed,
        lambda: torch.quantize_per_tensor(torch.ones(2), 1.0 + oarlock.rank(), 0, torch.qint8),
        lambda: torch.eye(2).to_sparse(),
    ],
    ids=["DTensor", "quantized", "sparse"],
)
def test_a_tensor_that_is_more_than_its_elements_is_refused_at_the_save(torch_session, make):
    with pytest.raises(ValueError, match=r"cannot cut 'weight'.*to_local\(\)"):
        torch_session.save(torch_session.call(lambda: {"weight": make()}), axis=0).result(120)


def test_a_generator_stays_whole(torch_session):
    value = torch_session.call(lambda: (torch.ones(1), torch.Generator().manual_seed(7)))
    rows, generator = torch_session.on(0).restore(torch_session.save(value, axis=0).result(120)).get()
    assert (len(rows), generator.initial_seed()) == (4, 7)


def test_overlapping_tensors_are_refused_at_the_save(torch_session):
    views = torch_session.call(lambda: [flat := torch.ones(8), flat[2:4]])
    with pytest.raises(ValueError, match="'1', which overlaps"):
        torch_session.save(views, axis={"1": 0}).result(120)


def test_the_result_of_a_functional_collective_is_cut_as_its_tensor(torch_session):
    def total():
        from torch.distributed import _functional_collectives as collectives

        return collectives.all_reduce(torch.ones(2), "sum", torch.distributed.group.WORLD)

    saved = torch_session.save(torch_session.call(total), axis=0).result(120)
    assert torch_session.on(0).restore(saved).get().tolist() == [4] * 8


@pytest.mark.parametrize("scales", [(1, 1), (1, 2)])
def test_a_subclass_of_format_1_is_cut_anew_unless_its_attributes_differ(torch_session, scales):
    class Scaled(torch.nn.Parameter):
        pass

    parts = [Scaled(torch.full((2,), float(rank))) for rank in (0, 1)]
    parts[0].scale, parts[1].scale = scales
    saved = save_bytes(torch_session, [Serialized(each).whole() for each in parts])
    layout = Layout([Cut(oarlock.Split(0), (((0, 2),), ((2, 4),)))], (0,))
    ref = torch_session.on(0).restore(dataclasses.replace(saved, _contents=None, _layout=layout))
    if scales == (1, 1):
        assert (type(whole := ref.get()), whole.tolist(), whole.scale) == (Scaled, [0, 0, 1, 1], 1)
    else:
        with pytest.raises(oarlock.CommandError, match="differ by rank"):
            ref.get()
