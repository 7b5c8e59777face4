"""Sessions start, restart and close within bounds, and nothing outlives them."""

import contextlib
import gc
import json
import os
import signal
import subprocess
import threading
import time
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import numpy as np
import pytest

import oarlock
from tests.support import sessions as rig
from tests.support import work
from tests.support.fleet import kept_address
from tests.support.processes import Process, adopt_orphans, descendants, part_of, survivors, until
from tests.support.sessions import MB, PROMISE_S


@pytest.mark.alone
@pytest.mark.parametrize("transport", rig.TRANSPORTS)
def test_64_workers_start_and_all_connect_to_the_store_within_a_second(transport):
    """A connection that overflows a backlog is retried after a second. `oarlock bench start` times starts."""

    def connect(address):
        oarlock.barrier()
        began = time.monotonic()
        with oarlock.Store(address) as store:
            if store.add("connected", 1) == 64:
                store.set("everybody", b"")
            store.wait(["everybody"], 60)
            return began, time.monotonic()

    with rig.fleet_of(64) as hosts, oarlock.Session(64, hosts=hosts, transport=transport) as session:
        assert session.call(os.getpid).gather() == [member.pid for member in session.members]
        began, woken = zip(*session.call(connect, session.store.address).gather(), strict=True)
    assert max(woken) - min(began) < 1


def test_restart_kills_at_once_and_keeps_the_layout_and_settings(session, errors):
    agent, old_workers = part_of(session, "agent"), [Process(member.pid) for member in session.members]
    pending, began = session.call(work.hold_the_gil, 600).fetch(), time.monotonic()
    with session.restart() as new:
        assert time.monotonic() - began < 5
        assert not any(worker.alive for worker in old_workers)
        assert isinstance(pending.exception(5), oarlock.SessionClosed)
        assert [(m.rank, m.host) for m in new.members] == [(m.rank, m.host) for m in session.members]
        assert new.generation != session.generation
        assert part_of(new, "agent").pid == agent.pid
        with pytest.raises(oarlock.SessionClosed):
            session.send(abs, 1)
        session.close()
        new.send(work.fail_on, [1])
        with pytest.raises(oarlock.CommandError):
            new.sync()
        until(lambda: errors)
        rig.works(new)


def test_restart_recovers_from_each_kind_of_loss(layout):
    with rig.settings_for(3, layout) as settings, contextlib.ExitStack() as stack:
        session = stack.enter_context(oarlock.Session(3, **settings))
        for part in ("worker", "relay", "store", *(["agent"] if layout != "hosts" else [])):
            ref = session.call(work.sum_forever, 1000)
            part_of(session, part, 2).kill()
            with pytest.raises(oarlock.SessionEnded):
                ref.get()
            session = stack.enter_context(session.restart())
            rig.works(session)


def test_close_lets_commands_finish_and_then_frees_everything(session, tmp_path):
    processes = [part_of(session, kind, rank) for kind in ("worker", "relay", "store") for rank in range(4)]
    session.send(time.sleep, 0.3)
    session.send(lambda: (tmp_path / str(oarlock.rank())).touch())
    future = session.call(np.ones, MB).fetch(3)
    session.close()
    assert not any(process.alive for process in processes)
    assert sorted(os.listdir(tmp_path)) == ["0", "1", "2", "3"]
    assert future.result(5).sum() == MB
    session.close()
    with pytest.raises(oarlock.SessionClosed):
        session.call(oarlock.rank)


@pytest.mark.parametrize("queue", ["short", "full"])
def test_close_kills_what_does_not_finish_in_time(session, queue, caplog):
    def fill():
        with contextlib.suppress(oarlock.SessionClosed):
            while queue == "full":
                session.send(len, bytes(100_000))

    rig.works(session)
    workers, filler = [Process(member.pid) for member in session.members], threading.Thread(target=fill)
    future = session.call(work.hold_the_gil, 600).fetch()
    filler.start()
    time.sleep(0.3)
    began = time.monotonic()
    with pytest.raises(oarlock.SessionClosed, match="gave up on unfinished commands"):
        session.close(timeout_s=0.5)
    filler.join(PROMISE_S)
    assert time.monotonic() - began < 5
    assert not any(worker.alive for worker in workers)
    assert isinstance(future.exception(5), oarlock.SessionClosed)
    assert not caplog.records


def test_leaving_through_an_exception_waits_for_nothing_and_keeps_the_exception():
    with pytest.raises(ZeroDivisionError), oarlock.Session(2, on_error=id) as session:
        session.send(work.fail_on, [0])
        session.send(work.block_forever)
        began = time.monotonic()
        raise ZeroDivisionError
    assert time.monotonic() - began < 5


def test_an_idle_worker_wakes_only_a_few_times_a_second(session):
    def sleeps():
        status = Path(f"/proc/{session.members[0].pid}/status").read_text()
        return int(status.partition("\nvoluntary_ctxt_switches:")[2].split()[0])

    session.sync()
    time.sleep(1)
    start, before = time.monotonic(), sleeps()
    time.sleep(2)
    assert sleeps() - before < 10 * (time.monotonic() - start)


def test_processes_that_user_code_started_end_with_the_generation(session):
    def start():
        return subprocess.Popen(["sleep", "600"]).pid

    children = [Process(pid) for pid in session.call(start).gather()]
    with pytest.raises(oarlock.SessionClosed, match="was killed: sleep"):
        session.close(3)
    assert not any(child.alive for child in children)


def test_a_full_fleet_refuses_and_closing_gives_the_slots_back():
    with rig.fleet_of(2, 2) as hosts:
        with oarlock.Session(3, hosts=hosts), rig.raises_within(60, oarlock.FleetFull):
            oarlock.Session(2, hosts=hosts)
        with oarlock.Session(4, hosts=hosts) as session:
            rig.works(session)


PHASES = """
    import json, pathlib, sys, threading, time, numpy, oarlock, tests.support.work as work
    phase, reached = sys.argv[2], pathlib.Path(sys.argv[3]).touch
    with oarlock.Session(3, **json.loads(sys.argv[1])) as session:
        if phase == "idle":
            reached()
            time.sleep(600)
        elif phase == "a store wait":
            threading.Timer(0.3, reached).start()
            session.store.wait(["never"], 600)
        elif phase == "a push":
            work.halfway_through_a_push(reached)
            array = numpy.ones(30_000_000)
            while True:
                session.put(array)
        elif phase == "a full queue":
            session.send(time.sleep, 600)
            threading.Timer(1, reached).start()
            while True:
                session.send(len, bytes(100_000))
        else:
            session.call(lambda: (work.sum_once(9), reached(), work.sum_forever(1_000_000))).get()
"""

HOLD_THE_JOIN = """
import os, pathlib, signal, sys, time

def hold(event, arguments):
    # A worker's first connection is the one to the store, by which it joins.
    if event == "socket.connect" and pathlib.Path("/proc/self/comm").read_text() == "oarlock-rank2\\n":
        pathlib.Path({reached!r}).touch()
        {action}

sys.addaudithook(hold)
"""


@contextlib.contextmanager
def controller_in(phase, layout, tmp_path, monkeypatch):
    """A controller with folders of its own for temporary files, once it has reached `phase`."""
    reached, scratch = tmp_path / "reached", tmp_path / "scratch"
    scratch.mkdir()
    if phase == "the join":
        (tmp_path / "sitecustomize.py").write_text(
            HOLD_THE_JOIN.format(reached=str(reached), action="time.sleep(600)")
        )
    env = rig.environment(tmp_path, TMPDIR=scratch, HOME=scratch, XDG_RUNTIME_DIR=scratch)
    monkeypatch.setenv("PYTHONPATH", env["PYTHONPATH"])
    with rig.settings_for(3, layout) as settings:
        agents = {each.pid for each in descendants()}
        arguments = json.dumps(settings), phase, reached
        with rig.python(PHASES, *arguments, env=env, cwd=scratch, start_new_session=True) as program:
            until(lambda: reached.exists() or program.process.poll() is not None)
            assert reached.exists(), program.finish()
            theirs = [each for each in descendants() if each.pid not in agents]
            assert [name for each in theirs for name in each.named_memory()] == []
            yield program, theirs
            assert not survivors(lambda: [each for each in descendants() if each.pid not in agents], 9)
        if settings.get("hosts") and phase != "the join":
            until(lambda: has_room(settings["hosts"]), PROMISE_S, "the slots to come back")
    assert os.listdir(scratch) == []


@pytest.mark.parametrize(
    ("action", "kind"),
    [
        ("os._exit(1)", oarlock.WorkerLost),
        pytest.param("os.kill(os.getpid(), signal.SIGSTOP)", oarlock.WorkerFrozen, marks=pytest.mark.long),
    ],
    ids=["dies", "freezes"],
)
def test_a_worker_lost_while_joining_fails_the_start_in_time(layout, action, kind, tmp_path, monkeypatch):
    reached = tmp_path / "reached"
    (tmp_path / "sitecustomize.py").write_text(HOLD_THE_JOIN.format(reached=str(reached), action=action))
    monkeypatch.setenv("PYTHONPATH", rig.environment(tmp_path)["PYTHONPATH"])
    with rig.settings_for(3, layout) as settings:
        with pytest.raises(kind) as caught:
            oarlock.Session(3, **settings)
        assert time.time() - reached.stat().st_mtime < PROMISE_S
        assert caught.value.rank == 2
        with oarlock.Session(2, **settings) as smaller:
            rig.works(smaller)


def test_a_session_outlives_the_thread_that_started_it():
    with ThreadPoolExecutor(1) as pool:
        session = pool.submit(oarlock.Session, 2).result()
    with session:
        time.sleep(0.5)
        rig.works(session)


def has_room(hosts):
    with contextlib.suppress(oarlock.FleetFull), oarlock.Session(3, hosts=hosts):
        return True
    return False


@pytest.mark.parametrize("phase", ["idle", "the join", "a push", "a sum"])
def test_nothing_outlives_a_killed_controller(phase, layout, tmp_path, monkeypatch):
    with controller_in(phase, layout, tmp_path, monkeypatch) as (program, _):
        program.process.kill()


@pytest.mark.parametrize("layout", ["auto", "hosts"])
def test_nothing_remains_when_all_of_a_sessions_processes_are_killed(layout, tmp_path, monkeypatch):
    with controller_in("a sum", layout, tmp_path, monkeypatch) as (_, theirs):
        for action in (Process.pause, Process.kill):
            for process in theirs:
                action(process)


@pytest.mark.parametrize("phase", ["the join", "a store wait", "a push", "a sum", "a full queue"])
def test_ctrl_c_returns_control_at_once_with_one_traceback(phase, layout, tmp_path, monkeypatch):
    with controller_in(phase, layout, tmp_path, monkeypatch) as (program, _):
        began = time.monotonic()
        os.killpg(program.pid, signal.SIGINT)
        status, out, err = program.finish(PROMISE_S)
        assert time.monotonic() - began < 3
        assert (status, out, err.count("Traceback")) == (-signal.SIGINT, "", 1), err
        assert err.endswith("KeyboardInterrupt\n")


@pytest.mark.parametrize("ending", ["session.close()", "pass", "del session"])
def test_a_clean_exit_prints_nothing_and_finishes_its_commands(ending, tmp_path):
    source = f"""
        import pathlib, sys, time, numpy, oarlock
        session = oarlock.Session(2)
        kept = session.put(numpy.ones(1_000_000))
        session.send(time.sleep, 0.3)
        session.send(pathlib.Path(sys.argv[1]).touch)
        {ending}
    """
    env = rig.environment(PYTHONWARNINGS="error", PYTHONDEVMODE="1")
    assert rig.run(source, tmp_path / "ran", env=env) == ""
    assert (tmp_path / "ran").exists()


@pytest.mark.long
@pytest.mark.parametrize("layout", ["local", "hosts"])
def test_100_sessions_leave_descriptors_threads_and_memory_level(layout):
    # glibc has up to 8 arenas a core, and each keeps a few freed megabytes. That would pass for a leak.
    source = f"from {__name__} import assert_100_sessions_stay_level as check; check({layout!r})"
    rig.run(source, env=rig.environment(MALLOC_ARENA_MAX=1))


def assert_100_sessions_stay_level(layout):
    adopt_orphans()

    def use(transport):
        with oarlock.Session(2, hosts=hosts, transport=transport) as session:
            session.allreduce(session.put(np.ones(MB // 4))).fetch().result(60)
            session.status()

    def levels():
        gc.collect()
        watched = [Process(os.getpid()), *(each for each in descendants() if each.alive)]
        counts = [(len(each.descriptors()), len(os.listdir(f"/proc/{each.pid}/task"))) for each in watched]
        return counts, [each.memory_bytes() for each in watched]

    def resting_counts():
        """The lowest of many: a template opens /proc for a moment after each session, to find strays."""
        samples, until_s = [], time.monotonic() + 5
        while time.monotonic() < until_s:
            samples.append(levels()[0])
            time.sleep(0.1)
        return min(samples, key=lambda counts: sum(map(sum, counts)))

    def run(count):
        with ThreadPoolExecutor(2) as pool:
            list(pool.map(use, (rig.TRANSPORTS * count)[:count]))

    with rig.fleet_of(2, 2) if layout == "hosts" else contextlib.nullcontext() as hosts:
        run(12)
        counts, memory = resting_counts(), levels()[1]
        run(88)
        assert resting_counts() == counts
        assert max(now - was for now, was in zip(levels()[1], memory, strict=True)) < 30 * MB


@pytest.mark.heavy
@pytest.mark.parametrize("layout", ["local", "hosts"])
def test_20_sessions_started_at_once_neither_clash_nor_mix(layout):
    together = threading.Barrier(20)

    def use(number):
        together.wait(60)
        with oarlock.Session(2, hosts=hosts, transport=rig.TRANSPORTS[number % 3]) as session:
            session.store.set("number", b"%d" % number)
            together.wait(120)
            total = session.call(lambda: oarlock.allreduce(int(oarlock.store().get("number"))).item())
            return total.gather(), session.generation

    with (
        rig.fleet_of(20, 20) if layout == "hosts" else contextlib.nullcontext() as hosts,
        ThreadPoolExecutor(20) as pool,
    ):
        totals, generations = zip(*pool.map(use, range(20)), strict=True)
    assert list(totals) == [[2 * number] * 2 for number in range(20)]
    assert len(set(generations)) == 20


@pytest.mark.parametrize("number", [signal.SIGKILL, signal.SIGTERM], ids=["killed", "terminated"])
def test_an_agent_can_be_restarted_at_once_on_its_port(number):
    with kept_address() as address, rig.command_line("agent", "--listen", address, "--slots", 2) as first:
        assert rig.address_in(first.line()) == address
        with oarlock.Session(2, hosts=[address]) as old:
            old.store.set("old", b"key")
            pending = old.call(work.sum_forever, 10).fetch()
            first.process.send_signal(number)
            first.process.wait(PROMISE_S)
            with rig.command_line("agent", "--listen", address, "--slots", 2) as second:
                assert rig.address_in(second.line()) == address
                assert isinstance(pending.exception(PROMISE_S), oarlock.HostLost)
                with old.restart() as new:
                    rig.works(new)
                    with pytest.raises(KeyError):
                        new.store.get("old")


def test_the_command_line_shows_its_help_and_versions():
    with rig.command_line("status", "--help") as helper, rig.command_line("version") as versions:
        assert "stack" in helper.output()
        assert versions.output().startswith(f"Oarlock {oarlock.__version__}, Python 3.")


def test_the_command_line_runs_a_fleet_and_a_store_until_interrupted():
    with (
        rig.command_line("up", "--hosts", 2, "--slots", 2) as fleet,
        rig.command_line("store", "--listen", "127.0.0.1:0") as server,
    ):
        hosts = rig.ADDRESS.findall(fleet.line())
        with oarlock.Session(4, hosts=hosts) as session:
            assert {member.host for member in session.members} == set(hosts)
            rig.works(session)
        with oarlock.Store(rig.address_in(server.line())) as store:
            assert store.add("count", 2) == 2
        with pytest.raises(oarlock.Refused, match="it is an agent"):
            oarlock.Store(hosts[0])
        for program in (fleet, server):
            program.process.send_signal(signal.SIGINT)
            assert program.finish(PROMISE_S)[::2] == (0, "")


@pytest.mark.long
@pytest.mark.usefixtures("patient_placement")
def test_once_restart_returns_no_worker_of_an_unreachable_host_starts_a_command(tmp_path):
    def note_start():
        with open(tmp_path / "starts", "a") as file:
            print(time.monotonic(), file=file)
        time.sleep(0.02)

    with rig.fleet_of(1, 1, 1) as hosts, oarlock.Session(2, hosts=hosts) as old:
        for _ in range(1000):
            old.on(1).send(note_start)
        until((tmp_path / "starts").exists)
        worker, frozen = part_of(old, "worker", 1), [part_of(old, kind, 1) for kind in ("agent", "relay")]
        try:
            for process in frozen:
                process.pause()
            part_of(old, "store").kill()
            with old.restart():
                returned_at = time.monotonic()
                assert not survivors(lambda: [worker], 2 * PROMISE_S)
        finally:
            for process in frozen:
                process.resume()
    assert max(map(float, (tmp_path / "starts").read_text().split())) < returned_at
