"""An agent says what happened on its host, to operators of any version."""

import contextlib
import fcntl
import re
import subprocess
import sys

import msgspec
import pytest

import oarlock
from oarlock._controller.placement.connectors import Connector
from oarlock._host.event_log import MAX_ENDINGS
from oarlock._io import handshake
from oarlock._io.byte_stream import deadline
from oarlock._io.channel import Channel
from oarlock._io.frames import decoder_for, pack
from oarlock._io.secret import load_secret
from oarlock._protocol import records
from oarlock._protocol.agent import HOST_STATUS
from tests.support import sessions as rig
from tests.support.fleet import agent, status_of, until
from tests.support.processes import descendants, part_of

_F_SETPIPE_SZ = 1031


@pytest.mark.parametrize(
    ("ending", "error", "cause"),
    [
        ("close", "SessionClosed", "the controller closed the session"),
        ("restart", "SessionClosed", "the controller restarted the session"),
        ("worker", "WorkerLost", "was killed by SIGKILL"),
        ("relay", "HostLost", "127.0.0.1"),
    ],
)
def test_the_log_and_status_give_each_start_and_ending_with_its_name_and_cause(ending, error, cause):
    with agent("--slots", "2", stderr=subprocess.PIPE) as process:
        with oarlock.Session(2, hosts=[process.host], name="chat é", env={"KEY": "hunter2"}) as session:
            assert [each.name for each in status_of(process.host).leases] == ["chat é"]
            if ending == "restart":
                session.restart().close()
            elif ending != "close":
                part_of(session, ending, 1).kill()
                until(lambda: session.ending)
        first = status_of(process.host).endings[0]
        process.terminate()
        log = process.communicate(timeout=60)[1]
    assert (first.generation, first.name, first.error) == (session.generation, "chat é", error)
    assert cause in first.cause
    started, ended = (line for line in log.splitlines() if session.generation in line)
    assert "'chat é'" in started
    assert "started: ranks 0 to 1 of 2" in started
    assert ended.endswith(f"ended: {error}: {first.cause}")
    assert "hunter2" not in log


def test_a_killed_controller_is_named_as_the_cause():
    source = "import oarlock, sys; session = oarlock.Session(1, hosts=sys.argv[1:]); print('up'); input()"
    with rig.fleet_of(1) as (host,), rig.python(source, host) as controller:
        controller.line()
        controller.process.kill()
        assert until(lambda: status_of(host).endings)[0].error == "ControllerLost"


def test_a_log_that_nobody_reads_never_stops_the_agent_and_endings_are_bounded():
    with agent("--slots", "1", stderr=subprocess.PIPE) as process, contextlib.ExitStack() as stack:
        fcntl.fcntl(process.stderr, _F_SETPIPE_SZ, 4096)
        session = oarlock.Session(1, hosts=[process.host])
        for _ in range(MAX_ENDINGS + 1):
            last, session = session.generation, session.restart()
        stack.enter_context(session)
        endings = status_of(process.host).endings
    assert (len(endings), endings[-1].generation) == (MAX_ENDINGS, last)


def writer_of(process):
    return next(each for each in descendants(process.pid) if each.name == "oarlock-log" and each.alive)


def drain_and_undrain(host, times):
    for route in ["drain", "undrain"] * times:
        Connector(host, load_secret()).query(handshake.Hello(route), HOST_STATUS, 30)


def test_a_stalled_log_file_stops_nothing_and_each_line_is_written_or_counted(tmp_path):
    """To the agent, a writer that is paused is like one that waits for its disk."""
    with (path := tmp_path / "log").open("w") as log, agent("--slots", "1", stderr=log) as process:
        (writer := writer_of(process)).pause()
        drain_and_undrain(process.host, 300)
        with oarlock.Session(1, hosts=[process.host]) as session:
            rig.works(session)
        until(lambda: status_of(process.host).endings)
        assert not path.read_text()
        writer.resume()
        until(lambda: path.read_text().count("\n") > 10 and writer._fields()[0] == "S")
        process.terminate()
        assert process.wait(60) == 0
    *lines, last = path.read_text().splitlines()
    assert len(lines) + int(re.search(r"stopping \((\d+) earlier lines were skipped", last)[1]) == 602


def test_an_agent_replaces_its_logs_writer_and_exits_although_that_is_stalled(tmp_path):
    with (path := tmp_path / "log").open("w") as log, agent("--slots", "1", stderr=log) as process:
        (first := writer_of(process)).kill()
        until(lambda: not first.alive)
        drain_and_undrain(process.host, 1)
        until(lambda: "no longer draining" in path.read_text())
        (second := writer_of(process)).pause()
        process.terminate()
        assert process.wait(60) == 0
        until(lambda: not second.alive)


def test_status_and_drain_work_across_versions_and_sessions_do_not(monkeypatch):
    class OlderStatus(msgspec.Struct):
        draining: bool

    def ask(route, decoder):
        return Connector(host, load_secret()).query(handshake.Hello(route), decoder, 30)

    with rig.fleet_of(2) as (host,), oarlock.Session(1, hosts=[host]) as session:
        theirs = handshake.SOFTWARE
        monkeypatch.setattr(handshake, "SOFTWARE", f"Oarlock 9.9.9 on Python 3.{sys.version_info.minor + 1}")
        assert ask("drain", decoder_for(OlderStatus)).draining
        assert not ask("undrain", decoder_for(OlderStatus)).draining
        watch = deadline(30, "its answer")
        stream = Connector(host, load_secret()).open(handshake.Hello(records.ROUTE), watch)
        with contextlib.closing(Channel(stream)) as channel:
            channel.post(pack(records.Note("chat", "a program", version="v2")))
            channel.next(watch)
        status = ask("status", HOST_STATUS)
        assert [each.version for each in status.records] == ["v2"]
        assert (status.version, status.leases[0].generation) == (theirs, session.generation)
        with pytest.raises(oarlock.Refused, match=r"9\.9\.9"):
            oarlock.Session(1, hosts=[host])
        monkeypatch.undo()
