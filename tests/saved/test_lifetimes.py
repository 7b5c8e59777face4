"""Only its owner's release, or its time to live, ends a confirmed value."""

import asyncio
import contextlib
import os
import queue
import signal
import socket
import threading
import time
from functools import partial
from pathlib import Path

import pytest

import oarlock
from oarlock._controller.saved import restore
from oarlock._controller.saved.client import holds_client
from oarlock._controller.saved.save import Save
from oarlock._controller.saved.search import Search
from oarlock._io.callers import Callers
from oarlock._io.secret import load_secret
from oarlock._protocol.holds import Confirm, Look, Release, Renew
from oarlock.errors import ChannelTimeout
from tests.saved.agents import PATIENCE_S, await_values, held
from tests.saved.values import check, noise, save
from tests.support.fleet import paused, until
from tests.support.sessions import python, run


def test_a_saves_tidying_spares_a_copy_that_has_moved_to_a_host_that_refused_it(agents, monkeypatch):
    ask, unheard = Callers.ask, queue.SimpleQueue()

    def ask_and_hear_late(callers, host, secret, request, on_answer):
        def hear_late(answer):
            unheard.put(partial(on_answer, answer))

        return ask(callers, host, secret, request, hear_late if isinstance(request, Confirm) else on_answer)

    hosts = agents.add(3, OARLOCK_SAVE_MIB="1")
    with oarlock.Session(3, hosts=hosts) as session:
        filler = save(session.on(1), 1, 1_000_000, copies=1)
        monkeypatch.setattr(Callers, "ask", ask_and_hear_late)
        future = session.save(session.on(0).call(noise, 2, 500_000))
        answers = [unheard.get(timeout=PATIENCE_S) for _ in range(2)]
        filler.release().result(PATIENCE_S)
        held(hosts[0], "drain")
        await_values(hosts, [0, 1, 1])
        for answer in answers:
            holds_client().soon(answer)
        check(session.on(0).restore(future.result(PATIENCE_S)), 2, 500_000)
        assert [held(host).values for host in hosts] == [0, 1, 1]


def test_what_a_supervisor_keeps_outlasts_a_pause_of_its_program(agents):
    program = """
        import sys, time, oarlock
        from tests.saved.values import save
        with oarlock.Supervisor(lambda session: session, 1, hosts=sys.argv[1:]) as supervisor:
            supervisor.update(lambda session: session.restore(save(session, 1, ttl_s=4)))
            print("updated", flush=True)
            time.sleep(600)
    """
    with python(program, *(hosts := agents.add(1))) as controller:
        controller.line()
        with paused(controller.process.pid):
            time.sleep(6)
            assert held(*hosts).values == 1


def test_hanging_up_on_a_stalled_holder_does_not_pass_for_the_programs_end(agents):
    (host,), client, heard = agents.add(1), holds_client(), queue.SimpleQueue()

    def ask(request):
        client.soon(lambda: client.hosts.ask(host, load_secret(), request, heard.put).watchers.add(heard.put))
        return heard.get(timeout=PATIENCE_S)

    with oarlock.Session(1, hosts=[host]) as session:
        claim = Renew(save(session, 1)._terms.id, "update")
    assert not ask(claim).released
    with socket.socket(
        fileno=os.dup(client.hosts._callers[host, load_secret()]._connection.channel.stream.read_fd)
    ) as own:
        ports = [f"{end[1]:04X}" for end in (own.getpeername(), own.getsockname())]
    rows = map(str.split, Path("/proc/net/tcp").read_text().splitlines())
    agents_end = {f"socket:[{row[9]}]" for row in rows if [end[-4:] for end in row[1:3]] == ports}

    def is_connected():
        files = Path(f"/proc/{agents.processes[host].pid}/fd").iterdir()
        with contextlib.suppress(FileNotFoundError):
            return bool(agents_end & {*map(os.readlink, files)})
        return True

    assert is_connected()
    with paused(agents.processes[host].pid):
        assert "silent" in str(heard.get(timeout=PATIENCE_S))
    until(lambda: not is_connected(), PATIENCE_S)
    assert not ask(Release(claim.id, "update")).released  # A death would have released its stand-in.
    assert "update/0" in released_on(host, claim.id)  # That has kept the value until now.


def released_on(host, save_id):
    client, answers = holds_client(), queue.SimpleQueue()
    client.soon(lambda: client.hosts.ask(host, load_secret(), Look(save_id), answers.put))
    return answers.get(timeout=PATIENCE_S).released


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="no holder has a connection to see it end")
def test_a_supervisor_that_dies_before_it_has_followed_a_move_is_seen_to_end(agents):
    program = """
        import sys, time, oarlock
        from tests.saved.values import save
        with oarlock.Supervisor(lambda session: session, 1, hosts=sys.argv[1:]) as supervisor:
            with supervisor.use() as session:
                saved = save(session, 1, copies=1)
            supervisor.update(lambda session: session.restore(saved))
            print(saved._terms.id, *saved.hosts, flush=True)
            time.sleep(600)
    """
    with python(program, *(hosts := agents.add(2))) as controller:
        save_id, holder = controller.line().split()
        controller.process.send_signal(signal.SIGSTOP)
        agents.stop(holder, signal.SIGTERM)
        controller.process.kill()
    until(lambda: released_on(*{*hosts} - {holder}, save_id), 2)


@pytest.mark.parametrize("helper", ["none", "forked"])
def test_a_supervisor_that_dies_with_answers_unread_is_seen_to_end(agents, helper):
    program = """
        import gc, os, select, sys, threading, oarlock
        from oarlock._controller.saved.client import holds_client
        from oarlock._io.callers import PING
        from tests.saved.values import save

        def die():
            if sys.argv[2] == "forked" and not os.fork():
                os.closerange(0, 3)
                while os.path.exists(f"/proc/{sys.argv[3]}"):  # It lasts as long as the agent.
                    select.select([], [], [], 0.05)
                os._exit(0)
            for caller in holds_client().hosts._callers.values():
                caller._connection.post(PING)
                select.select([caller._connection.channel.stream.read_fd], [], [], 10)
            os._exit(0)

        def die_once_all_is_answered():
            callers = [each for each in gc.get_objects() if type(each).__name__ == "Caller"]
            holds_client().loop.after(0.1, die_once_all_is_answered if any(e._open for e in callers) else die)

        with oarlock.Supervisor(lambda session: session, 1, hosts=sys.argv[1:2]) as supervisor:
            with supervisor.use() as session:
                saved = save(session, 1)
            supervisor.update(lambda session: session.restore(saved))
            print(saved._terms.id, flush=True)
            holds_client().soon(die_once_all_is_answered)
            threading.Event().wait()
    """
    (host,) = agents.add(1)
    save_id = run(program, host, helper, str(agents.processes[host].pid)).strip()
    until(lambda: released_on(host, save_id), 15)


def test_a_save_that_fails_after_a_host_has_confirmed_it_keeps_nothing(agents, monkeypatch):
    def ask_through_a_cut(callers, host, secret, request, on_answer):
        if isinstance(request, Confirm | Release):
            sent = request if isinstance(request, Confirm) else Renew("")
            return ask(callers, host, secret, sent, lambda _: on_answer(ChannelTimeout("it was silent")))
        return ask(callers, host, secret, request, on_answer)

    ask, hosts = Callers.ask, agents.add(1)
    monkeypatch.setattr(Save, "_give_up", bool)  # It stops with the generation, which such a cut ends.
    with monkeypatch.context() as patch, oarlock.Session(1, hosts=hosts) as session:
        patch.setattr(Callers, "ask", ask_through_a_cut)
        with pytest.raises(oarlock.Unavailable):
            save(session, 1)
        assert held(*hosts).values == 1
    await_values(hosts, [0])


@pytest.fixture
def in_line(monkeypatch):
    """Gathers restores, which find their values and then wait in line until `meanwhile` has returned."""
    stage, arrivals, turn = restore.Restore._stage, threading.Semaphore(0), threading.Event()

    def wait_and_stage(*arguments):
        arrivals.release()
        turn.wait(PATIENCE_S)
        stage(*arguments)

    async def gather(session, values, meanwhile):
        restores = asyncio.gather(*map(session.aio.restore, values), return_exceptions=True)
        assert await asyncio.to_thread(arrivals.acquire, timeout=PATIENCE_S)
        try:
            meanwhile()
        finally:
            turn.set()
        return await restores

    monkeypatch.setattr(restore.Restore, "_stage", wait_and_stage)
    monkeypatch.setattr("oarlock._controller.saved.state._AT_ONCE", 1)
    return lambda *arguments: asyncio.run(gather(*arguments))


def test_a_value_does_not_expire_while_its_restore_waits(in_line):
    with oarlock.Session(1) as session:
        (ref,) = in_line(session, [save(session, 1, ttl_s=4)], partial(time.sleep, 6))
        check(ref, 1)


@pytest.mark.parametrize("change", ["release", "drain"])
def test_a_host_that_no_longer_has_one_value_is_not_given_up_for_others(agents, in_line, monkeypatch, change):
    monkeypatch.setattr(restore, "_GIVE_UP_S", 1e-6)
    with oarlock.Session(3, hosts=(hosts := agents.add(3))) as session:
        values = [save(session.on(0), seed, copies=1) for seed in range(3)]
        changes = dict(
            release=lambda: values[0].release().result(PATIENCE_S),
            drain=lambda: [held(hosts[0], "drain"), await_values(hosts[:1], [0])],
        )
        refs = in_line(session.on(2), values, changes[change])
        for seed in 1, 2:
            check(refs[seed], seed)


def test_a_restore_that_is_still_searching_raises_its_sessions_ending(monkeypatch):
    with contextlib.suppress(oarlock.SessionEnded), oarlock.Session(1) as session:
        saved, pid = save(session, 1), session.members[0].pid
        monkeypatch.setattr(Search, "begin", lambda _: os.kill(pid, signal.SIGKILL))
        with pytest.raises(oarlock.WorkerLost) as caught:
            asyncio.run(asyncio.wait_for(session.aio.restore(saved), PATIENCE_S))
    assert caught.value.rank == 0


def test_an_unknown_request_is_answered_and_its_connection_stays(agents):
    (host,), client, answers = agents.add(1), holds_client(), queue.SimpleQueue()
    for request in ["FromTheFuture", 1], ["Renew", "", "", b"", "a later field"], Renew(""):
        client.soon(partial(client.hosts.ask, host, load_secret(), request, answers.put))
    unknown, *known = (answers.get(timeout=PATIENCE_S) for _ in range(3))
    assert "does not know that request" in unknown.problem
    assert not any(each.problem for each in known)
