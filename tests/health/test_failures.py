"""When something dies or freezes, everyone gets the same error in time."""

import ctypes
import json
import os
import resource
import signal
import socket
import threading
import time

import numpy as np
import pytest

import oarlock
from tests.support import sessions as rig
from tests.support import work
from tests.support.processes import Process, descendants, part_of, survivors, until
from tests.support.sessions import MB, PROMISE_S

AT_ONCE_S = 3
"""Well short of any timeout, with room for a crowded machine."""


def start_summing(session, folder, gate, count):
    """Returns once all but the last rank are inside an allreduce. Opening the gate lets that one in."""
    last = len(session.members) - 1
    session.call(lambda: work.sum_once(count).size).get()
    ref = session.call(work.witness, folder, work.sum_forever, count, gate, [last])
    # Until then, a report may show a wait in the first sum.
    until(lambda: gate.reached and all(each.command == ref.command for each in session.status()))
    rig.waiting_in_a_collective(session, range(last))
    return ref


@pytest.mark.heavy
@pytest.mark.parametrize("layout", [*rig.TRANSPORTS, (8,) * 8], ids=str)
def test_one_of_64_killed_inside_an_allreduce_fails_everyone(layout, gate, tmp_path):
    with rig.open_session(64, layout) as session:
        ref, victim = start_summing(session, tmp_path, gate, 100_000), part_of(session, "worker", 17)
        began = time.monotonic()
        victim.kill()
        gate.open()
        with rig.raises_within(PROMISE_S, oarlock.WorkerLost, began) as caught:
            ref.get()
        error = caught.value
        assert (error.rank, error.host, error.command) == (17, session.members[17].host, ref.command)
        rig.assert_all_saw(error, tmp_path, set(range(64)) - {17}, began)


@pytest.mark.heavy
@pytest.mark.parametrize("layout", [*rig.TRANSPORTS, (8,) * 8], ids=str)
def test_one_of_64_stopped_for_30_s_inside_an_allreduce_fails_everyone(layout, gate, tmp_path):
    with rig.open_session(64, layout) as session:
        ref, victim = start_summing(session, tmp_path, gate, 100_000), part_of(session, "worker", 17)
        began = time.monotonic()
        victim.pause()
        gate.open()
        with rig.raises_within(PROMISE_S, oarlock.WorkerFrozen, began) as caught:
            ref.get()
        assert (caught.value.rank, caught.value.command) == (17, ref.command)
        rig.assert_all_saw(caught.value, tmp_path, set(range(64)) - {17}, began)
        # The pause lasts its 30 s unless the runtime kills the process first, which it must.
        assert not survivors(lambda: [victim], began + 30 - time.monotonic())
        with pytest.raises(oarlock.WorkerFrozen):
            session.sync()


@pytest.mark.long
def test_workers_behind_a_frozen_relay_name_the_first_cause_after_the_store_has_gone(gate, tmp_path):
    with rig.open_session(4, (2, 2)) as session:
        ref, store = start_summing(session, tmp_path, gate, 1000), part_of(session, "store")
        gate.open()
        time.sleep(0.1)
        began = time.monotonic()
        part_of(session, "relay", 3).pause()
        part_of(session, "worker", 0).kill()
        with pytest.raises(oarlock.WorkerLost) as caught:
            ref.get()
        assert not survivors(lambda: [store], AT_ONCE_S)
        rig.assert_all_saw(caught.value, tmp_path, {1, 2, 3}, began)


@pytest.mark.long
def test_a_default_socket_timeout_does_not_keep_the_error_from_workers(local, gate, tmp_path):
    local.call(socket.setdefaulttimeout, 60).get()
    ref, began = start_summing(local, tmp_path, gate, 1000), time.monotonic()
    part_of(local, "store").pause()
    with pytest.raises(oarlock.StoreLost) as caught:
        ref.get()
    rig.assert_all_saw(caught.value, tmp_path, range(3), began)


@pytest.mark.parametrize(
    ("part", "fault", "kind"),
    [
        ("worker", "kill", oarlock.WorkerLost),
        ("relay", "kill", oarlock.HostLost),
        ("agent", "kill", oarlock.HostLost),
        ("store", "kill", oarlock.StoreLost),
        pytest.param("worker", "pause", oarlock.WorkerFrozen, marks=pytest.mark.long),
        pytest.param("relay", "pause", oarlock.HostLost, marks=pytest.mark.long),
        pytest.param("store", "pause", oarlock.StoreLost, marks=pytest.mark.long),
    ],
)
def test_losing_any_part_ends_the_generation_for_good(session, part, fault, kind, gate, tmp_path):
    kept, victim = session.put(1), part_of(session, part, 3)
    workers = [Process(member.pid) for member in session.members]
    ref = start_summing(session, tmp_path, gate, 1000)
    pending = session.call(oarlock.rank).fetch()
    gate.open()
    time.sleep(0.1)
    began = time.monotonic()
    getattr(victim, fault)()
    with rig.raises_within(AT_ONCE_S if fault == "kill" else 8, kind, began) as caught:
        ref.get()
    error = caught.value
    assert error.generation == session.generation
    assert error.host == session.members[0 if part == "store" else 3].host
    rig.assert_all_saw(error, tmp_path, range(3 if part == "worker" else 4), began)
    assert not survivors(lambda: workers, began + 9 - time.monotonic())

    victim.resume()
    for refused in (
        pending.result,
        kept.get,
        session.sync,
        session.status,
        lambda: session.send(abs, 1),
        lambda: session.put(np.zeros(MB)),
        lambda: session.store.add("count", 1),
    ):
        with rig.raises_within(AT_ONCE_S, kind) as again:
            refused()
        assert again.value.cause == error.cause


@pytest.mark.parametrize("part", ["relay", "agent"])
def test_workers_hear_of_a_death_on_their_host_although_the_store_is_frozen(local, part, gate, tmp_path):
    start_summing(local, tmp_path, gate, 1000)
    store, victim, began = part_of(local, "store"), part_of(local, part), time.monotonic()
    store.pause()
    victim.kill()
    for rank in range(3):
        kind, _, at = json.loads(until((tmp_path / f"saw{rank}").read_text, PROMISE_S))
        assert (kind, at - began < PROMISE_S) == ("HostLost", True)
    assert not survivors(lambda: [store], PROMISE_S)
    with pytest.raises(oarlock.SessionEnded):
        local.sync()


@pytest.mark.parametrize(
    "fault", ["kill", "kill beside a frozen store", pytest.param("pause", marks=pytest.mark.long)]
)
def test_losing_the_controller_ends_the_generation(layout, fault, tmp_path):
    source = """
        import json, sys, oarlock, tests.support.work as work
        with oarlock.Session(3, **json.loads(sys.argv[1])) as session:
            session.call(work.sum_once, 1).get()
            ref = session.call(work.witness, sys.argv[2], work.sum_forever, 1000)
            while any(each.command != ref.command for each in session.status()):
                pass
            print(*(member.pid for member in session.members))
            try:
                ref.get()
            except oarlock.SessionEnded as error:
                print(type(error).__name__)
    """
    with (
        rig.settings_for(3, layout) as settings,
        rig.python(source, json.dumps(settings), tmp_path) as program,
    ):
        workers = [Process(int(pid)) for pid in program.line().split()]
        controller, began = Process(program.pid), time.monotonic()
        if "store" in fault:
            next(each for each in descendants(workers[0].parent.pid) if each.name == "oarlock-store").pause()
        getattr(controller, fault.split()[0])()
        assert not survivors(lambda: workers, 9)
        for rank in range(3):
            kind, _, at = json.loads((tmp_path / f"saw{rank}").read_text())
            assert (kind, at - began < 8) == ("ControllerLost", True)
        if fault == "pause":
            controller.resume()
            assert program.output(PROMISE_S) == "ControllerLost\n"


@pytest.mark.parametrize(("ending", "kind"), [("kill", "ControllerLost"), ("leave", "HostLost")])
def test_an_agent_that_ends_with_its_owner_gives_the_first_cause(ending, kind, tmp_path):
    """A forked child keeps the controller's links open, so only the agent can tell what happened."""
    source = """
        import os, sys, oarlock, tests.support.work as work
        with oarlock.local_fleet(1, 2) as fleet:
            session = oarlock.Session(2, hosts=fleet.hosts)
            session.call(work.sum_once, 1).get()
            ref = session.call(work.witness, sys.argv[1], work.sum_forever, 1000)
            while any(each.command != ref.command for each in session.status()):
                pass
            if not os.fork():
                os._exit(len(sys.stdin.read()))
            os.kill(os.getpid(), 9 if sys.argv[2] == "kill" else 0)
        sys.stdin.read()
    """
    with rig.python(source, tmp_path, ending):
        for path in (tmp_path / "saw0", tmp_path / "saw1"):
            assert json.loads(until(lambda path=path: path.exists() and path.read_text()))[0] == kind


@pytest.mark.parametrize(
    ("crash", "shown"),
    [
        (lambda: ctypes.string_at(0), "SIGSEGV"),
        (lambda: os.kill(os.getpid(), signal.SIGKILL), "SIGKILL"),
        (lambda: os._exit(0), "status 0"),
    ],
    ids=["native crash", "killed for memory", "silent exit"],
)
def test_a_death_names_the_rank_host_command_and_signal(session, crash, shown):
    session.call(resource.setrlimit, resource.RLIMIT_CORE, (0, 0)).get()
    ref = session.on(3).call(crash)
    with rig.raises_within(AT_ONCE_S, oarlock.WorkerLost) as caught:
        ref.get()
    error, host = caught.value, session.members[3].host
    assert (error.rank, error.host, error.command) == (3, host, ref.command)
    assert all(text in str(error) for text in ("rank 3", host, f"command {ref.command}", shown))


def test_a_survivor_in_user_code_gets_the_error_at_its_next_call_or_is_killed(session, tmp_path):
    def step():
        rank, store = oarlock.rank(), oarlock.store()
        store.add("ready", 1)
        if rank == 0:
            store.wait(["never"], 600)
        while rank == 1:
            with oarlock.busy(1):
                time.sleep(0.01)
        signal.signal(signal.SIGTERM, signal.SIG_IGN)
        work.hold_the_gil(600)

    workers, future = (
        [Process(m.pid) for m in session.members],
        session.call(work.witness, tmp_path, step).fetch(),
    )
    until(lambda: session.store.add("ready", 0) == 4)
    began = time.monotonic()
    workers[3].kill()
    error = future.exception(PROMISE_S)
    rig.assert_all_saw(error, tmp_path, [0, 1], began, AT_ONCE_S)
    assert not survivors(lambda: workers, AT_ONCE_S)


def test_the_end_wakes_every_blocked_thread_of_the_controller(session):
    def fill():
        while True:
            session.send(len, bytes(100_000))

    def attempt(block):
        try:
            block()
        except oarlock.SessionEnded as error:
            seen.append((type(error), error.rank))

    ref, seen, victim = session.call(work.block_forever), [], part_of(session, "worker", 1)
    blocks = [ref.get, ref.gather, session.sync, fill, fill, lambda: session.store.wait(["never"], 600)]
    threads = [threading.Thread(target=attempt, args=(block,), daemon=True) for block in blocks]
    for thread in threads:
        thread.start()
    time.sleep(0.5)
    victim.kill()
    until(lambda: len(seen) == len(blocks), AT_ONCE_S)
    assert set(seen) == {(oarlock.WorkerLost, 1)}


def test_a_fault_reaches_only_the_sessions_that_it_touches():
    with (
        rig.fleet_of(4, 4) as (a, b),
        oarlock.Session(2, hosts=[a]) as struck,
        oarlock.Session(2, hosts=[a]) as neighbour,
        oarlock.Session(2, hosts=[b]) as distant,
    ):
        part_of(struck, "relay").kill()
        with pytest.raises(oarlock.HostLost):
            struck.call(work.block_forever).get()
        rig.works(neighbour)
        part_of(neighbour, "agent").kill()
        with rig.raises_within(AT_ONCE_S, oarlock.HostLost):
            neighbour.call(work.block_forever).get()
        rig.works(distant)


def test_a_death_that_nobody_saw_is_raised_by_close_if_it_lost_commands(local):
    local.on(1).send(os._exit, 1)
    with pytest.raises(oarlock.WorkerLost):
        local.close()


def test_two_deaths_at_once_have_one_first_cause(layout, gate, tmp_path):
    with rig.open_session(6, layout) as session:
        victims = [part_of(session, "worker", rank) for rank in (0, 4)]
        ref, began = start_summing(session, tmp_path, gate, 1000), time.monotonic()
        for victim in victims:
            victim.kill()
        gate.open()
        with pytest.raises(oarlock.WorkerLost) as caught:
            ref.get()
        assert caught.value.rank in (0, 4)
        rig.assert_all_saw(caught.value, tmp_path, [1, 2, 3, 5], began, AT_ONCE_S)


@pytest.mark.parametrize("layout", ["tcp", "hosts"])
def test_a_push_to_a_dead_worker_waits_for_a_paused_store_to_name_the_cause(session):
    session.on(3).put(np.ones(MB))
    store = part_of(session, "store")
    store.pause()
    threading.Timer(3, store.resume).start()
    os.kill(session.members[3].pid, signal.SIGKILL)
    with rig.raises_within(rig.PROMISE_S, oarlock.WorkerLost):
        session.on(3).put(np.ones(MB))


@pytest.mark.parametrize("how", ["broadcast", "send"])
def test_an_array_whose_file_was_cut_short_gets_no_link_blamed(how, tmp_path):
    def step():
        array = np.memmap(path := tmp_path / str(oarlock.rank()), np.uint8, "w+", shape=rig.MB).view(
            np.ndarray
        )
        if oarlock.rank() == 1:
            os.truncate(path, 0)
            return (
                oarlock.broadcast(array, 0, out=array) if how == "broadcast" else oarlock.recv(0, out=array)
            )
        return oarlock.broadcast(array, 0) if how == "broadcast" else oarlock.send(array, 1)

    with oarlock.Session(2, transport="tcp") as session, pytest.raises(oarlock.CollectiveMismatch) as caught:
        session.call(step).gather()
    assert caught.value.rank == 1 and "bad address" in caught.value.cause
