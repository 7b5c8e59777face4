"""What the kernel counts on each link reaches the agent of the host that sent it."""

import contextlib

import numpy as np

import oarlock
from oarlock._controller.placement.connectors import Connector
from oarlock._health.link_meter import LinkMeter
from oarlock._io.byte_stream import pipe_pair, socket_pair, tcp_pair
from oarlock._io.handshake import Hello
from oarlock._io.secret import load_secret
from oarlock._protocol.agent import HOST_STATUS


def test_a_flow_has_the_bytes_of_all_the_links_to_a_peer_since_the_last_sample():
    meter = LinkMeter(0)
    with contextlib.ExitStack() as stack:
        for make_pair in (tcp_pair, tcp_pair, socket_pair, pipe_pair):
            near, far = (stack.enter_context(contextlib.closing(end)) for end in make_pair())
            meter.add(7, near)
            for sender, receiver in ((near, far), (far, near)):  # The answer acknowledges the bytes.
                sender.write([bytes(1000)])
                assert receiver.rest(30)
        assert not meter.sample(0.1)
        assert meter.sample(2)
        (flow,) = meter.flows
        assert (flow.peer, flow.bytes_per_s, flow.is_local) == (7, 1000, True)
        assert 0 <= flow.queue_s < flow.round_trip_s
        assert meter.sample(4) and not meter.flows
    assert meter.sample(6) and not meter.flows


def test_an_agent_knows_the_links_that_leave_its_host():
    with oarlock.local_fleet(2, 1) as fleet, oarlock.Session(2, hosts=fleet.hosts) as session:
        for host, other in (fleet.hosts, fleet.hosts[::-1]):
            links = {}
            while links.keys() != {other, "controller"}:
                session.call(lambda: oarlock.allreduce(np.ones(1000))).get()
                status = Connector(host, load_secret()).query(Hello("status"), HOST_STATUS, 30)
                links = {each.peer: each for each in status.leases[0].links}
            assert all(each.round_trip_s > 0 for each in links.values())
