"""Each documented cap on kept shards is reached, and holds."""

import os
import resource

import numpy as np
import pytest

import oarlock
from oarlock._host import shard_cache as shard_cache
from tests.host.test_cpu_limits import control_groups
from tests.support import sessions as rig
from tests.support.fleet import agent, status_of, until
from tests.transfer.test_shards_kept import entries

SMALLEST_BYTES = 64 << 10


def keep(session, number, size_bytes=SMALLEST_BYTES):
    value = np.full(size_bytes // 4, number, "int32")
    assert np.array_equal(session.put(value, keep=True).get(), value)


def test_the_smallest_kept_value_is_64_kib():
    with agent("--slots", "1") as process, oarlock.Session(1, hosts=[process.host]) as session:
        keep(session, 1, SMALLEST_BYTES - 1024)
        keep(session, 2)
        assert len(until(lambda: entries(process.pid))) == 1
        assert SMALLEST_BYTES <= status_of(process.host).kept_bytes < SMALLEST_BYTES + 1024


def test_a_cache_of_no_bytes_keeps_nothing_and_delivers_everything():
    with (
        agent("--slots", "1", "--keep-mib", "0") as process,
        oarlock.Session(1, hosts=[process.host]) as session,
    ):
        for number in (1, 1, 2):
            keep(session, number, 2 * rig.MB)
        assert (status_of(process.host).kept_bytes, entries(process.pid)) == (0, {})


@pytest.mark.long
@pytest.mark.parametrize(("descriptors", "most"), [(256, 64), (16_500, 4096)])
def test_past_the_most_entries_the_least_recently_used_goes(descriptors, most):
    if resource.getrlimit(resource.RLIMIT_NOFILE)[1] < descriptors:
        pytest.skip(f"needs a limit of {descriptors} descriptors")

    def limit():
        resource.setrlimit(resource.RLIMIT_NOFILE, (descriptors, descriptors))

    with (
        agent("--slots", "1", preexec_fn=limit) as process,
        oarlock.Session(1, hosts=[process.host]) as session,
    ):

        def names(count):
            until(lambda: len(entries(process.pid)) == count)
            return set(entries(process.pid))

        keep(session, 0)
        first = names(1)
        keep(session, 1)
        second = names(2) - first
        for number in [*range(2, most), 0]:
            keep(session, number)
        full = names(most)
        keep(session, most)
        until(lambda: set(entries(process.pid)) - full)
        assert full - names(most) == second


@pytest.mark.parametrize(
    ("groups", "files", "limit_bytes"),
    [
        (
            "0::/a/b",
            {"a/b/memory.max": "max", "a/memory.max": "4194304", "memory.max": "8388608"},
            4 * rig.MB,
        ),
        ("4:memory:/a\n3:cpu:/", {"memory/a/memory.limit_in_bytes": "8388608"}, 8 * rig.MB),
        ("0::/", {"memory.max": "max"}, os.sysconf("SC_PHYS_PAGES") * os.sysconf("SC_PAGE_SIZE")),
    ],
)
def test_the_default_cache_is_a_quarter_of_the_lowest_memory_limit(
    groups, files, limit_bytes, tmp_path, monkeypatch
):
    control_groups(groups, files, tmp_path, monkeypatch)
    monkeypatch.delenv("OARLOCK_KEEP_MIB", raising=False)
    assert shard_cache.capacity_bytes("OARLOCK_KEEP_MIB") == limit_bytes // 4
