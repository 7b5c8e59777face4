"""PyTorch's CPU tensors work in every collective, without copies, and come back as tensors."""

import tracemalloc

import numpy as np
import pytest
import torch

import oarlock

WORKERS = 3
EXPECTED = {
    "allreduce": lambda inputs, rank: inputs.float().sum(0).to(inputs.dtype),
    "reduce_scatter": lambda inputs, rank: inputs.float().sum(0).to(inputs.dtype)[rank],
    "broadcast": lambda inputs, rank: inputs[0],
    "scatter": lambda inputs, rank: inputs[0, rank],
    "gather": lambda inputs, rank: None if rank else inputs,
    "allgather": lambda inputs, rank: inputs,
    "alltoall": lambda inputs, rank: inputs[:, rank],
}


@pytest.fixture(scope="module", params=["auto", "tcp"])
def session(request):
    # Importing torch can keep one worker far behind the others.
    with oarlock.Session(WORKERS, transport=request.param, stall_timeout_s=120) as session:
        session.call(lambda: torch.set_num_threads(1))
        yield session


@pytest.mark.parametrize("dtype", [torch.bfloat16, torch.float16, torch.float32, torch.int64], ids=str)
@pytest.mark.parametrize("name", EXPECTED)
def test_a_collective_of_tensors_gives_tensors(session, name, dtype):
    inputs, expected = (torch.rand(WORKERS, WORKERS, 50, 7) * 99).round().to(dtype), EXPECTED[name]

    def check():
        collective, x, want = getattr(oarlock, name), inputs[oarlock.rank()], expected(inputs, oarlock.rank())
        strided = x.mT.contiguous().mT.requires_grad_(dtype.is_floating_point)
        outs = (
            [None] * 2
            if want is None
            else [torch.zeros_like(want), torch.zeros_like(want.mT).contiguous().mT]
        )
        results = [collective(x), collective(strided), *(collective(x, out=out) for out in outs)]
        assert results[2] is outs[0] and results[3] is outs[1]
        if name in ("allreduce", "broadcast", "alltoall"):
            results.append(in_place := x.clone())
            assert collective(in_place, out=in_place) is in_place
        if want is None:
            return results == [None] * 4
        return all(type(got) is torch.Tensor and got.dtype == dtype and got.equal(want) for got in results)

    assert session.call(check).gather() == [True] * WORKERS


def test_a_tensor_can_be_the_only_template_or_take_an_arrays_result(session):
    def check():
        rows = torch.arange(WORKERS, dtype=torch.bfloat16)
        row = oarlock.scatter(None if oarlock.rank() else rows, out=torch.zeros((), dtype=torch.bfloat16))
        return row.item(), oarlock.allreduce(np.ones(1, "f4"), out=torch.zeros(1)).item()

    assert session.call(check).gather() == [(rank, WORKERS) for rank in range(WORKERS)]


def test_a_sent_tensor_arrives_as_a_tensor(session):
    sent = torch.rand(300, 500).bfloat16().T

    def receive():
        out = torch.empty(500, 300, dtype=torch.bfloat16)
        return oarlock.recv(0), oarlock.recv(0, out=out) is out and out, oarlock.recv(0)["hidden"]

    with session.step():
        session.on(0).send(lambda: [oarlock.send(value, 2) for value in (sent, sent, {"hidden": sent})])
        received = session.on(2).call(receive)
    for got in received.get():
        assert got.dtype == sent.dtype and got.equal(sent)


@pytest.mark.parametrize("name", [*EXPECTED, "send"])
def test_no_copy_of_a_tensor_is_made(session, name):
    expected = EXPECTED.get(name)

    def numpy_peak_share():
        rank, x = oarlock.rank(), torch.ones(WORKERS, 16 << 20, dtype=torch.bfloat16)
        want = expected and expected(x.to("meta").expand(WORKERS, -1, -1), rank)
        out = None if want is None else torch.empty(want.shape, dtype=x.dtype)
        tracemalloc.start()
        if expected:
            getattr(oarlock, name)(x, out=out)
        elif rank:
            oarlock.send(x, 2) if rank == 1 else oarlock.recv(1, out=x)
        peak_bytes = tracemalloc.get_traced_memory()[1]
        tracemalloc.stop()
        return peak_bytes / x.nbytes

    assert max(session.call(numpy_peak_share).gather()) < 0.25


def backward_is_refused(saved, overwrite):
    loss = (torch.ones(saved.shape, requires_grad=True) * saved).sum()
    overwrite(saved)
    try:
        loss.backward()
    except RuntimeError as error:
        return "modified by an inplace operation" in str(error)
    return False


@pytest.mark.parametrize("form", ["dense", "strided", "from an array", "in a group"])
@pytest.mark.parametrize("name", EXPECTED)
def test_autograd_notices_a_saved_tensor_that_is_filled(session, name, form):
    shape = EXPECTED[name](torch.ones(WORKERS, WORKERS, 2), 0).shape

    def check():
        collective = getattr(oarlock.group(range(WORKERS)) if form == "in a group" else oarlock, name)
        x = np.ones((WORKERS, 2), "f4") if form == "from an array" else torch.ones(WORKERS, 2)
        out = torch.zeros(*shape, 2)[..., 0] if form == "strided" else torch.zeros(shape)
        return backward_is_refused(out, lambda out: collective(x, out=out))

    assert session.call(check).gather() == [name != "gather" or not rank for rank in range(WORKERS)]


@pytest.mark.parametrize(
    ("name", "overwritten"),
    [("allreduce", [0, 1, 2]), ("alltoall", [0, 1, 2]), ("reduce", [0]), ("broadcast", [1, 2])],
)
def test_autograd_notices_a_collective_in_place_only_where_it_writes(session, name, overwritten):
    def check():
        return backward_is_refused(torch.ones(WORKERS), lambda x: getattr(oarlock, name)(x, out=x))

    assert session.call(check).gather() == [rank in overwritten for rank in range(WORKERS)]


@pytest.mark.parametrize("sent", [torch.ones(2), torch.ones(2, requires_grad=True)], ids=["plain", "pickled"])
def test_autograd_notices_a_saved_tensor_that_is_received_into(session, sent):
    def receive():
        return backward_is_refused(torch.zeros(2), lambda out: oarlock.recv(0, out=out))

    with session.step():
        session.on(0).send(oarlock.send, sent, 1)
        answer = session.on(1).call(receive)
    assert answer.get()


def test_a_sum_in_place_that_overwrites_nothing_saved_keeps_its_gradient(session):
    def check():
        class Sum(torch.autograd.Function):
            forward = staticmethod(lambda _, x: oarlock.allreduce(x, out=x))
            backward = staticmethod(lambda _, gradient: gradient)

        gradients = []
        for add in (lambda x: oarlock.allreduce(x, out=x), Sum.apply, lambda x: Sum.apply(Sum.apply(x))):
            weight = torch.ones(1, 1, requires_grad=True)
            add(torch.nn.functional.linear(torch.ones(1, 1, 1), weight, torch.zeros(1))).square().backward()
            gradients.append(weight.grad.item())
        with torch.inference_mode():
            frozen = torch.ones(1)
            oarlock.allreduce(frozen, out=frozen)
        return gradients, oarlock.allreduce(frozen, out=frozen).item()

    assert session.call(check).gather() == [([6, 6, 18], 9)] * WORKERS
