"""The benchmarks of cold starts and of steps beside pushes run, and count what they should."""

import json

import pytest

from tests.support.fleet import cli


def bench(command):
    result = cli("bench", *command.split(), "--json")
    assert result.returncode == 0, result.stderr
    return json.loads(result.stdout)


@pytest.mark.parametrize(
    ("source", "least", "most"), [("controller", 1, 3), ("files", 0, 0), ("saved", 0, 0)]
)
def test_a_cold_start_counts_the_copies_that_leave_the_controller(source, least, most):
    report = bench(f"cold-start --replicas 3 --size 32MiB --source {source} --gbit 1")
    assert least <= round(report["copies_sent"]) <= most and report["times_one_link"] > 0


def test_steps_are_timed_beside_pushes():
    report = bench("swap-tail --workers 2 --size 8MiB --rounds 2 --keep")
    assert report["quiet_steps"] > 0 and report["swap_steps"] >= 2


def test_saves_are_compared_with_the_link_and_the_disk(tmp_path):
    report = bench(f"save --workers 2 --size 8MiB --rounds 1 --disk {tmp_path}")
    assert report["durable_2_times_limit"] == report["durable_2_s"] / max(
        report["link_s"], report["write_2_s"]
    )
    assert min(report[f"{kind}_{n}_s"] for kind in ("memory", "restore", "durable") for n in (1, 2)) > 0
