"""A bug in compiling a script's classes that is still open. The README's known issues list it."""

import pytest

import oarlock
from tests.codec.scripts import run


@pytest.mark.xfail(
    strict=True, raises=oarlock.CommandError, reason="the method forwards to its command's cells"
)
def test_a_method_with_a_closure_compiles_to_one_graph_beside_another_stream():
    with oarlock.Session(1, stall_timeout_s=120) as session:
        session.stream().call(int).get()
        run(
            """
            import torch
            def make(gains):
                class Net(torch.nn.Module):
                    def forward(self, x): return x * gains[0]
                return Net
            def use(cls): return torch.compile(cls(), backend="eager", fullgraph=True)(torch.ones(1)).item()
            assert s.call(use, make([2])).get() == 2
            """,
            s=session,
        )
