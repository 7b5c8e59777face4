"""What the controller's own process does, such as holding its GIL or forking, is never a host's fault."""

import os
import signal
import threading
import time

import pytest

import oarlock
from oarlock._controller import generation
from oarlock._protocol.health import Lease
from tests.support import sessions as rig
from tests.support.processes import Process, part_of, until


@pytest.mark.parametrize("failure", [oarlock.ChannelError, oarlock.Refused])
def test_status_survives_connections_that_fail(local, monkeypatch, failure):
    failures, dial = [failure("reset")] * 3, generation.dial

    def fail_at_first(*arguments):
        if failures:
            raise failures.pop()
        return dial(*arguments)

    monkeypatch.setattr(generation, "dial", fail_at_first)
    assert len(local.status()) == 4
    rig.works(local)


@pytest.mark.long
def test_a_status_that_never_gets_through_ends_nothing(local, monkeypatch):
    def fail(*_):
        raise oarlock.ChannelError("no port is free")

    monkeypatch.setattr(generation, "dial", fail)
    with pytest.raises(oarlock.ChannelError, match="no port is free"):
        local.status()
    rig.works(local)


def test_status_raises_the_ending_if_the_store_has_died(local):
    part_of(local, "store").kill()
    with rig.raises_within(rig.PROMISE_S, oarlock.StoreLost):
        local.status()


@pytest.mark.long
@pytest.mark.parametrize("layout", ["auto", "hosts"])
@pytest.mark.parametrize("step", ["start", "_connect_to_monitor"])
def test_a_start_survives_a_held_gil_and_suspects_no_host(layout, step):
    source = """
        import sys
        from oarlock._controller.generation import Generation
        from tests.support import sessions, work
        original = getattr(Generation, step := sys.argv[2])
        def hold_once(generation):
            setattr(Generation, step, original)
            work.hold_the_gil(12)
            return original(generation)
        setattr(Generation, step, hold_once)
        with sessions.open_session(3, sys.argv[1]) as session:
            sessions.works(session)
            print(len(session._placement.suspected))
    """
    with rig.python(source, layout, step) as program:
        status, out, err = program.finish()
    assert (status, out) == (0, "0\n"), err


def test_a_start_that_fails_after_its_lease_has_run_out_still_waits_for_its_agent(monkeypatch):
    start, workers, timers = generation.Generation.start, [], []

    def fail_late(self):
        workers.extend(Process(member.pid) for member in start(self)[1])
        monkeypatch.setattr(type(self.health), "lease", Lease(0, 0))
        raise ValueError("planned")

    def answer_late(self, *arguments, release=generation.Placement.release):
        agent.pause()
        timers.append(threading.Timer(0.05, os.kill, [agent.pid, signal.SIGCONT]))
        timers[-1].start()
        began = time.monotonic()
        release(self, *arguments)
        assert time.monotonic() - began >= 0.04 or not any(each.alive for each in workers)

    with oarlock.local_fleet(1, 2) as fleet:
        agent = Process(fleet.pids[0])
        monkeypatch.setattr(generation.Generation, "start", fail_late)
        monkeypatch.setattr(generation.Placement, "release", answer_late)
        try:
            with pytest.raises(ValueError, match="planned"):
                oarlock.Session(2, hosts=fleet.hosts)
        finally:
            for timer in timers:
                timer.join()


@pytest.mark.parametrize("layout", ["auto", "hosts"])
def test_a_forked_child_keeps_no_connection_that_would_hide_the_controllers_death(layout):
    source = """
        import os, sys, time, oarlock
        session = oarlock.Session(3, transport=sys.argv[1], hosts=sys.argv[2:] or None)
        if child := os.fork():
            os.waitpid(os.fork() or sys.exit(), 0)
            assert session.call(oarlock.size).get() == 3
            print(child, *(member.pid for member in session.members))
        time.sleep(600)
    """
    with rig.settings_for(3, layout) as settings:
        hosts = settings.get("hosts", [])
        with rig.python(source, settings.get("transport", "auto"), *hosts) as program:
            child, *workers = (Process(int(pid)) for pid in program.line().split())
            try:
                program.process.kill()
                # Silence alone would take 5 s.
                until(lambda: not any(each.alive for each in workers), 4)
                if hosts:
                    oarlock.Session(3, hosts=hosts, placement_timeout_s=3).close()
            finally:
                child.kill()
