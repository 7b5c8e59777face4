"""`oarlock bench replicas` goes through each of its phases."""

import json

from typer.testing import CliRunner

from oarlock.bench import replicas
from oarlock.bench.subcommands import app


def test_it_reports_every_phase_and_an_update_fails_no_request(monkeypatch):
    monkeypatch.setattr(replicas, "_WATCH_S", 3)
    monkeypatch.setattr(replicas, "_LONG_REQUEST_S", 2)
    result = CliRunner().invoke(app, "replicas --replicas 3 --hosts 2 --work-s 0 --json")
    figures = json.loads(result.stdout)
    assert (figures["error"], figures["update_failed_requests"], figures["update_fewest_open"]) == (
        None,
        0,
        1,
    )
    assert figures["broken_failed_requests"] and figures["lone_update_s"] and figures["requests"]
