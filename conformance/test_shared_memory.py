"""Tensors that overlap in one value arrive overlapping, as they do after `torch.save`."""

import numpy as np
import pandas as pd
import pytest
import torch

import oarlock

VIEWS = {
    "a row": lambda whole: [whole, whole[1]],
    "shifted columns": lambda whole: [whole[:, 1:3], whole[:, 2:4].T],
    "an expanded column": lambda whole: [whole[:, 2], whole[:, 2:3].expand(4, 3), whole[1:2, None]],
    "other dtypes": lambda whole: [
        whole.view(torch.uint8)[0, 3:],
        whole[0, 1:],
        whole.view(torch.int64)[:, 1],
    ],
    "a parameter": lambda whole: [whole[0], torch.nn.Parameter(whole)],
    "an array": lambda whole: [whole[2:], whole.numpy()[:, 1]],
    "a conjugate": lambda whole: [each := whole.view(torch.complex64), each.conj(), each.conj().imag],
}


@pytest.fixture(scope="module")
def session():
    with oarlock.Session(1, preload=["torch"]) as opened:
        yield opened


@pytest.mark.parametrize("case", VIEWS)
def test_a_write_through_one_view_shows_in_the_others(session, case):
    views_of = VIEWS[case]

    def make():
        return views_of(torch.arange(24.0).reshape(4, 6))

    def write(views):
        views[0].add_(1)
        return [each.tolist() for each in views]

    assert session.call(write, make()).get() == write(make())
    assert write(session.call(make).get()) == write(make())
    assert write(session.put(make()).get()) == write(make())


def test_overlapping_tensors_can_still_be_resized(session):
    whole = torch.zeros(4)
    assert session.call(lambda both: len(both[0].resize_(9)), [whole, whole[1:]]).get() == 9


def test_frames_that_share_memory_until_a_write_stay_independent(session):
    def write(frame, other, column):
        frame.iloc[0, 0] = 7
        return other.iloc[0, 0], column.iloc[0]

    frame = pd.DataFrame({"x": np.zeros(3), "name": np.array([(), (), None], object)})
    assert session.call(write, frame, frame.reset_index(drop=True), frame["x"]).get() == (0, 0)


def test_a_derivative_of_zero_that_has_no_memory_travels_both_ways(session):
    def curvature():
        x = torch.tensor([1.0, -2.0], requires_grad=True)
        (slope,) = torch.autograd.grad(x.abs().sum(), x, create_graph=True)
        return torch.autograd.grad(slope, x, torch.ones(2))[0]

    assert session.call(curvature).get().tolist() == [0, 0]
    assert session.call(torch.Tensor.tolist, curvature()).get() == [0, 0]


@pytest.mark.parametrize("other", [lambda x: x[1:], lambda x: x.view(torch.int32), torch.nn.Parameter])
def test_autograd_sees_a_write_through_another_view(session, other):
    def step(inputs, labels):
        loss = (torch.ones(3, requires_grad=True) * inputs).sum()
        with torch.no_grad():
            labels.zero_()
        loss.backward()

    with pytest.raises(oarlock.CommandError, match="modified by an inplace operation"):
        session.call(step, (tokens := torch.arange(4.0))[:-1], other(tokens)).get()


def test_views_may_be_fetched_in_inference_mode(session):
    with torch.inference_mode():
        whole, row = session.put(VIEWS["a row"](torch.zeros(2, 2))).get()
        row.add_(1)
    assert whole.tolist() == [[0, 0], [1, 1]]


@pytest.mark.filterwarnings("ignore::UserWarning")
def test_quantized_tensors_that_overlap_arrive_so(session):
    whole = torch.quantize_per_tensor(torch.ones(2, 2), 1.0, 0, torch.qint8)
    assert session.call(lambda whole, row: whole.data_ptr() == row.data_ptr(), whole, whole[0]).get()


@pytest.mark.filterwarnings("ignore::UserWarning")
@pytest.mark.parametrize("dtype", [torch.qint8, torch.qint32])
def test_a_write_through_a_quantized_view_shows_in_the_others(session, dtype):
    def make():
        whole = torch.quantize_per_tensor(torch.arange(12.0).reshape(3, 4), 0.5, 1, dtype)
        return [whole[1, 2:], whole.T, torch.empty(0, dtype=torch.int16).set_(whole.untyped_storage())[1:]]

    def write(views):
        views[0].fill_(40)
        return [each.dequantize().tolist() for each in views]

    assert session.call(write, make()).get() == write(make())
    assert write(session.call(make).get()) == write(make())
    assert write(session.put(make()).get()) == write(make())


@pytest.mark.filterwarnings("ignore::UserWarning")
def test_every_kind_of_quantized_tensor_arrives_whole(session):
    x, scales = torch.arange(12.0).reshape(3, 4), torch.tensor([1.0, 2.0, 3.0])
    sent = [
        torch.quantize_per_tensor(x, 1.0, 0, torch.quint4x2),
        torch.quantize_per_tensor(x[:0], 1.0, 0, torch.qint8),
        torch.quantize_per_channel(x, scales, scales.long(), 0, torch.qint8),
        torch.quantize_per_channel(x, scales, scales, 0, torch.quint8),
        torch.nn.Parameter(torch.quantize_per_tensor(x, 1.0, 0, torch.qint8), False),
    ]
    for each, back in zip(sent, session.put(sent).get(), strict=True):
        assert (type(back), back.dtype, back.qscheme()) == (type(each), each.dtype, each.qscheme())
        assert back.dequantize().equal(each.dequantize())
