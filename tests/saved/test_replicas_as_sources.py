"""What replicas have restored is a source for their supervisor, whatever became of the save."""

import os
import signal
from types import SimpleNamespace

import numpy as np
import pytest

import oarlock
from tests.support.fleet import status_of, until
from tests.support.proxy import Proxy
from tests.transfer.test_pins import lose_a_session

SMALL, LARGE = 1000, 5 << 19


def save_weights(hosts, size, version=0, **options):
    with oarlock.Session(2, hosts=hosts) as trainer:
        weights = trainer.call(lambda: np.full(size, 2 * version + oarlock.rank()))
        return trainer.save(weights, axis=0, **options).result()


def start(session):
    return SimpleNamespace(session=session)


def restore(model, saved):
    model.weights = model.session.restore(saved)


def sums(supervisor, replicas):
    def ask_all():
        for key in range(20):
            with supervisor.use(key=key) as model:
                seen[model.session] = sum(model.session.call(np.sum, model.weights).gather())
        return len(seen) >= replicas

    seen = {}
    until(ask_all, 60)
    return {*seen.values()}


def kill(fleet, hosts):
    for host in hosts:
        os.kill(fleet.pids[fleet.hosts.index(host)], signal.SIGKILL)


@pytest.mark.parametrize("size", [SMALL, LARGE])
def test_an_updates_value_outlasts_all_of_its_holders(size):
    with (
        oarlock.local_fleet(5, 1) as fleet,
        oarlock.Supervisor(start, 1, hosts=fleet.hosts[2:], replicas=2) as supervisor,
    ):
        saved = save_weights(fleet.hosts[:2], size)
        until(lambda: supervisor.serving == 2, 60)
        supervisor.update(restore, saved)
        kill(fleet, saved.hosts)
        lose_a_session(supervisor)
        assert sums(supervisor, 2) == {size}
        with supervisor.use() as model:
            kill(fleet, [model.session.members[0].host])
        until(lambda: model.session.ending, 60)
        assert sums(supervisor, 2) == {size}


def test_a_large_value_of_set_up_comes_from_a_replica_that_has_it_and_is_not_kept():
    def set_up(session):
        return SimpleNamespace(session=session, weights=session.restore(saved))

    with oarlock.local_fleet(4, 2) as fleet:
        saved = save_weights(fleet.hosts[:2], LARGE)
        with oarlock.Supervisor(set_up, 2, hosts=fleet.hosts[2:], replicas=2) as supervisor:
            assert sums(supervisor, 2) == {LARGE}
            kill(fleet, saved.hosts)
            lose_a_session(supervisor)
            assert sums(supervisor, 2) == {LARGE}
            assert [status_of(host).kept_bytes for host in fleet.hosts[2:]] == [0, 0]


def test_set_up_gets_no_released_value_from_a_replica():
    def set_up(session):
        try:
            return SimpleNamespace(session=session, weights=session.restore(saved))
        except oarlock.Unavailable:
            return SimpleNamespace(session=session, weights=session.put(0))

    with oarlock.local_fleet(4, 2) as fleet:
        saved = save_weights(fleet.hosts[:2], LARGE)
        with oarlock.Supervisor(set_up, 2, hosts=fleet.hosts[2:], replicas=2) as supervisor:
            assert sums(supervisor, 2) == {LARGE}
            saved.release().result(60)
            lose_a_session(supervisor)
            assert sums(supervisor, 2) == {LARGE, 0}


def test_a_large_part_that_many_hosts_need_does_not_leave_its_holder_for_each():
    with oarlock.local_fleet(7, 1) as fleet, Proxy(fleet.hosts[0]) as proxy:
        with oarlock.Session(1, hosts=[proxy.address]) as trainer:
            saved = trainer.save(trainer.call(np.arange, 2 * LARGE), axis=0).result()
        passed = []
        proxy.filter = lambda piece, *_: passed.append(len(piece)) or piece
        with oarlock.Session(6, hosts=fleet.hosts[1:]) as session:
            assert np.array_equal(np.concatenate(session.restore(saved).gather()), np.arange(2 * LARGE))
        assert sum(passed) < 4 * saved.size_bytes
