"""A controller that holds its GIL through a whole handshake is dropped by the agent, and dials again."""

import numpy as np
import pytest

from oarlock._io import handshake
from tests.support import work
from tests.support.sessions import MB


@pytest.mark.long
@pytest.mark.parametrize("layout", ["hosts"])
def test_a_push_survives_a_gil_that_is_held_during_its_handshake(session, monkeypatch):
    finish, held = handshake.finish, []

    def finish_late(*args):
        if not held:
            held.append(True)
            work.hold_the_gil(11)
        return finish(*args)

    monkeypatch.setattr(handshake, "finish", finish_late)
    assert session.on(3).call(len, session.on(3).put(np.ones(MB))).get() == MB
    assert held
