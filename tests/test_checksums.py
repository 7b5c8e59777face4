"""Damage is caught on every transport, shared memory included, before user code can see it."""

import os

import numpy as np
import pytest
import rig
import rig_work as work
from rig import MB
from rig_proxy import proxied_session

import oarlock
from oarlock.collectives import api
from oarlock.collectives import meeting as meetings
from oarlock.controller import stripes
from oarlock.wire import frames
from oarlock.wire.frames import checksum


def test_a_damaged_command_never_runs(session, monkeypatch, tmp_path):
    ports = session._generation.ports
    write = ports.write
    monkeypatch.setattr(ports, "write", lambda frame: write(frame.replace(b"a marker", b"a market")))
    session.send(lambda _: (tmp_path / "seen").touch(), b"a marker")
    with pytest.raises(oarlock.LinkFailed, match="checksum"):
        session.sync()
    assert not (tmp_path / "seen").exists()


@pytest.mark.parametrize("count", [MB, 3 * MB])
def test_a_damaged_push_is_never_seen(session, count, monkeypatch, tmp_path):
    def damaged(lane, span, *args, send=stripes.send_span):
        """The worker gets, or on this machine reads, a byte that changed after its checksum."""
        if span.readonly:
            return send(lane, span, *args)
        expected = checksum(span)
        span[-1] ^= 1
        send(lane, span, *args)
        return expected

    def damaged_loan(piece):
        expected = checksum(piece)
        if piece.flags.writeable:
            piece[-1] ^= 1
        return expected

    monkeypatch.setattr(stripes, "send_span", damaged)
    monkeypatch.setattr(stripes, "checksum", damaged_loan)
    with pytest.raises(oarlock.LinkFailed, match="push"):
        session.call(lambda _: (tmp_path / "seen").touch(), np.ones(count)).get()
    assert not (tmp_path / "seen").exists()


@pytest.mark.parametrize("count", [100, MB])
def test_a_damaged_reply_is_never_returned(session, count):
    session.on(3).send(work.damage_writes)
    with pytest.raises(oarlock.LinkFailed, match="checksum"):
        session.call(np.ones, count).get(3)


@pytest.mark.parametrize("transport", rig.TRANSPORTS)
@pytest.mark.parametrize("count", [2000, MB])
def test_a_contribution_damaged_on_a_stream_fails_the_reduction(transport, count):
    with proxied_session(transport=transport) as (session, proxy):
        rig.works(session)
        proxy.strike("flip", "in", 5000)
        with pytest.raises(oarlock.LinkFailed, match=r"allreduce.*checksum"):
            session.call(work.sum_once, count).get()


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


def test_a_damaged_contribution_in_a_pipe_is_never_summed():
    def step():
        x = np.ones(1000, "float32")
        oarlock.allreduce(x)
        if oarlock.rank() == 0:
            # A frame with the right tag and length, one bit of which changes after its checksum is taken.
            meeting = api.context.world._meeting

            def swap_badly(views, fds, totals, kind, tag, flags, sender):
                frame = bytearray(frames.encode(kind, flags, tag, views[0][1]))
                frame[-1] ^= 1
                os.write(fds[1][1], frame)
                meeting.disagree(1)

            meetings.swap = swap_badly
        return oarlock.allreduce(x)

    with rig.open_session(2, "pipe") as session, pytest.raises(oarlock.LinkFailed, match="checksum"):
        session.call(step).get()
