"""Values that a test can make again, to compare with what was restored."""

import contextlib
import os
from pathlib import Path

import numpy as np

import oarlock

SMALL, LARGE = 1 << 10, 17 << 20


def noise(seed, size_bytes, rank=None):
    generator = np.random.default_rng([seed, oarlock.rank() if rank is None else rank])
    return np.frombuffer(generator.bytes(size_bytes), np.uint8).copy()


def save(target, seed, size_bytes=SMALL, **options):
    return target.save(target.call(noise, seed, size_bytes), **options).result(60)


def check(ref, seed, size_bytes=SMALL, ranks=None):
    values = ref.gather(60)
    for rank, value in zip(ranks or range(len(values)), values, strict=True):
        assert np.array_equal(value, noise(seed, size_bytes, rank))


def files_of(agent_pid):
    """The agent's descriptors of saved parts."""
    found = []
    for path in Path(f"/proc/{agent_pid}/fd").iterdir():
        with contextlib.suppress(OSError):
            found += [path] * ("oarlock-saved" in os.readlink(path))
    return found


def stored_bytes(*agent_pids):
    """What saved parts really take there."""
    total = 0
    for path in (each for pid in agent_pids for each in files_of(pid)):
        with contextlib.suppress(OSError):
            total += path.stat().st_blocks * 512
    return total
