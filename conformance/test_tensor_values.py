"""A tensor arrives as it was by every route, and sending it does not change the sender's."""

import pytest
import torch

import oarlock
from oarlock._codec.tensors import to_array


@pytest.fixture(scope="module")
def session():
    with oarlock.Session(2, stall_timeout_s=120) as session:
        yield session


def tensors():
    class Tagged(torch.Tensor):
        pass

    class Sharded(torch.nn.Parameter):
        pass

    cube = torch.rand(2, 3, 4, 5)
    sharded = Sharded(torch.rand(3))
    sharded.axis = 1
    return {
        "plain": cube,
        "large": torch.rand(1 << 19),
        "empty": torch.empty(0, 3),
        "scalar": torch.tensor(2),
        "channels last": cube.contiguous(memory_format=torch.channels_last),
        "one channel last": torch.rand(2, 1, 4, 5).to(memory_format=torch.channels_last),
        "permuted": cube.bfloat16().permute(2, 0, 3, 1),
        "expanded": torch.rand(3, 1, 4).expand(2, 3, 5, 4).mT,
        "expanded scalar": torch.tensor(2.0).expand(3, 2),
        "complex": torch.rand(3, 2, dtype=torch.complex128).T,
        "needs a gradient": torch.rand(3, requires_grad=True) * 2,
        "frozen parameter": torch.nn.Parameter(cube, requires_grad=False),
        "subclass": cube.as_subclass(Tagged),
        "subclass of parameter": sharded,
        "over an array": torch.from_numpy(cube.clone().numpy()),
        "coo": torch.eye(3).bfloat16().to_sparse(),
        "coo that needs a gradient": torch.eye(3).to_sparse().requires_grad_(),
        "csr": torch.eye(3).to_sparse_csr(),
        "quantized": torch.quantize_per_tensor(cube, 0.1, 0, torch.quint8),
    }


def traits(tensor):
    memory = tensor.layout is torch.strided and (tensor.stride(), tensor.untyped_storage().resizable())
    values = (tensor.dequantize() if tensor.is_quantized else tensor.detach().to_dense()).tolist()
    return type(tensor), tensor.dtype, tensor.layout, tensor.requires_grad, vars(tensor), memory, values


def between_workers(session, tensor):
    held = session.put(tensor)
    with session.step():
        received = session.on(1).call(oarlock.recv, 0)
        session.on(0).send(oarlock.send, held, 1)
    return received.get()


ROUTES = {
    "argument": lambda session, tensor: session.call(lambda held: held[0], [tensor]).get(),
    "kept shard": lambda session, tensor: session.scatter([tensor, tensor], keep=True).get(1),
    "between workers": between_workers,
}


@pytest.mark.filterwarnings("ignore")
@pytest.mark.parametrize("route", ROUTES)
def test_a_tensor_keeps_its_class_layout_gradient_flag_and_resizability(session, route):
    changed = []
    for name, tensor in tensors().items():
        before = traits(tensor)
        if not traits(ROUTES[route](session, tensor)) == traits(tensor) == before:
            changed.append(name)
    assert changed == []


def test_a_slice_arrives_dense_with_its_axes_in_the_same_order(session):
    tensor = torch.rand(2, 3, 4, 6).to(memory_format=torch.channels_last)[..., ::2]
    got = session.put(tensor).get()
    assert got.is_contiguous(memory_format=torch.channels_last) and torch.equal(got, tensor)


def test_viewing_a_tensor_as_an_array_leaves_it_resizable():
    tensor = torch.zeros(4)
    to_array(tensor)[1] = 7
    assert tensor.resize_(8)[1] == 7


def test_a_scripts_module_runs_and_keeps_its_state(session):
    class Model(torch.nn.Module):
        calls = 0

        def __init__(self):
            super().__init__()
            self.linear = torch.nn.Linear(2, 2)

        @torch.no_grad()
        def forward(self, x):
            Model.calls += 1
            return self.linear(x) * scale, Model.calls

    scale, model, x = 2, Model(), torch.ones(2)
    held = session.put(model)
    got = [session.call(Model.forward, held, x).get() for _ in range(3)]
    assert [calls for _, calls in got] == [1, 2, 3]
    assert torch.equal(got[2][0], model(x)[0]) and not got[2][0].requires_grad
