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


VIEWS = {
    "columns": lambda base: base[:, 3:900:2],
    "one column": lambda base: base[:, 5],
    "permuted": lambda base: base.view(30, 20, 1000).permute(2, 0, 1)[::3, 1:, :7],
    "expanded": lambda base: base[7].expand(50, 1000),
    "conjugate": lambda base: torch.view_as_complex(base.view(600, 500, 2)).conj()[::2],
    "negative": lambda base: torch.view_as_complex(base.view(600, 500, 2)).conj().imag,
}


@pytest.mark.parametrize("name", VIEWS)
def test_a_view_is_never_read_from_memory_that_its_tensor_has_left(session, name):
    """The storage moves between the look at its address and the first copy."""

    def make(view):
        from oarlock._codec import movable

        base, copy, moves = torch.arange(600_000.0).view(600, 1000).clone(), movable.copy_if_mapped, []

        def move_once(*arguments):
            movable.copy_if_mapped = copy
            moves.append(base.untyped_storage().resize_(base.nbytes * 2))
            return copy(*arguments)

        movable.copy_if_mapped = move_once
        return view(base), moves

    made = session.call(make, VIEWS[name])
    got = session.call(lambda pair: pair[0], made).get()
    assert session.call(lambda pair: len(pair[1]), made).get() == 1
    assert torch.equal(got, VIEWS[name](torch.arange(600_000.0).view(600, 1000)))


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


def test_a_gradient_hook_that_is_left_behind_gets_pytorchs_warning(session):
    (tensor := torch.ones(2, requires_grad=True)).register_hook(torch.neg)
    with pytest.warns(UserWarning, match="backward hook .* will not be serialized"):
        session.put(tensor)


def test_an_expanded_column_arrives_expanded(session):
    column = torch.arange(12.0).view(3, 4)[:, 1].expand(1 << 40, 3)
    got = session.put(column).get()
    assert (got.shape, got.stride(0), got[-1].tolist()) == (column.shape, 0, [1, 5, 9])


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="a gradient stays behind, as in torch.save")
def test_a_tensor_keeps_its_accumulated_gradient(session):
    def accumulate(weight):
        weight.sum().backward()
        return weight.grad.item()

    assert accumulate(weight := torch.ones(1, requires_grad=True)) == 1
    assert session.call(accumulate, weight).get() == 2


@pytest.mark.xfail(strict=True, reason="a tensor with gaps arrives dense")
def test_a_tensor_with_gaps_keeps_its_strides(session):
    assert session.put(torch.ones(4, 6)[:, :3]).get().stride() == (6, 1)
