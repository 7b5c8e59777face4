"""`oarlock bench burst` accounts for every step."""

import json

import pytest
from typer.testing import CliRunner

from oarlock.bench.subcommands import app


@pytest.mark.parametrize("depth", [0, 1])
def test_steps_are_shed_only_with_a_depth_and_the_ledgers_agree(depth):
    options = f"--workers 2 --quiet 0.05 --duration 0.01 --times 100 --deadline-ms 0 --depth {depth} --json"
    figures = json.loads(CliRunner().invoke(app, ["burst", *options.split()]).stdout)
    assert (figures["error"], figures["failed_steps"]) == (None, 0)
    assert figures["steps"] > figures["withdrawn_steps"] and (depth or not figures["withdrawn_steps"])
