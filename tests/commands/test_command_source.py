"""How long a worker spins for its next command depends on its host's load."""

from types import SimpleNamespace

import pytest

from oarlock._health.status_table import CORES, STREAMS
from oarlock._queues.memory import Load
from oarlock._worker.command_source import RingSource


def spins(load, cores, streams, is_eager):
    spins_ns = []
    ring = SimpleNamespace(frames=list, wait=lambda _, spin_ns, *__: spins_ns.append(spin_ns) or True)
    stream = SimpleNamespace(ring=ring, read_into=None)
    table = SimpleNamespace(node=SimpleNamespace(count=8), head={CORES: cores})
    table.row = lambda *_: SimpleNamespace(words={STREAMS: streams})
    health = SimpleNamespace(rank=0, size=8, table=table, spec=SimpleNamespace(direct=False))
    RingSource(health, SimpleNamespace(command_ring=lambda: stream, load=[load])).wait(is_eager)
    return spins_ns


@pytest.mark.parametrize("load", Load)
@pytest.mark.parametrize(("cores", "streams"), [(8, 0b1), (9, 0b1), (16, 0b101), (17, 0b101)])
def test_a_worker_spins_between_steps_only_if_cores_are_stolen_and_to_spare(load, cores, streams):
    assert spins(load, cores, streams, False) == [
        50_000_000 if load is Load.STOLEN and cores in (9, 17) else 0
    ]


@pytest.mark.parametrize(("cores", "streams", "spin_ns"), [(7, 0b1, 0), (8, 0b1, 2_000_000), (8, 0b101, 0)])
def test_after_an_answer_a_crowded_host_spins_only_with_a_core_for_every_stream(cores, streams, spin_ns):
    assert spins(Load.CROWDED, cores, streams, True) == [spin_ns]
