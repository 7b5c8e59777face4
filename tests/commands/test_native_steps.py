"""Native code opens a usual step and holds its plain calls, just as Python does all the others."""

import contextlib
import math

import pytest

import oarlock
from oarlock._controller.commands import held, steps
from oarlock._controller.commands.refs import Ref
from oarlock._protocol.commands import CALL, SEND
from tests.commands.test_interrupt_sweeps import sweep


def slots_of(value, names):
    return {name: getattr(value, name, "unset") for name in names}


def state_after(session, hold, kind, ranks, timeout_s):
    """Of the step's batch, its call and its ref, but for what tells two steps apart."""
    target = session.on(ranks)
    with contextlib.suppress(ZeroDivisionError), session.step():
        batch = steps.callers_batch(session._queue.scope)
        batch.number = 7
        with session.deadline(timeout_s) if timeout_s else contextlib.nullcontext():
            result = hold(session._queue, kind, [b"head", b"rest"], target._ranks, (1,))
        (call,) = batch.items
        assert result is (call.ref or True) and (kind == SEND or result.held_in is batch)
        outer, detail, payload, noted = call.frame
        state = (
            slots_of(batch, {*held.Held.__slots__} - {"items", "unit"}),
            batch.unit and (batch.unit.timeout_s, batch.unit.has_waited, batch.unit.expiry_s < math.inf),
            slots_of(call, {*held.Call.__slots__} - {"frame", "ref"}),
            (outer, detail, payload if type(payload) is bytes else b"".join(payload), noted),
            slots_of(call.ref, {*Ref.__slots__} - {"held_in", "key", "__weakref__"}),
        )
        state[0]["fetches"] = [*batch.fetches]
        raise ZeroDivisionError
    return state


@pytest.mark.parametrize("timeout_s", [None, 5])
@pytest.mark.parametrize("kind", [SEND, CALL])
def test_both_leave_the_same_state(local, kind, timeout_s, monkeypatch):
    everyone = range(len(local.members))
    for ranks in everyone, [1]:
        local.call(abs, 1).get()
        with monkeypatch.context() as patch:
            patch.setattr(held.Held, "hold", None)
            natively = state_after(local, oarlock._native.hold_plain, kind, ranks, timeout_s)
        with monkeypatch.context() as patch:
            patch.setattr(steps, "open_step", lambda *_: False)
            assert natively == state_after(local, steps._hold_slowly, kind, ranks, timeout_s)


def test_a_deadline_covers_nothing_once_it_has_ended_and_cannot_be_entered_again(local):
    with (block := local.deadline(1)), local.deadline(2):
        assert local._queue.timeout_s() == 1
    assert local._queue.timeout_s() == math.inf
    with pytest.raises(RuntimeError, match="own call of deadline"), block:
        pass


@pytest.mark.parametrize("transport", ["auto", "tcp"])
def test_ctrl_c_anywhere_in_a_request_leaves_no_block_open_and_no_half_step(transport):
    source = """
        def request():
            with supervisor.use(turn) as (session, log), session.deadline(60), session.step():
                session.send(list.append, log, turn)
                ref = session.call(list.append, log, turn)
            ref.get()

        set_up = lambda session: (session, session.put([]))
        with oarlock.Supervisor(set_up, 1, depth=4, transport=sys.argv[1]) as supervisor:
            for turn in rounds():
                interrupted(request)
                with supervisor.use() as (session, log):
                    assert session.call(list.count, log, turn).get(timeout_s=60) in (0, 2), turn
                    assert session._streams.steps.is_clear() and session._queue.timeout_s() > 60, turn
                assert not supervisor._roster.serving[0].blocks.count(), turn
    """
    sweep(source, transport)
