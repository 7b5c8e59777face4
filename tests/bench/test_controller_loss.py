"""`oarlock bench controller-loss` checks the next program's answers, and leaves the rival waiting."""

import json

from typer.testing import CliRunner

from oarlock.bench.subcommands import app


def test_the_next_program_serves_on_all_replicas_and_the_rival_gets_nothing():
    options = "--replicas 2 --workers 2 --hosts 2 --work-s 0 --shard-mib 0.25 --json"
    figures = json.loads(CliRunner().invoke(app, f"controller-loss {options}").stdout)
    assert (figures["error"], figures["rival_replicas_waiting"], figures["rival_replicas_gained"]) == (
        None,
        2,
        0,
    )
    assert 0 < figures["first_serves_s"] <= figures["all_serve_s"]
