"""A link that is slow, but moves, gets nobody blamed, and does not let the end come late."""

import random
import time

import numpy as np
import pytest

import oarlock
from oarlock._controller.generation import Generation
from oarlock._controller.placement.connectors import Connector
from tests.support import sessions as rig
from tests.support import work
from tests.support.health_model import Command, Work, World
from tests.support.proxy import proxied_session
from tests.support.startup import at_startup


def delay(link, delay_s):
    link.send = lambda message: link.queue.append((link.world.now + delay_s, message))


@pytest.mark.parametrize("delay_s", [0.5, 1, 1.5])
@pytest.mark.parametrize("cut_at", [15 + step / 4 for step in range(8)])
def test_no_command_starts_after_the_fence_when_a_slow_link_is_cut(delay_s, cut_at):
    world = World(random.Random(0), (2, 1))
    world.commands += [Command([[Work(0.05)]] * world.size) for _ in range(600)]
    controller = world.controller
    delay(controller.up, delay_s), delay(controller.heartbeats, delay_s)
    world.run(cut_at)
    assert not world.cause and world.last_start_at > cut_at - 1
    world.halt("controller", cut_at)  # What it has sent still arrives.
    world.run(cut_at + 10)
    assert cut_at < world.last_start_at <= controller.fence_at


@pytest.mark.long
def test_a_stream_whose_command_is_behind_anothers_on_a_slow_link_is_not_stuck():
    with proxied_session() as (session, proxy):
        other = session.stream()
        other.call(oarlock.barrier).get()
        proxy.crawl(10, bytes_per_s=400_000)
        for _ in range(12):
            session.send(len, np.ones(500_000, np.uint8))
        assert other.call(oarlock.allreduce, 1).gather() == [4] * 4


@pytest.mark.long
def test_a_member_that_has_left_a_collective_is_not_stuck_while_its_bytes_travel(gate):
    def gather_and_go_on():
        oarlock.group([0, 2]).gather(np.ones(50_000, np.uint8), root=2)
        return gate.wait() if oarlock.rank() == 0 else gate.open()

    with proxied_session(stall_timeout_s=3) as (session, proxy):
        proxy.piece_bytes = lambda: 1000
        session.call(oarlock.alltoall, np.ones((4, 1))).get()
        proxy.crawl(6, bytes_per_s=8000)
        assert session.on([0, 2]).call(gather_and_go_on).gather() == [None] * 2


@pytest.mark.long
def test_a_host_owes_no_heartbeat_before_it_has_been_launched(monkeypatch):
    """Far away, each of a start's connections takes over a second, and none is too slow by itself."""

    def slow_dial(generation, route):
        time.sleep(1.2)
        return dial(generation, route)

    def slow_launch(generation, node, reservation):
        time.sleep(4 * bool(node.first))
        return launch(generation, node, reservation)

    dial, launch = Generation._dial_store, Generation._launch
    monkeypatch.setattr(Generation, "_dial_store", slow_dial)
    monkeypatch.setattr(Generation, "_launch", slow_launch)
    with rig.fleet_of(1, 1) as hosts, oarlock.Session(2, hosts=hosts, placement_timeout_s=1) as session:
        rig.works(session)


SLOW_RELAYS = """
import time
from oarlock._health import host_health
def slow_dial(address, secret, hello, watch, dial=host_health.dial):
    time.sleep(2.8 * bool(hello.rank))
    return dial(address, secret, hello, watch)
host_health.dial = slow_dial
"""


@pytest.mark.long
@pytest.mark.parametrize("who", ["the controller", "a relay"])
def test_a_start_outlasts_connections_that_each_take_as_long_as_placement_allows(who, monkeypatch, tmp_path):
    def slow_dial(generation, route):
        time.sleep(2.8)
        return dial(generation, route)

    def slow_open(connector, hello, watch):
        time.sleep(2.8 * (hello.route == "output"))
        return open_(connector, hello, watch)

    env = at_startup(tmp_path, SLOW_RELAYS * (who == "a relay"))
    if who == "the controller":
        dial, open_ = Generation._dial_store, Connector.open
        monkeypatch.setattr(Generation, "_dial_store", slow_dial)
        monkeypatch.setattr(Connector, "open", slow_open)
    with rig.fleet_of(1, 1) as hosts, oarlock.Session(2, hosts=hosts, env=env) as session:
        assert session.call(oarlock.rank).gather() == [0, 1]


@pytest.mark.long
def test_a_relay_owes_no_output_before_it_has_connected(tmp_path):
    env = at_startup(tmp_path, SLOW_RELAYS.replace("2.8", "3.5"))
    with rig.fleet_of(1, 1) as hosts, oarlock.Session(2, hosts=hosts, env=env) as session:
        rig.works(session)


PUSHES = {
    "an argument": lambda ranks, value: ranks.send(len, value),
    "a put": lambda ranks, value: ranks.put(value),
    "a scatter, one by one": lambda ranks, value: ranks.scatter(iter([value, 0])),
}


@pytest.mark.long
@pytest.mark.parametrize("push", PUSHES)
def test_a_rank_whose_next_command_awaits_a_push_is_not_stuck(push):
    """Rank 1 is not behind the slow link, but its command also waits for rank 2's copy."""
    with proxied_session(stall_timeout_s=3) as (session, proxy):
        stream = session.stream()
        answer = stream.on(0).call(lambda: [oarlock.recv(rank, tag=1) for rank in (1, 2)])
        proxy.crawl(6, bytes_per_s=400_000)
        PUSHES[push](stream.on([2, 1]), np.ones(4 * rig.MB, np.uint8))
        stream.on([1, 2]).send(oarlock.send, "here", 0, tag=1)
        assert answer.get() == ["here"] * 2


@pytest.mark.long
@pytest.mark.parametrize("push_is_for", ["another stream", "another rank", "a rank that hangs"])
def test_no_other_push_hides_a_hang(push_is_for):
    with proxied_session(stall_timeout_s=2) as (session, proxy):
        stream = session.stream() if push_is_for == "another stream" else session
        if push_is_for == "a rank that hangs":
            session.on(2).send(time.sleep, 600)
        session.on(0).send(oarlock.recv, 2)
        proxy.crawl(rig.PROMISE_S, bytes_per_s=200_000)
        with pytest.raises(oarlock.WorkerStuck, match="rank 2"):
            stream.on(3 if push_is_for == "another rank" else 2).put(np.ones(4 * rig.MB, np.uint8))


@pytest.mark.long
def test_a_rank_whose_one_command_is_still_arriving_is_not_blamed_for_a_full_queue():
    with proxied_session(stall_timeout_s=4) as (session, proxy):
        rig.works(session)
        proxy.crawl(8)
        size = session.on(2).call(len, bytes(900_000))
        for _ in range(25):
            session.on(0).send(len, bytes(900_000))
        assert size.get() == 900_000


def test_a_push_hides_no_rank_that_cannot_start_a_command_that_it_has():
    def shards():
        for _ in range(8):
            yield np.ones(8 * rig.MB, np.uint8)
            time.sleep(2)

    with oarlock.Session(8, stall_timeout_s=4) as session:
        (other := session.stream()).call(int).gather()
        rig.works(session)
        other.on(7).send(work.hold_the_gil, 600)
        time.sleep(0.5)
        session.send(oarlock.allreduce, 1)
        with rig.raises_within(rig.PROMISE_S + 2, oarlock.WorkerStuck) as caught:
            session.scatter(shards()).get()
        assert caught.value.rank == 7
