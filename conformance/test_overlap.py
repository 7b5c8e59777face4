"""A script's PyTorch model does not keep streams from overlapping."""

import pytest

import oarlock
from tests.codec.scripts import run

SCRIPT = """
    import logging, math, time, torch
    import torch.nn.functional as F
    from torch import nn
    from torch.nn.functional import max_pool1d
    LOG, DEVICE, KIND = logging.getLogger("model"), torch.device("cpu"), torch.float32
    @dataclass
    class Config:
        width: int = 4
    @torch.no_grad()
    def rotate(x): return max_pool1d(x.to(DEVICE, KIND), 1) / math.sqrt(4)
    class Block(nn.Module):
        def forward(self, x): return F.relu(rotate(x))
    class Model(nn.Module):
        def __init__(self, config):
            super().__init__()
            self.config, self.layers, self.is_stopped = config, nn.Sequential(Block(), Block()), False
        @torch.inference_mode()
        def forward(self, x): return LOG.debug("step") or self.layers(x)
        def loop(self):
            while not self.is_stopped: time.sleep(0.001 * step(self, 1))
        def stop(self): self.is_stopped = True
    def step(model: Model, x): return model(torch.full((1, Config().width), x)).sum().item()
"""


def test_steps_run_beside_a_loop_of_the_same_model():
    script = run(SCRIPT)
    cls = script["Model"]
    with oarlock.Session(1, command_timeout_s=60) as session:
        model = session.call(cls, script["Config"]())
        loop = session.stream().call(cls.loop, model)
        assert [session.call(script["step"], model, x).get() for x in (1, 2)] == [1, 2]
        session.send(cls.stop, model)
        assert loop.get() is None


@pytest.mark.xfail(strict=True, raises=oarlock.Refused, reason="they share their globals, for torch.compile")
def test_a_global_that_only_the_commands_function_reads_is_no_change_to_its_model():
    script = run(SCRIPT, batch=[1])
    with oarlock.Session(1) as session:
        for stream in (session, session.stream()):
            assert stream.call(eval("lambda: Model and batch", script)).get() == [1]
