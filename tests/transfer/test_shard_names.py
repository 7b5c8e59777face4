"""A checkpoint's digests are remembered only while no change to its files could have gone unseen."""

import mmap
import os
import pwd
import time

import numpy as np
import pytest
from safetensors.numpy import save_file

from oarlock._controller.transfer import shard_names
from oarlock._controller.transfer.checkpoints import shares_of
from oarlock._os.memfd import is_in_memory, memory_file
from tests.support.permissions import bound_by_permissions

WEIGHTS = {"w": np.arange(3 << 20, dtype="int32")}
SETTLED_S = 0.05


@pytest.fixture
def file(tmp_path, monkeypatch):
    monkeypatch.setenv("XDG_CACHE_HOME", str(tmp_path / "cache"))
    monkeypatch.setattr(shard_names, "SETTLED_S", SETTLED_S)
    save_file(WEIGHTS, path := tmp_path / "model.safetensors")
    with path.open() as opened:
        if is_in_memory(opened.fileno()):
            pytest.skip("needs a temporary folder on a disk")
    return path


def name(path, rule=None):
    """The first share's digests, and whether it was hashed."""
    time.sleep(2 * SETTLED_S)
    jobs = []
    [digests] = shard_names.digests_of(
        [shares_of(path, rule, [0, 1])[0][0]()], lambda new: jobs.extend(j() for j in new)
    )
    return digests, bool(jobs)


def test_an_unchanged_file_is_hashed_once_for_each_rule(file):
    whole, half = name(file), name(file, {"w": 0})
    assert whole[1] and half[1] and whole[0] != half[0]
    assert (name(file), name(file, {"w": 0})) == ((whole[0], False), (half[0], False))


def test_a_write_that_restores_the_time_of_modification_is_seen(file):
    before, status = name(file)[0], file.stat()
    with file.open("r+b") as opened:
        os.pwrite(opened.fileno(), b"x", 5 << 20)
    os.utime(file, ns=(status.st_atime_ns, status.st_mtime_ns))
    assert name(file)[0] != before


def test_a_write_through_a_mapping_that_was_dirty_already_is_seen(file):
    with file.open("r+b") as opened, mmap.mmap(opened.fileno(), 0) as mapping:
        mapping[5 << 20] = 1
        before = name(file)[0]
        mapping[5 << 20] = 2
        assert name(file)[0] != before


def test_a_fresh_file_and_one_in_memory_are_hashed_each_time(file, monkeypatch):
    with open(memory_file("model"), "wb") as copy:
        copy.write(file.read_bytes())
        copy.flush()
        assert [name(f"/proc/self/fd/{copy.fileno()}")[1] for _ in range(2)] == [True, True]
    monkeypatch.setattr(shard_names, "SETTLED_S", 3600)
    assert [name(file)[1] for _ in range(2)] == [True, True]


@pytest.mark.parametrize("damage", [lambda data: b"", lambda data: data[16:], lambda data: b"x" + data[1:]])
def test_a_damaged_record_is_ignored(file, damage):
    first = name(file)
    [record] = (file.parent / "cache/oarlock/digests").iterdir()
    record.write_bytes(damage(record.read_bytes()))
    assert name(file) == first


def test_a_cache_folder_that_cannot_be_made_costs_only_the_hashing(file, monkeypatch):
    monkeypatch.setenv("XDG_CACHE_HOME", str(file))
    assert name(file) == name(file)


@pytest.mark.parametrize("home", ["absent", "unknown", "relative"])
def test_without_a_home_folder_nothing_is_written(file, monkeypatch, home):
    def nobody(_):
        raise KeyError("no such user")

    monkeypatch.chdir(file.parent)
    monkeypatch.setenv("XDG_CACHE_HOME", "cache" if home == "relative" else "")
    monkeypatch.setenv("HOME", "." if home == "relative" else str(file.parent / "absent"))
    if home == "unknown":
        monkeypatch.delenv("HOME")
        monkeypatch.setattr(pwd, "getpwuid", nobody)
    assert name(file) == name(file)
    assert list(file.parent.iterdir()) == [file]


def test_a_read_only_home_folder_costs_only_the_hashing(file, monkeypatch):
    (home := file.parent / "home").mkdir(0o500)
    monkeypatch.delenv("XDG_CACHE_HOME")
    monkeypatch.setenv("HOME", str(home))
    with bound_by_permissions():
        assert name(file) == name(file)
    assert not list(home.iterdir())
