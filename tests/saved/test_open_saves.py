"""Open bugs of saved values."""

import contextlib
import os
import queue
import signal

import pytest

import oarlock
from oarlock._controller.saved.placing import Placing
from tests.saved.agents import PATIENCE_S


@pytest.mark.xfail(strict=True, raises=TimeoutError, reason="hosts go on copying without the session")
def test_a_save_that_is_still_being_copied_raises_its_sessions_ending(monkeypatch):
    placings = queue.SimpleQueue()
    monkeypatch.setattr(Placing, "_ask", lambda *_: placings.put(None))  # No host's answer has come yet.
    with contextlib.suppress(oarlock.SessionEnded), oarlock.Session(1) as session:
        future = session.save(session.put(1))
        placings.get(timeout=PATIENCE_S)
        os.kill(session.members[0].pid, signal.SIGKILL)
        assert isinstance(future.exception(10), oarlock.WorkerLost)
