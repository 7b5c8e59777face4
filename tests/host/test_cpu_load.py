"""A host's load is judged by the shares of its cores' time that are in use, and stolen."""

import os
import time

import numpy as np
import pytest

import oarlock
from oarlock._collectives.context import current
from oarlock._controller.placement.connectors import Connector
from oarlock._health.status_table import IS_STOLEN
from oarlock._host import cpu_load
from oarlock._io.handshake import Hello
from oarlock._io.secret import load_secret
from oarlock._os.cpu_limits import Quota
from oarlock._protocol.agent import HOST_STATUS
from oarlock._queues.memory import Load
from tests.support.fleet import agent, until

LIGHT, CROWDED, STOLEN = Load


@pytest.fixture
def judge(monkeypatch):
    """Lets periods pass on 20 cores, and gives the load after each. Shares are percentages of all time."""
    monkeypatch.setattr(cpu_load, "quota", Quota)
    meter, ticks = cpu_load.CpuLoad(), [1, 0, 0]
    monkeypatch.setattr(cpu_load, "_read_ticks", lambda: cpu_load._Ticks(*ticks))
    meter.update()

    def periods(*used, stolen=0):
        seen = []
        for each in used:
            ticks[:] = ticks[0] + 1000, ticks[1] + 1000 - 10 * each, ticks[2] + int(10 * stolen)
            meter.update()
            seen.append(meter.load)
        return seen

    return periods


def test_a_host_becomes_crowded_above_a_half_and_stays_so_down_to_a_third(judge):
    assert judge(45, 60, 45, 30, 45) == [LIGHT, CROWDED, CROWDED, LIGHT, LIGHT]


def test_a_little_steal_time_changes_nothing(judge):
    assert judge(40, stolen=1) == judge(2, stolen=0.5) == [LIGHT]


def test_steal_time_is_remembered_for_a_minute_while_spinning_hides_it(judge):
    assert judge(20, stolen=2) == [STOLEN]
    assert judge(*[55] * 120) == [STOLEN] * 119 + [LIGHT]


def is_stolen():
    return current().health.table.head[IS_STOLEN]


def cpu_s_of_a_late_sum():
    oarlock.barrier()
    start_s = time.thread_time()
    time.sleep(oarlock.rank())
    assert oarlock.allreduce(np.ones(1)) == 2
    return time.thread_time() - start_s


@pytest.mark.parametrize("transport", ["auto", "tcp"])
def test_workers_on_a_full_host_hear_of_steal_time_and_still_sleep_in_a_long_wait(
    transport, tmp_path, monkeypatch
):
    (tmp_path / "sitecustomize.py").write_text(
        "import itertools, oarlock._host.cpu_load as load\n"
        "load._read_ticks = (load._Ticks(100 * n, 0, 20 * n) for n in itertools.count(1)).__next__"
    )
    monkeypatch.setenv("PYTHONPATH", str(tmp_path), prepend=os.pathsep)
    with oarlock.Session(2, transport=transport) as session:
        until(lambda: all(session.call(is_stolen).gather()), 30)
        assert session.call(cpu_s_of_a_late_sum).gather()[0] < 0.5


def test_nobody_spins_on_a_crowded_host(judge):
    assert judge(60, 45, 30, stolen=5) == [CROWDED, CROWDED, STOLEN]


def test_spinning_that_fills_the_host_is_not_tried_again_for_a_minute(judge):
    assert judge(30, 95, stolen=5) == [STOLEN, CROWDED]
    assert judge(*[30] * 120, stolen=5) == [LIGHT] * 119 + [STOLEN]


@pytest.mark.parametrize(
    ("cores", "workers", "price"), [(Quota().cores, 64, 0), (4, 4, 0), (8, 64, 0), (4, 8, 32), (0.5, 1, 32)]
)
def test_spinning_has_a_price_if_the_workers_could_spin_past_the_quota(cores, workers, price, monkeypatch):
    monkeypatch.setattr("os.sched_getaffinity", lambda _: set(range(8)))
    monkeypatch.setattr(cpu_load, "quota", lambda: Quota(cores))
    assert cpu_load.CpuLoad(workers).allowance()[1] == price


def test_spinning_has_a_price_for_a_minute_after_the_quota_ran_out(monkeypatch):
    monkeypatch.setattr(cpu_load, "quota", iter([Quota(4, 7)] * 2 + [Quota(4, 8)] * 121).__next__)
    meter = cpu_load.CpuLoad(2)
    assert [meter.update() or meter.allowance()[1] for _ in range(122)] == [0] + [8] * 120 + [0]


def test_a_host_whose_quota_ran_out_is_crowded_although_its_cores_are_idle(judge, monkeypatch):
    monkeypatch.setattr(cpu_load, "quota", lambda: Quota(4, 1))
    assert judge(20, 20) == [CROWDED, LIGHT]


def test_a_session_that_is_given_other_cores_does_not_take_their_past_for_steal_time(monkeypatch):
    ticks = [(9000, 5000, 0, {b"cpu0"}), (9050, 5040, 300, {b"cpu1"}), (9100, 5080, 300, {b"cpu1"})]
    monkeypatch.setattr(cpu_load, "_read_ticks", lambda: cpu_load._Ticks(*ticks.pop(0)))
    monkeypatch.setattr(cpu_load, "quota", Quota)
    meter = cpu_load.CpuLoad()
    assert [meter.update() or (meter.load, meter.stolen) for _ in range(3)] == [(LIGHT, 0)] * 3


def test_this_machine_can_be_read():
    ticks = cpu_load._read_ticks()
    assert 0 < ticks.idle < ticks.total - ticks.stolen


def test_an_agent_remembers_a_theft_of_busy_cores_until_they_are_busy_without_or_long_idle(monkeypatch):
    def is_robbed_after(periods, used, stolen):
        for _ in range(periods):
            ticks[:] = ticks[0] + 100, ticks[1] + 100 - used, ticks[2] + stolen
            theft.update()
        return theft.is_robbed

    theft, ticks = cpu_load.Theft(), [0, 0, 0]
    monkeypatch.setattr(cpu_load, "_read_ticks", lambda: cpu_load._Ticks(*ticks))
    assert not is_robbed_after(10, 10, 8) and not is_robbed_after(10, 60, 12)
    assert is_robbed_after(2, 80, 40) and is_robbed_after(100, 2, 0) and not is_robbed_after(50, 2, 0)
    assert is_robbed_after(2, 80, 40) and not is_robbed_after(1, 80, 0)


@pytest.mark.usefixtures("patient_placement")
def test_a_session_passes_over_a_robbed_agent_that_it_would_fit_best(tmp_path, monkeypatch):
    def is_robbed():
        (connector := Connector(robbed.host, load_secret())).query(Hello("status"), HOST_STATUS, 30)
        return connector.is_robbed

    (tmp_path / "sitecustomize.py").write_text(
        "import itertools, oarlock._host.cpu_load as load\n"
        "load._read_ticks = (load._Ticks(100 * n, 0, 60 * n) for n in itertools.count(1)).__next__\n"
        "load.Theft.PERIOD_S = 0.05"
    )
    with agent("--slots", "2") as sound:
        monkeypatch.setenv("PYTHONPATH", str(tmp_path), prepend=os.pathsep)
        with agent("--slots", "1") as robbed:
            until(is_robbed, 60)
            with oarlock.Session(1, hosts=[robbed.host, sound.host]) as session:
                assert session.members[0].host == sound.host
