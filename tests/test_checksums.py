"""Damage is caught on every transport, shared memory included, before user code can see it."""

import os

import numpy as np
import pytest
import rig
import rig_work as work
from rig import MB

import oarlock
from oarlock.controller.stripes import Bay


def test_a_damaged_command_never_runs(session, monkeypatch, tmp_path):
    ports = session._generation.ports
    write = ports.write
    monkeypatch.setattr(ports, "write", lambda frame: write(frame.replace(b"a marker", b"a market")))
    session.send(lambda _: (tmp_path / "seen").touch(), b"a marker")
    with pytest.raises(oarlock.LinkFailed, match="checksum"):
        session.sync()
    assert not (tmp_path / "seen").exists()


def test_a_damaged_push_is_never_seen(session, monkeypatch, tmp_path):
    def damaged(bay, at, *rest):
        checksum = load(bay, at, *rest)
        os.pwrite(bay.fd, bytes([os.pread(bay.fd, 1, at)[0] ^ 1]), at)
        return checksum

    load = Bay.load
    monkeypatch.setattr(Bay, "load", damaged)
    work.damage_outbound_frames(monkeypatch.setattr)
    with pytest.raises(oarlock.LinkFailed, match="push"):
        session.call(lambda _: (tmp_path / "seen").touch(), np.ones(MB)).get()
    assert not (tmp_path / "seen").exists()


@pytest.mark.parametrize("count", [100, MB])
def test_a_damaged_reply_is_never_returned(session, count):
    session.on(3).send(work.damage_outbound_frames)
    with pytest.raises(oarlock.LinkFailed, match="checksum"):
        session.call(np.ones, count).get(3)


@pytest.mark.parametrize("layout", ["pipe", "tcp"])
@pytest.mark.parametrize("count", [100, MB])
def test_a_contribution_damaged_on_a_stream_fails_the_reduction(session, count):
    session.on(3).send(work.damage_outbound_frames)
    with pytest.raises(oarlock.LinkFailed, match="checksum"):
        session.call(work.sum_once, 2 * count).get()


@pytest.mark.parametrize("layout", ["auto", "hosts"])
@pytest.mark.parametrize("repeats", [1, 1000])
def test_a_contribution_damaged_in_shared_memory_fails_the_reduction(session, repeats, tmp_path):
    def reduce():
        marker = work.pattern(64, 99)
        if oarlock.rank() == 0:
            work.flip_in_shared_memory(marker.tobytes())
        oarlock.allreduce(np.tile(marker, repeats), "max")
        (tmp_path / "seen").touch()

    rig.works(session)
    with pytest.raises(oarlock.LinkFailed, match="checksum"):
        session.call(reduce).get()
    assert not (tmp_path / "seen").exists()
