"""PyTorch leaves marks on the objects that it reads or compiles. A command must mean the same with them."""

import pytest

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
