"""A tensor arrives with all of its state, even if it is resized while it is fetched."""

import ml_dtypes
import numpy as np
import pytest
import torch

import oarlock


@pytest.fixture(scope="module")
def session():
    with oarlock.Session(1, stall_timeout_s=120) as session:
        yield session


def fetch_resized(session, resize):
    class Meanwhile:
        def __init__(self, tensor):
            self.tensor = tensor

        def __reduce__(self):
            resize(self.tensor)
            return int, ()

    return session.call(lambda: [cache := torch.ones(16 << 20), Meanwhile(cache)]).get()[0]


def test_a_tensor_that_grows_during_a_fetch_arrives_as_it_was(session):
    assert torch.equal(fetch_resized(session, lambda cache: cache.resize_(32 << 20)), torch.ones(16 << 20))


def test_a_tensor_that_is_freed_during_a_fetch_fails_it(session):
    with pytest.raises(oarlock.CommandError, match="resized while it was being sent"):
        fetch_resized(session, lambda cache: cache.untyped_storage().resize_(0))
    assert session.call(abs, -1).get() == 1


def test_a_subclass_keeps_its_slots(session):
    class Scaled(torch.Tensor):
        __slots__ = ("scale",)

    (tensor := torch.ones(2).as_subclass(Scaled)).scale = 0.5
    assert session.put(tensor).get().scale == 0.5


@pytest.mark.parametrize("base", [torch.Tensor, torch.nn.Parameter])
@pytest.mark.parametrize("hooks", ["get", "set", "get and set"])
def test_a_subclass_with_state_hooks_keeps_its_class_and_has_them_called(session, base, hooks):
    class Scaled(base):
        if "get" in hooks:

            def __getstate__(self):
                return {name: 2 * held for name, held in vars(self).items()} or None

        if "set" in hooks:

            def __setstate__(self, state):
                self.scale = 10 * state["scale"]

    def look(tensor):
        return type(tensor).__name__, tensor.tolist(), getattr(tensor, "scale", None)

    tensor = torch.Tensor._make_subclass(Scaled, torch.ones(2))
    assert session.call(look, tensor).get() == ("Scaled", [1, 1], None)
    tensor.scale = 1
    assert session.call(look, tensor).get() == ("Scaled", [1, 1], {"get": 2, "set": 10}.get(hooks, 20))


def test_an_array_of_the_other_byte_order_is_no_tensor():
    array = np.ones(2, ml_dtypes.bfloat16)
    with pytest.raises(ValueError, match="byte order"):
        oarlock.to_tensor(array.view(array.dtype.newbyteorder()))


@pytest.mark.xfail(strict=True, reason="a tensor with gaps arrives dense")
def test_a_tensor_with_gaps_keeps_its_strides(session):
    assert session.put(torch.ones(4, 6)[:, :3]).get().stride() == (6, 1)
