"""A process's share of the machine is the lowest limit on it, under either version of control groups."""

import os

import pytest

from oarlock._os import cpu_limits as machine


def control_groups(groups, files, root, monkeypatch):
    files = {f"sys/fs/cgroup/{name}": text for name, text in files.items()}
    for name, text in {"proc/self/cgroup": groups, **files}.items():
        (root / name).parent.mkdir(parents=True, exist_ok=True)
        (root / name).write_text(text + "\n")
    monkeypatch.setattr(machine, "_ROOT", root)


@pytest.mark.parametrize(
    ("groups", "files", "cores"),
    [
        ("0::/", {"cpu.max": "250000 100000"}, 3),
        ("0::/", {"cpu.max": "max 100000"}, 8),
        ("0::/", {"cpu.max": "1600000 100000"}, 8),
        ("0::/a/b.service", {"a/b.service/cpu.max": "400000 100000", "a/cpu.max": "200000 100000"}, 2),
        ("3:cpu,cpuacct:/a\n0::/", {"cpu/cpu.cfs_quota_us": "50000", "cpu/cpu.cfs_period_us": "100000"}, 1),
        ("3:cpu:/\n2:cpuset:/", {"cpu/cpu.cfs_quota_us": "-1", "cpu/cpu.cfs_period_us": "100000"}, 8),
    ],
)
def test_the_usable_cores_follow_the_lowest_quota(groups, files, cores, tmp_path, monkeypatch):
    control_groups(groups, files, tmp_path, monkeypatch)
    monkeypatch.setattr(os, "sched_getaffinity", lambda _: set(range(8)))
    assert machine.usable_cores() == cores


def test_throttling_counts_in_every_group_that_sets_a_quota(tmp_path, monkeypatch):
    files = {"a/cpu.max": "150000 100000", "a/cpu.stat": "nr_periods 9\nnr_throttled 2\nthrottled_usec 70"}
    files |= {"a/b/cpu.max": "400000 100000", "a/b/cpu.stat": "nr_throttled 1", "cpu.max": "800000 100000"}
    control_groups("0::/a/b", files, tmp_path, monkeypatch)
    assert machine.quota() == (1.5, 3)
