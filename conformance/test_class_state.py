"""PyTorch leaves marks on the objects that it reads or compiles. A command must mean the same with them."""

import pytest
import torch

import oarlock
from tests.codec.scripts import run


@pytest.fixture(scope="module")
def session():
    with oarlock.Session(1, stall_timeout_s=120) as session:
        yield session


def test_looking_at_a_classs_tensor_through_numpy_leaves_the_workers_copy(session):
    run(
        """
        import torch
        class Meter:
            sums = {"loss": torch.zeros(2)}
            @classmethod
            def add(cls): return cls.sums["loss"].add_(1).tolist()
        assert s.call(Meter.add).get() == [1, 1]
        view = Meter.sums["loss"].numpy()
        assert s.call(Meter.add).get() == [2, 2]
        view[0] = 10
        assert s.call(Meter.add).get() == [11, 1]
        """,
        s=session,
    )


@pytest.mark.parametrize("made", ["put(shift)", "call(lambda: lambda x: x + SHIFT)"])
def test_functions_from_several_commands_are_compiled_each_with_its_own_globals(session, made):
    run(
        f"""
        import torch
        def shift(x): return x + SHIFT
        def use(function): return torch.compile(function, backend="eager")(torch.zeros(1)).item()
        s.send(torch.zeros, 1)
        functions = [s.{made} for globals()["SHIFT"] in (1, 2, 3)]
        assert [s.call(use, each).get() for each in functions * 2] == [1, 2, 3] * 2
        """,
        s=session,
    )


@pytest.mark.parametrize("fullgraph", [False, True])
def test_a_method_under_a_librarys_decorator_is_compiled_and_sees_its_globals_change(fullgraph):
    with oarlock.Session(1, stall_timeout_s=120) as session:
        run(
            f"""
            import torch
            GAIN, SHIFT, TABLE = 1, torch.zeros(1), {{"scale": 1}}
            def scaled(x): return x * TABLE["scale"]
            class Net(torch.nn.Module):
                @torch.no_grad()
                def forward(self, x): return scaled(x * GAIN + SHIFT)
            def use(net, _): return net(torch.ones(1)).item()
            net = s.call(lambda: torch.compile(Net(), backend="eager", fullgraph={fullgraph}))
            for _ in range(2):
                for GAIN, SHIFT[0], TABLE["scale"] in ((1, 0, 1), (2, 0, 1), (2, 5, 1), (2, 5, 3)):
                    assert s.call(use, net, Net).get() == use(Net(), None)
            """,
            s=session,
        )


@pytest.mark.parametrize("view", [lambda whole: whole[1:], torch.Tensor.detach, torch.Tensor.numpy])
def test_a_variable_that_shares_memory_with_a_classs_tensor_is_refused(torch_session, view):
    class Model:
        table = torch.zeros(4)

    part = view(Model.table)
    with pytest.raises(TypeError, match=r"'part' and in .*Model\.table.*separate objects"):
        torch_session.send(lambda: (Model, part))
