"""Looking for shards in a large fleet costs a bounded time, on a scripted clock."""

from types import SimpleNamespace

import pytest

from oarlock._controller.transfer import holders
from oarlock._protocol.shard_cache import Holdings

ASK_S, HOSTS = 0.002, [f"h{index}" for index in range(900)]


@pytest.fixture
def fleet(monkeypatch):
    fleet = SimpleNamespace(now_s=0.0, holds={})

    def ask(_search, host, address, _hello, _check):
        fleet.now_s += ASK_S
        return address, Holdings([fleet.wanted] * (fleet.wanted in fleet.holds.get(host, ())), [], 1)

    def find(name, size_bytes):
        fleet.wanted = name
        found = search.find([name], size_bytes, None, lambda jobs: [job() for job in jobs])
        return [holder.address for holder in found.get(name, ())]

    monkeypatch.setattr(holders, "time", SimpleNamespace(monotonic=lambda: fleet.now_s))
    monkeypatch.setattr(holders.HolderSearch, "_ask", ask)
    search = holders.HolderSearch(SimpleNamespace(hosts=HOSTS, spec=SimpleNamespace(nodes=[])))
    fleet.find = find
    return fleet


def test_many_small_shards_that_nobody_has_do_not_each_cost_a_pass_over_the_fleet(fleet):
    assert not any(fleet.find(str(rank), 8 << 20) for rank in range(64))
    assert fleet.now_s < 1


def test_a_large_shard_is_still_looked_for_everywhere(fleet):
    for rank in range(8):
        fleet.find(str(rank), 8 << 20)
    fleet.holds = {HOSTS[517]: ["large"]}
    assert fleet.find("large", 2 << 30) == [HOSTS[517]]


def test_a_host_that_had_one_shard_is_asked_for_the_others(fleet):
    fleet.holds = {HOSTS[517]: [str(rank) for rank in range(64)]}
    sizes = [2 << 30] + [1 << 20] * 63
    assert [fleet.find(str(rank), size) for rank, size in enumerate(sizes)] == [[HOSTS[517]]] * 64


def test_a_wide_session_does_not_ask_every_earlier_holder_for_each_shard(fleet):
    fleet.holds = {host: [str(at // 4)] for at, host in enumerate(HOSTS[:64])}
    for rank in range(16):
        assert len(fleet.find(str(rank), 2 << 30)) == 4
    fleet.now_s = 0
    assert not any(fleet.find(str(rank), 1 << 20) for rank in range(16, 256))
    assert fleet.now_s < 1
