"""`oarlock bench experts` runs, and catches a wrong answer. Nothing here checks a speed."""

import json
from types import SimpleNamespace

import pytest
from typer.testing import CliRunner

from oarlock.bench.expert_layer import Layer, time_steps
from oarlock.bench.subcommands import app
from oarlock.bench.workload import WrongAnswer


def test_a_step_is_timed_on_a_real_session():
    arguments = "experts --workers 3 --hosts 2 --picks 2 --blocks 1 --json"
    result = CliRunner().invoke(app, arguments.split())
    assert result.exit_code == 0, result.output
    assert json.loads(result.stdout)["step_ms"] > 0


def test_tokens_that_never_reach_their_experts_are_caught():
    world = SimpleNamespace(rank=0, workers=2, exchange=lambda rows, counts, due: (rows.copy(), counts))
    with pytest.raises(WrongAnswer):
        time_steps(world, Layer(), 0, 1)
