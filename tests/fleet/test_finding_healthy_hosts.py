"""Trouble with one host, nameserver or certificate keeps nobody from the hosts that are healthy."""

import http.client
import os
import shutil
import signal
import socket
import threading
import time

import pytest

import oarlock
from oarlock._controller.placement.host_selection import ANSWER_S, SlotSearch
from oarlock._controller.placement.suspects import BLAME, Suspects, blame_of
from oarlock._controller.supervision.blame import Blame
from oarlock._controller.transfer import push
from oarlock._controller.transfer.holders import HolderSearch
from oarlock._io.secret import load_secret
from oarlock._protocol.transfer import FromHosts
from oarlock.bench.meters import process_tree
from tests.io.test_tls import folders  # noqa: F401  (A fixture.)
from tests.support.fleet import agent, check_serves, hosts_of, signal_all, state_of, status_of, until
from tests.support.proxy import Proxy
from tests.transfer.test_shards import digest
from tests.transfer.test_sources import SHARD, holds


@pytest.fixture(autouse=True)
def patience_with_holders(monkeypatch):
    """On a busy machine, one may answer too late to be used."""
    monkeypatch.setattr("oarlock._controller.transfer.holders.ANSWER_TIMEOUT_S", 30)


@pytest.fixture(scope="module")
def hosts():
    with oarlock.local_fleet(2, 1) as fleet:
        yield fleet.hosts


def test_slots_held_on_a_failing_host_are_given_up_for_a_less_blamed_one(hosts):
    suspects = Suspects()
    suspects.add(hosts[0], 2 * BLAME)
    suspects.add(hosts[1])
    held = SlotSearch(hosts[:1], load_secret(), 1, ()).run(time.monotonic() + 30)
    [chosen] = SlotSearch(hosts, load_secret(), 1, suspects).run(time.monotonic() + 30, held)
    chosen.close()
    until(lambda: all(status_of(host).free for host in hosts))
    assert chosen.connector.host == hosts[1]


def test_a_host_that_keeps_failing_after_set_up_comes_to_outweigh_one_that_failed_once():
    blame = Blame(suspects := Suspects())
    suspects.add("once")
    for _ in range(4):
        blame.set_up_succeeded(["always"])
        blame.ended(oarlock.WorkerLost("", "", host="always"), ["always"])
    assert blame_of("always", suspects) > blame_of("once", suspects)


@pytest.fixture
def nameserver(hosts, monkeypatch):
    """An event. It answers for its `host` only while that is set."""
    answers, real = threading.Event(), socket.getaddrinfo
    name = f"n{os.urandom(4).hex()}.test"
    answers.host = hosts[0].replace("127.0.0.1", name)

    def resolve(host, *args, **options):
        if os.fsdecode(host) == name:
            answers.wait()
            host = "127.0.0.1"
        return real(host, *args, **options)

    monkeypatch.setattr(socket, "getaddrinfo", resolve)
    yield answers
    answers.set()


def test_a_silent_nameserver_is_named(nameserver, monkeypatch):
    monkeypatch.setattr("oarlock._controller.placement.host_selection.ANSWER_S", 0.2)
    with pytest.raises(oarlock.FleetFull, match=f"DNS has not answered for {nameserver.host}"):
        oarlock.Session(1, hosts=[nameserver.host], placement_timeout_s=0.2)


def test_a_name_may_take_longer_to_resolve_than_a_host_may_to_answer(nameserver):
    nameserver.wait = lambda: time.sleep(ANSWER_S + 0.5)
    with oarlock.Session(1, hosts=[nameserver.host]) as session:
        check_serves(session)


def test_a_known_host_is_found_while_no_nameserver_answers(nameserver):
    nameserver.set()
    status_of(nameserver.host)
    nameserver.clear()
    with oarlock.Session(1, hosts=[nameserver.host]) as session:
        check_serves(session)


def test_workers_need_no_nameserver_to_read_from_a_holder(nameserver, hosts, monkeypatch):
    nameserver.set()
    with oarlock.Session(1, hosts=[nameserver.host]) as occupant:
        occupant.put(SHARD, keep=True)
        with oarlock.Session(1, hosts=[nameserver.host, hosts[1]]) as session:
            monkeypatch.setattr(push.Courier, "_send", lambda *_: pytest.fail("the controller sent it"))
            assert holds(session, session.put(SHARD, keep=True))


def readiness(process):
    connection = http.client.HTTPConnection(process.http, timeout=30)
    try:
        connection.request("GET", "/readyz")
        response = connection.getresponse()
        return response.status, b"certificate" in response.read()
    finally:
        connection.close()


@pytest.mark.parametrize("fault", ["expired", "foreign"])
def test_an_agent_is_ready_only_while_its_certificate_is_accepted(fault, folders, tmp_path):  # noqa: F811
    shutil.copytree(folders[fault], tmp_path, dirs_exist_ok=True)
    env = {**os.environ, "OARLOCK_TLS": str(tmp_path)}
    with agent("--slots", "1", "--http", "127.0.0.1:0", env=env) as process:
        until(lambda: readiness(process) == (503, True))
        shutil.copytree(folders["good"], tmp_path, dirs_exist_ok=True)
        until(lambda: readiness(process) == (200, False))


@pytest.mark.parametrize("is_controller_quicker", [True, False])
def test_a_slow_holder_is_left_only_for_a_quicker_controller(is_controller_quicker, monkeypatch):
    time_sending, own_rate, passed = push._Push._time_sending, 1e9 if is_controller_quicker else 1e-9, []
    monkeypatch.setattr(push, "_FIRST_REVIEW_S", 0.05)  # Too soon for the holder to have finished a chunk.
    monkeypatch.setattr(push._Push, "_time_sending", lambda *args: time_sending(*args) and own_rate)

    def crawl(piece, *_):
        passed.append(len(piece))
        time.sleep(len(piece) / (2e6 if is_controller_quicker else 20e6))
        return piece

    with oarlock.local_fleet(3, 1) as fleet, oarlock.Session(1, hosts=fleet.hosts[:1]) as occupant:
        occupant.put(SHARD, keep=True)
        with (
            Proxy(fleet.hosts[0]) as proxy,
            oarlock.Session(2, hosts=[proxy.address, *fleet.hosts[1:]]) as session,
        ):
            proxy.filter = crawl
            assert holds(session, session.put(SHARD, keep=True))
    assert (sum(passed) < SHARD.nbytes / 2) == is_controller_quicker


def test_a_review_keeps_a_holder_that_is_still_receiving_the_shard(monkeypatch):
    find, carry_out, sent = HolderSearch.find, push._Push._carry_out, []

    def find_unfinished(*args):
        return {name: [each._replace(whole=False) for each in found] for name, found in find(*args).items()}

    def stop_after_a_chunk(self, plan):
        sent.extend(plan.sends)
        [target] = self._targets
        rest = target.missing - {0} if 0 in target.missing else set()
        target.missing -= rest
        carry_out(self, plan)
        target.missing |= rest

    with oarlock.local_fleet(2, 1) as fleet, oarlock.Session(1, hosts=fleet.hosts[:1]) as occupant:
        occupant.put(SHARD, keep=True)
        with oarlock.Session(1, hosts=fleet.hosts) as session:
            monkeypatch.setattr(push, "_FIRST_REVIEW_S", 0)
            monkeypatch.setattr(push, "FromHosts", lambda hosts, _: FromHosts(hosts))
            monkeypatch.setattr(push._Push, "_time_sending", lambda *_: 1e-9)
            monkeypatch.setattr(push._Push, "_carry_out", stop_after_a_chunk)
            monkeypatch.setattr(HolderSearch, "find", find_unfinished)
            assert holds(session, session.put(SHARD, keep=True))
    assert not sent


def test_a_holder_goes_on_while_the_controller_sends_another_shard(monkeypatch):
    monkeypatch.setattr(push, "_FIRST_REVIEW_S", 0.3)
    send, sent_to, deliver, pushes = push.Courier._send, set(), push._Push.deliver, []
    monkeypatch.setattr(push._Push, "deliver", lambda own, *rest: pushes.append(own) or deliver(own, *rest))

    def send_after_the_holder(self, loads, *rest):
        sent_to.update(target.rank for target in loads)
        until(lambda: not any(target.missing for target in pushes[-1]._targets if target.rank == 1), 30)
        return send(self, loads, *rest)

    with oarlock.local_fleet(3, 1) as fleet, oarlock.Session(1, hosts=fleet.hosts[:1]) as occupant:
        occupant.put(SHARD, keep=True)
        with (
            Proxy(fleet.hosts[0]) as proxy,
            oarlock.Session(2, hosts=[proxy.address, *fleet.hosts[1:]]) as session,
        ):
            proxy.filter = lambda piece, *_: time.sleep(len(piece) / 40e6) or piece
            monkeypatch.setattr(push.Courier, "_send", send_after_the_holder)
            values = [SHARD[: 1 << 20], SHARD]
            assert session.call(digest, session.scatter(values, keep=True)).gather() == [*map(digest, values)]
    assert sent_to == {0}


def test_an_outage_does_not_wait_for_the_slots_of_a_dead_standby():
    made = []
    with (
        oarlock.local_fleet(4, 1) as fleet,
        oarlock.Supervisor(
            lambda session: made.append(session) or session,
            2,
            hosts=fleet.hosts,
            standby=1,
            placement_timeout_s=60,
        ) as supervisor,
    ):
        state_of(supervisor)
        until(lambda: supervisor._roster.standbys, 30)
        lost = [fleet.pids[fleet.hosts.index(hosts_of(session)[-1])] for session in made]
        signal_all([pid for each in lost for pid in process_tree(each)], signal.SIGKILL)
        until(lambda: len(made) == 3, 20)
        with supervisor.use() as session:
            check_serves(session)


def test_a_restart_that_has_room_leaves_a_dead_standby_its_slots():
    made, may_finish = [], threading.Event()

    def set_up(session):
        made.append(session)
        if len(made) == 3:
            may_finish.wait(30)

    with (
        oarlock.local_fleet(2, 1) as fleet,
        oarlock.Supervisor(set_up, 1, hosts=fleet.hosts, standby=1) as supervisor,
    ):
        state_of(supervisor)
        until(lambda: supervisor._roster.standbys, 30)
        signal_all([session.members[0].pid for session in made], signal.SIGKILL)
        until(lambda: len(made) == 3 and made[0].ending and made[1].ending, 30)
        try:
            with pytest.raises(oarlock.FleetFull):
                oarlock.Session(1, hosts=fleet.hosts, placement_timeout_s=0.5).close()
        finally:
            may_finish.set()
