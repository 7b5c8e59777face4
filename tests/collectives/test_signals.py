"""A signal's handler runs only once the collective or message that it came in has ended or failed."""

import os
import signal
import threading

import numpy as np
import pytest

import oarlock
from oarlock._collectives.context import current
from oarlock._collectives.held_signals import held_longer_than
from tests.support.processes import until
from tests.support.proxy import Proxy
from tests.support.sessions import fleet_of


def signal_once_waiting(seen, then):
    health, main = current().health, threading.get_ident()

    def run():
        until(health.is_waiting)
        signal.pthread_kill(main, signal.SIGUSR1)
        until(lambda: seen or held_longer_than(0))
        then()

    threading.Thread(target=run).start()


CALLS = {
    "a sum": (lambda x: oarlock.allreduce(x, out=x), 3),
    "a kept group's broadcast": (lambda x: oarlock.group([0, 1]).broadcast(x, 1, out=x), 2),
    "a recv": (lambda x: oarlock.send(x, 0) if oarlock.rank() else oarlock.recv(1, out=x), 2),
    "a sum that only the command's end waits for": (
        lambda x: current().queue.submit(lambda: oarlock.allreduce(x, out=x)),
        3,
    ),
}


@pytest.mark.parametrize("name", CALLS)
def test_a_commands_handler_sees_only_a_finished_result(name, gate):
    def step():
        x, seen = np.full(4, oarlock.rank() + 1), []
        signal.signal(signal.SIGUSR1, lambda *_: seen.append(x.tolist()))
        gate.wait() if oarlock.rank() else signal_once_waiting(seen, gate.open)
        CALLS[name][0](x)
        return seen

    with oarlock.Session(2) as session:
        assert session.call(step).gather() == [[[CALLS[name][1]] * 4], []]


def test_a_handler_runs_once_its_collective_has_failed(gate, tmp_path):
    def step():
        if oarlock.rank():
            gate.wait()
            os._exit(1)
        signal.signal(signal.SIGUSR1, lambda *_: (tmp_path / "cause").write_text(current().health.cause.kind))
        signal_once_waiting([], gate.open)
        oarlock.barrier()

    with oarlock.Session(2) as session, pytest.raises(oarlock.WorkerLost):
        session.call(step).gather()
    assert (tmp_path / "cause").read_text() == "WorkerLost"


def kinds_seen_after_a_cut(tmp_path, fill, **options):
    """How many values a handler finds in an array, after a link broke while `fill` was half way."""

    def step():
        weights = np.full(4 << 20, 1 - oarlock.rank(), np.float32)
        signal.signal(signal.SIGUSR1, lambda *_: (tmp_path / "kinds").write_text(f"{np.ptp(weights) + 1:g}"))
        fill(weights)

    def cut_halfway(piece, *_):
        passed.append(len(piece))
        if sum(passed) < 14 << 20 or len(piece) < 1000:
            return piece
        os.kill(session.members[1].pid, signal.SIGUSR1)
        return None

    with (
        fleet_of(1, 1) as hosts,
        Proxy(hosts[0]) as first,
        Proxy(hosts[1]) as second,
        pytest.raises(oarlock.LinkFailed),
        oarlock.Session(2, hosts=[first.address, second.address], **options) as session,
    ):
        passed, first.filter, second.filter = [], cut_halfway, cut_halfway
        session.call(step).gather()
    return (tmp_path / "kinds").read_text()


FILLS = {
    "broadcast": lambda x: oarlock.broadcast(x, 0, out=x),
    "a kept group's": lambda x: oarlock.group([0, 1]).broadcast(x, 0, out=x),
    "recv": lambda x: oarlock.recv(0, out=x) if oarlock.rank() else oarlock.send(x, 1),
}


@pytest.mark.parametrize("name", FILLS)
def test_a_handler_saves_no_array_that_a_failed_collective_left_half_written(tmp_path, name):
    assert kinds_seen_after_a_cut(tmp_path, FILLS[name]) == "1"


def test_a_failed_recv_undoes_nothing_that_was_written_while_it_waited(gate, tmp_path):
    def step():
        if oarlock.rank():
            oarlock.send(np.ones(2), 0)
            gate.wait()
            os._exit(1)
        signal.signal(signal.SIGUSR1, lambda *_: (tmp_path / "saved").write_text(str(x)))
        x = np.zeros(4)[::2]
        assert oarlock.recv(1, out=x) is x
        signal_once_waiting([], lambda: (np.add(x, 6, out=x), gate.open()))
        oarlock.recv(1, out=x)

    with oarlock.Session(2) as session, pytest.raises(oarlock.WorkerLost):
        session.call(step).gather()
    assert (tmp_path / "saved").read_text() == "[7. 7.]"
