"""The plans of random layouts give a plain sum's bits. Every member is a thread of this process."""

import contextlib
import itertools
import socket
from concurrent.futures import ThreadPoolExecutor
from types import SimpleNamespace

import ml_dtypes
import numpy as np
import pytest

from oarlock._collectives.allreduce import allreduce_steps
from oarlock._collectives.intra_node import SLOT_BYTES, NodeGroup
from oarlock._collectives.plan import Planner
from oarlock._collectives.topology import Topology
from oarlock._native import run_steps
from oarlock._os.pages import Pages
from oarlock._protocol.spec import Node, Spec
from tests.support.sessions import seeds

SLOT = SLOT_BYTES + 8192
PATIENT = 1, 2, 5
"""The outcomes that only say that a time slice is over."""


def random_spec(random, many_hosts):
    """No address is dialled. One that is not loopback only makes the planner expect a real network."""
    address, counts = (
        random.choice(["127.0.0.1:1", "192.0.2.1:1"]),
        random.integers(random.integers(2, 7), 8, random.integers(5, 9))
        if many_hosts
        else random.integers(1, 8, random.integers(1, 5)),
    )
    firsts = itertools.accumulate(counts.tolist(), initial=0)
    nodes = [
        Node("host", address, first, count, machine=int(random.integers(2)))
        for first, count in zip(firsts, counts.tolist(), strict=False)
    ]
    return Spec("generation", nodes, random.choice(["auto", "auto", "auto", "tcp"]), 7, 600)


def plain_sum(rows, hosts):
    """By rank on a host and then by host, in float32, with one rounding."""
    partials = [
        sum((rows[rank].astype("f4") for rank in host[1:]), rows[host[0]].astype("f4")) for host in hosts
    ]
    return sum(partials[1:], partials[0]).astype(rows[hosts[0][0]].dtype)


def node_groups(nodes):
    for node in (node for node in nodes if len(node) > 1):
        counters, slots = Pages(SLOT, huge=False), Pages(2 * len(node) * SLOT, huge=False).view()
        for index, rank in enumerate(node):
            group = NodeGroup(tuple(node), index, counters, slots, SLOT)
            group.use_slots(2 * index * SLOT)
            yield rank, group


def report(outcome, culprit, detail):
    assert outcome in PATIENT, (outcome, culprit, detail)


@pytest.mark.parametrize("seed", seeds(40))
@pytest.mark.parametrize("many_hosts", [False, True])
def test_every_member_gets_the_bits_of_a_plain_sum_whoever_leads(seed, many_hosts):
    random = np.random.default_rng(seed)
    spec = random_spec(random, many_hosts)
    ranks = tuple(np.flatnonzero(random.random(spec.size) < random.choice([0.6, 1])).tolist()) or (0,)
    topologies = {rank: Topology(spec, ranks, rank) for rank in ranks}
    groups, hosts = dict(node_groups(topologies[ranks[0]].nodes)), topologies[ranks[0]].hosts
    links = {
        rank: SimpleNamespace(
            rows=np.tile([-1, -1, 0, 0, 0, 0], (spec.size, 1)), totals=np.zeros(2 * spec.size, "i8")
        )
        for rank in ranks
    }
    with contextlib.ExitStack() as stack, ThreadPoolExecutor(len(ranks)) as pool:
        for tag, cores in enumerate([512, 1, *random.integers(2, 9, 2).tolist()]):
            dtype = np.dtype(random.choice([ml_dtypes.bfloat16, np.float16, np.float32]))
            items = int(1_300_000 ** random.random() ** 0.5) - 1
            rows = {rank: random.standard_normal(items, "f4").astype(dtype) for rank in ranks}
            expected, runs = plain_sum(rows, hosts), []
            for rank in ranks:
                planner = Planner(topologies[rank], groups.get(rank), links[rank], seed % 3 * 4 << 16 | cores)
                steps = tuple(allreduce_steps(planner, "sum", dtype, items))
                assert rank in planner.leaders(planner.topology.host) or not planner.peers
                for peer in (peer for peer in planner.peers if links[rank].rows[peer, 0] < 0):
                    for end, (near, far) in zip(
                        socket.socketpair(), [(rank, peer), (peer, rank)], strict=True
                    ):
                        stack.enter_context(end).setblocking(False)
                        links[near].rows[far, :2] = end.fileno()
                data = rows[rank].view("u1")
                runs.append((steps, data, data, bytearray(planner.scratch_bytes), tag, 0, report))
            assert not any(pool.map(lambda run: run_steps(*run), runs))
            assert all(row.tobytes() == expected.tobytes() for row in rows.values())
