"""`oarlock bench requests` checks every answer, with each number of replicas."""

import json
import os
import time

from typer.testing import CliRunner

from oarlock.bench import requests
from oarlock.bench.subcommands import app


def test_it_reports_a_rate_for_tasks_and_threads_and_leaves_its_cores_as_they_were(monkeypatch):
    tasks = requests._Clients.tasks  # These start only after the whole duration.
    monkeypatch.setattr(requests._Clients, "tasks", lambda *given: time.sleep(0.06) or tasks(*given))
    cores, options = os.sched_getaffinity(0), "--hosts 2 --replicas 1,2 --clients 4 --duration 0.05 --json"
    figures = json.loads(CliRunner().invoke(app, ["requests", *options.split()]).stdout)
    assert figures["error"] is None and os.sched_getaffinity(0) == cores
    assert all(
        figures[f"replicas_{n}_{how}_per_s"] > 0 for n in (1, 2) for how in ("tasks", "threads", "mixed")
    )


def test_a_bad_list_of_replicas_is_refused():
    result = CliRunner().invoke(app, ["requests", "--replicas", "1,0"])
    assert result.exit_code == 2 and "such as 1,32" in result.output
