"""A slow host or link is named, and overload, unequal work or a slow fleet is not.

The traces are seeded noise around the figures of real runs, which journal/leaving-a-slow-host.md has.
"""

import itertools
import json
import random
import subprocess
import sys
from dataclasses import dataclass, field
from types import SimpleNamespace

import pytest

from benchmarks.rack import Rack
from oarlock._health.pace_history import HostSecond, PaceHistory, Second
from oarlock._health.slow_hosts import Judge
from oarlock._health.status_table import PID
from oarlock._host.pace_meter import PaceMeter
from oarlock._protocol.health import ControllerReport, HostReport, StreamReport, WorkerReport
from oarlock._protocol.pace import CONTROLLER, Flow, HostPace
from oarlock._protocol.spec import Node
from tests.host.test_environments import permitted
from tests.support import sessions as rig

SEEDS = range(10)
ALL = range(8)
CASES = [*itertools.product((2, 3), SEEDS, (0, 15)), *itertools.product([8], range(2), (0, 15))]
"""Hosts, a seed, and the healthy seconds before the trouble."""


@dataclass
class Conditions:
    """The collections hold hosts, by number."""

    awake: float = 0.35
    work: float = 1
    """How much gets done, against the usual."""
    starved: object = ()
    waiting: object = ()
    slow_cores: dict = field(default_factory=dict)
    queuing: object = ()
    busy: float = 0.8
    """How much a link that queues has to do, against what it can."""
    losing: object = ()
    late_readers: object = ()
    path: str = ""
    """What is wrong between hosts 0 and 1 alone."""
    is_one_way: bool = False
    """Only host 0 sends much."""
    has_controller: object = ()
    crowded: dict = field(default_factory=dict)
    """Hosts whose cores others keep busy, each with its workers' share and its heartbeats' queue."""


class Trace:
    def __init__(self, hosts, seed, machines=None):
        self.rng, self.hosts = random.Random(seed), range(hosts)
        self.history = PaceHistory(hosts)
        self.judge = Judge(Node(str(n), "", n, 1, machine=machines[n] if machines else n) for n in self.hosts)
        self.now_ns = self.awake_ns = self.done = 0
        self.speeds = [0] * hosts
        self.run(1, Conditions(awake=0, work=0.001))

    def noisy(self, value, spread=0.1):
        return value * self.rng.lognormvariate(0, spread)

    def flow(self, sender, peer, now):
        ends = {sender, peer}
        is_bulk = (CONTROLLER not in ends or len(self.hosts) == 1) and not (now.is_one_way and sender)
        size = self.noisy(100e6 if is_bulk else 0.2e6, 0.04) * now.work
        queues = ends.intersection(now.queuing) or (now.path == "slow" and ends == {0, 1})
        loses = ends.intersection(now.losing) or (now.path == "lossy" and ends == {0, 1})
        waits = queues or peer in now.late_readers
        queue_s = self.noisy(1.5e-3 if waits else 50e-6, 0.5)
        stray = 30 * (is_bulk and self.rng.random() < 0.1)
        lost = self.noisy(0.02 * size / 1448, 0.3) if loses else stray
        busy, delivery = (
            min(self.noisy(now.busy if waits else 0.1), 1),
            self.noisy(60e6 if queues else 2.5e9, 0.5),
        )
        return Flow(peer, size, size / 1448, lost, busy, queue_s, queue_s, delivery, self.is_local(ends, now))

    def is_local(self, ends, now):
        return any(ends == {CONTROLLER, host} for host in now.has_controller)

    def report(self, host, now):
        flows = [self.flow(host, peer, now) for peer in (CONTROLLER, *self.hosts) if peer != host]
        ping_s = self.noisy(800e-6 if host in now.queuing else 30e-6, 0.25)
        share = min(self.noisy(0.33 if host in now.starved else 0.95, 0.08), 1)
        wanted = now.awake * (0.45 if host in now.waiting else 1)
        if taken := 0.8 * (host in now.crowded):
            share, ping_s = (self.noisy(each, 0.08) for each in now.crowded[host])
        pace = HostPace(flows, None if host in now.has_controller else ping_s, wanted, share * wanted, taken)
        self.speeds[host] += int(self.noisy(1000 * now.slow_cores.get(host, 1), 0.05))
        core, half_ns = (0, 0, self.now_ns // 10**9, self.speeds[host]), self.awake_ns // 2
        stream = StreamReport(done=self.done, computing_ns=half_ns, waiting_ns=half_ns, core=core)
        return HostReport(self.now_ns, [WorkerReport(host, 0, 0, [stream])], pace=pace)

    def run(self, seconds, now):
        """Returns each second's verdicts, as pairs of a kind and a host."""
        verdicts = []
        for _ in range(seconds):
            self.now_ns += 10**9
            self.awake_ns += int(min(self.noisy(now.awake, 0.03), 1) * 1e9)
            self.done += int(self.noisy(20_000 * now.work, 0.03))
            flows = [self.flow(CONTROLLER, host, now) for host in self.hosts]
            self.history.controller = ControllerReport(0, flows=flows)
            self.history.reports = {host: self.report(host, now) for host in self.hosts}
            if second := self.history.take_second():
                slow = self.judge.judge(second).slow
                verdicts.append({(each.kind, int(host)) for each in slow for host in each.hosts})
        return verdicts


def slowed(**how):
    return Conditions(**{"awake": 1, "work": 0.7} | how)


FAULTS = {
    "a third of the processor time": (slowed(starved=[1]), "cpu"),
    "cores at a third of their speed": (slowed(slow_cores={1: 0.33}), "cpu"),
    "a tenth of the link": (slowed(queuing=[1]), "link"),
    "a link that is so slow that it drops": (slowed(queuing=[1], losing=[1]), "link"),
    "2% loss": (slowed(losing=[1], awake=0.7, work=1), "loss"),
}
HEALTHY = {
    "more work than the cores can do": slowed(work=3),
    "more than the links can carry": slowed(work=1.5, queuing=ALL, losing=ALL),
    "more than one sender's link can carry": slowed(work=1.5, queuing=[0], losing=[0], is_one_way=True),
    "one host has more to do": slowed(late_readers=[1]),
    "a crowded host waits for one with more to do": slowed(starved=[1], waiting=[1]),
    "every host is starved": slowed(starved=ALL),
    "the worst host of a crowded fleet": slowed(
        crowded=dict.fromkeys(ALL, (0.6, 30e-6)) | {1: (0.25, 30e-6)}
    ),
    "the worst link of a crowded fleet": slowed(
        queuing=ALL, crowded=dict.fromkeys(ALL, (0.2, 1e-3)) | {1: (0.15, 12e-3)}
    ),
    "every core is slow": slowed(slow_cores=dict.fromkeys(ALL, 0.33)),
    "every link is slow": slowed(queuing=ALL),
    "every link loses": slowed(losing=ALL),
    "a shared physical core": slowed(slow_cores={1: 0.54}),
    "starved, but steps are as fast": Conditions(starved=[1]),
    "loss, but steps are as fast": Conditions(losing=[1]),
}


@pytest.mark.parametrize("name", FAULTS)
def test_a_slow_host_alone_is_named_within_ten_seconds_and_cleared_when_it_recovers(name):
    fault, kind = FAULTS[name]
    for case in CASES:
        trace = Trace(*case[:2])
        assert not any(trace.run(case[2], Conditions())), case
        verdicts = trace.run(25, fault)
        assert not any(verdicts[:5]) and any(verdicts[:10]) and any(verdicts[-5:]), case
        assert set().union(*verdicts) == {(kind, 1)}, case
        assert not any(trace.run(8, Conditions())[3:]), case


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="no past shows that light steps have slowed")
def test_a_host_that_is_starved_from_the_start_is_named_under_light_work():
    assert any(Trace(2, 0).run(45, Conditions(starved=[1], work=0.3)))


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="it looks like a host with more to do")
def test_a_host_that_slows_steps_without_waiting_for_a_core_is_named():
    (trace := Trace(2, 0)).run(15, Conditions())
    assert any(trace.run(45, slowed(late_readers=[1], work=0.2)))


@pytest.mark.parametrize("name", HEALTHY)
def test_nobody_is_named_for_overload_unequal_work_or_a_slow_fleet(name):
    for case in CASES:
        trace = Trace(*case[:2])
        trace.run(case[2], Conditions(is_one_way=HEALTHY[name].is_one_way))
        assert not any(trace.run(45, HEALTHY[name])), case


def test_no_sequence_of_healthy_work_makes_a_past_that_blames_a_host():
    kinds = [
        each for name, each in HEALTHY.items() if "more" in name and each.work <= 1.5
    ]  # The links' limit.
    kinds += [
        Conditions(),
        Conditions(work=0.2, is_one_way=True),
        slowed(work=1.5, queuing=[0], is_one_way=True),
    ]
    for seed in SEEDS:
        trace = Trace(2, seed)
        for now in trace.rng.choices(kinds, k=25):
            assert not any(trace.run(trace.rng.randint(15, 40), now)), (seed, now)


@pytest.mark.parametrize("name", FAULTS)
def test_trouble_that_comes_and_goes_names_nobody(name):
    for seed in SEEDS:
        trace = Trace(2, seed)
        for _ in range(5):
            assert not any(trace.run(trace.rng.randint(4, 9), Conditions())), seed
            assert not any(trace.run(trace.rng.randint(1, 5), FAULTS[name][0])), seed


@pytest.mark.parametrize(
    ("fault", "kind"),
    [
        (slowed(path="slow"), "link"),
        (slowed(path="lossy"), "loss"),
        (slowed(queuing=[1], has_controller=[0]), "link"),
    ],
)
def test_two_hosts_that_cannot_be_told_apart_are_both_named(fault, kind):
    for seed in SEEDS:
        trace = Trace(2, seed)
        trace.run(15, Conditions(has_controller=fault.has_controller))
        assert next(filter(None, trace.run(25, fault))) == {(kind, 0), (kind, 1)}, seed


def test_a_crowded_fleet_still_has_a_host_named_that_is_far_worse_than_the_rest():
    for seed, hosts in itertools.product(SEEDS, (2, 3)):
        fault = slowed(crowded=dict.fromkeys(ALL, (0.6, 30e-6)) | {1: (0.1, 30e-6)})
        assert Trace(hosts, seed).run(12, fault)[-1] == {("cpu", 1)}, seed


def test_a_sessions_hosts_on_one_machine_do_not_starve_each_other():
    for seed in SEEDS:
        assert not any(Trace(4, seed, machines=[0, 1, 1, 1]).run(20, slowed(starved=[1, 2, 3])))


def test_hosts_on_the_same_cores_are_never_compared():
    for seed, fault in itertools.product(SEEDS, (slowed(starved=[1]), slowed(slow_cores={1: 0.2}))):
        assert not any(Trace(2, seed, machines=[5, 5]).run(20, fault))


@pytest.mark.parametrize(("symptom", "kind"), [("starved", "cpu"), ("queuing", "link"), ("losing", "loss")])
def test_a_host_with_no_peers_is_compared_with_its_past(symptom, kind):
    for seed in SEEDS:
        trace = Trace(1, seed)
        assert not any(trace.run(15, Conditions()))
        assert trace.run(10, slowed(**{symptom: [0]}))[-1] == {(kind, 0)}, seed


def test_a_link_that_holds_up_only_replies_is_named_before_the_workers_feel_it():
    for seed in SEEDS:
        trace = Trace(1, seed)
        trace.run(15, Conditions())
        assert trace.run(10, Conditions(queuing=[0], busy=2))[-1] == {("link", 0)}, seed


@pytest.mark.parametrize(("taken", "ping_s"), [(0.98, 5e-3), (0.05, 30e-6)])
def test_a_new_session_is_better_off_only_once_that_has_been_measured(taken, ping_s):
    judge = Judge([Node("0", "", 0, 1)])
    unmeasured, measured = HostSecond(), HostSecond(taken=taken, ping_queue_s=ping_s)
    paces = [judge.judge(Second({0: host}, 0, 0)) for host in [unmeasured] * 2 + [measured] * 5]
    assert any(each.has_spare_cores for each in paces) == (taken < 0.5)
    assert any(each.congestion == 0 for each in paces) == (ping_s < 1e-4)


def test_a_child_that_ends_between_two_samples_is_the_sessions_own_work():
    meter = PaceMeter(SimpleNamespace(rows=[]), None, 0)
    meter._newly_used_s()
    subprocess.run([sys.executable, "-Sc", "import time\nwhile time.process_time() < 0.3: pass"], check=True)
    assert meter._newly_used_s() > 0.25


def test_workers_that_wait_for_each_other_within_their_share_of_the_cores_are_not_starved():
    held_to_one = (
        "import os; os.sched_setaffinity(0, [min(os.sched_getaffinity(0))]); print(flush=True); input()"
    )
    with rig.python(held_to_one) as worker:
        worker.line()
        table = SimpleNamespace(rows=[SimpleNamespace(words={PID: worker.pid})], flows=list)
        table.node = SimpleNamespace(cores=8)
        meter = PaceMeter(table, SimpleNamespace(stolen=0, used=0.1), 0)
        meter._thread_shares, meter._newly_used_s = lambda *_: (0.1, 0.5), lambda: 0.6
        assert meter.sample(1).needed == pytest.approx(0.6)


THROTTLED = """
import contextlib, json, os, subprocess, sys, time, numpy as np, oarlock
from concurrent.futures import ThreadPoolExecutor
from oarlock.bench.impairments import Victim

def await_status(victim):
    command = [sys.executable, "-m", "oarlock", "status", "model"]
    while not any("link" in each.slow_host for each in members):
        members[:] = session.status()
        time.sleep(0.2)
    while f"the link of {victim} is slow" not in subprocess.check_output(command, text=True):
        pass

hosts, members = os.environ["OARLOCK_HOSTS"].split(","), []
with oarlock.Session(2, hosts=hosts, name="model") as session, contextlib.ExitStack() as undo:
    x = session.put(np.random.default_rng(0).integers(1 << 28, size=1 << 16, dtype="int32"))
    Victim(session, undo).throttle()()
    shown = undo.enter_context(ThreadPoolExecutor(1)).submit(await_status, session.members[1].host)
    while not shown.done():
        session.call(lambda x: [oarlock.allreduce(x)[0] for _ in range(8)], x).get()
    shown.result()
print(json.dumps([["link" in each.slow_host for each in members], members[0].slowdown]))
"""


@pytest.mark.long
def test_status_names_the_host_whose_real_link_is_slow():
    rack = Rack(hosts=2, cores=1, slots=1, gbit=0.2, agents="plain")
    if not rack.fits():
        pytest.skip("needs two cores")
    needs = "ip link add type veth && ip link add type bridge && hash nsenter && hostname probe"
    needs += " && tc qdisc add dev lo root tbf rate 1gbit burst 128kb latency 50ms"
    permitted("unshare", "-Urnmuipf", "--mount-proc", "sh", "-c", needs)
    output = subprocess.check_output([*rack.prefix(), sys.executable, "-c", THROTTLED])
    assert json.loads(output) == [[False, True], 0]
