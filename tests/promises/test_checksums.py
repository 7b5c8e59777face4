"""Damage is caught on every transport, shared memory included, before user code can see it."""

import gc
import mmap
import os
import time

import numpy as np
import pytest

import oarlock
from oarlock._collectives import api, communicator
from oarlock._controller.transfer import sender
from oarlock._io import frames
from oarlock._io.frames import checksum
from oarlock._io.ring import RingStream
from oarlock._worker.replies import Replier
from tests.support import sessions as rig
from tests.support import work
from tests.support.proxy import proxied_session
from tests.support.sessions import MB


def test_a_damaged_command_never_runs(session, monkeypatch, tmp_path):
    sequencer = session._queue.sequencer
    write = sequencer.write
    monkeypatch.setattr(sequencer, "write", lambda frame: write(frame.replace(b"a marker", b"a market")))
    session.send(lambda _: (tmp_path / "seen").touch(), b"a marker")
    with pytest.raises(oarlock.LinkFailed, match="checksum"):
        session.sync()
    assert not (tmp_path / "seen").exists()


@pytest.mark.parametrize("count", [MB, 3 * MB])
def test_a_damaged_push_is_never_seen(session, count, monkeypatch, tmp_path):
    def damaged(stream, pieces, on_slice, *_, send=sender.send_chunks):
        """The worker gets a byte that changed after its checksum."""
        data = bytearray().join(pieces)
        expected = checksum(data)
        data[-1] ^= len(data) > MB // 2  # Requests are shorter.
        send(stream, [data], on_slice)
        return expected

    monkeypatch.setattr(sender, "send_chunks", damaged)
    with pytest.raises(oarlock.LinkFailed, match="push"):
        session.call(lambda _: (tmp_path / "seen").touch(), np.ones(count)).get()
    assert not (tmp_path / "seen").exists()


@pytest.mark.parametrize("count", [100, MB])
def test_a_damaged_reply_is_never_returned(session, count):
    class DamagingRing:
        """The native code builds each frame in a ring that nobody reads, where it can be damaged in time."""

        def __init__(self, replier):
            memory = memoryview(mmap.mmap(-1, 4 * MB))
            self.writer, self.reader = (RingStream(memory, bounded=True) for _ in range(2))
            self.replier = replier

        def write_frame(self, *frame):
            assert self.writer.ring.write_frame(*frame)
            self.replier._write_rest(memoryview(b"".join(iter(self.reader.read, None))))
            return True

    def damage_replies():
        work.damage_writes()
        repliers = [each for each in gc.get_objects() if type(each) is Replier]
        assert len(repliers) == 1
        if repliers[0]._ring:
            repliers[0]._ring = DamagingRing(repliers[0])

    session.on(3).send(damage_replies)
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
            write_fd = api.current().resources.links.rows[1, 1]

            def send_badly(tag):
                frame = bytearray(frames.encode(frames.CHUNK, 0, tag, x))
                frame[-1] ^= 1
                os.write(write_fd, frame)
                while True:
                    comm._report(communicator._Outcome.LINK_WAITING, 1, 0)
                    time.sleep(0.01)

            comm = (world := api.current().world)._comm
            comm._prepare = send_badly
            world._forget_plans()  # A new plan is prepared before its steps run.
        return oarlock.allreduce(x)

    with rig.open_session(2, "pipe") as session, pytest.raises(oarlock.LinkFailed, match="checksum"):
        session.call(step).get()
