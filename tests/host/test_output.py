"""What workers print reaches a reader that reads, and one that does not read holds nobody up."""

import ctypes
import io
import json
import logging
import os
import re
import sys
import threading
import time

import pytest

import oarlock
from oarlock._os.spool import LIMIT_BYTES
from oarlock._protocol.output import MAX_WAITING_BYTES, STALL_S
from tests.support import sessions as rig
from tests.support.processes import Process, part_of, until

_LINE_BYTES = 1000
_LINES = 5 * MAX_WAITING_BYTES // 2 // _LINE_BYTES
_FLOOD = """
    import json, pathlib, sys, oarlock, oarlock._os.spool
    lines, folder = int(sys.argv[2]), pathlib.Path(sys.argv[3])
    oarlock._os.spool.LIMIT_BYTES = int(sys.argv[4])

    def flood():
        if oarlock.rank() == 1:
            (folder / "begun").touch()
            for number in range(lines):
                print(f"{number:0999}")
            (folder / "printed").touch()

    with oarlock.Session(2, **json.loads(sys.argv[1])) as session:
        session.call(flood).gather()
        assert session.call(oarlock.allreduce, 1).gather() == [2, 2]
    (folder / "dropped").write_text(str(session.dropped_output_bytes))
    (folder / "closed").touch()
"""


def flooding(settings, lines, folder, spool_bytes=LIMIT_BYTES):
    return rig.python(_FLOOD, json.dumps(settings), lines, folder, spool_bytes)


def numbers_in(out):
    return [int(line.removeprefix("[rank 1] ")) for line in out.splitlines()]


@pytest.mark.parametrize("layout", ["auto", "hosts"])
def test_past_the_spool_a_reader_that_never_reads_holds_up_neither_the_workers_nor_the_exit(layout, tmp_path):
    with rig.settings_for(2, layout) as settings, flooding(settings, _LINES, tmp_path, 4 << 20) as program:
        assert program.process.wait(120) == 0
        counted = re.findall(r"dropped (\d+) bytes", err := program.finish()[2])
    (abandoned,) = re.findall(r"exiting with about (\d+) bytes", err)
    assert abs(int(abandoned) - MAX_WAITING_BYTES - (4 << 20)) < rig.MB
    dropped_bytes = int((tmp_path / "dropped").read_text())
    assert sum(map(int, counted)) == dropped_bytes
    assert abs(_LINES * _LINE_BYTES - dropped_bytes - MAX_WAITING_BYTES - (4 << 20)) < rig.MB


@pytest.mark.parametrize("layout", ["auto", "hosts"])
def test_a_reader_that_keeps_reading_however_slowly_loses_nothing(layout, tmp_path):
    with rig.settings_for(2, layout) as settings, flooding(settings, _LINES, tmp_path) as program:
        head = os.read(program.process.stdout.fileno(), 10)
        for _ in range(30):
            time.sleep(STALL_S / 10)
            head += os.read(program.process.stdout.fileno(), 10)
        assert not (tmp_path / "printed").exists(), "output was queued without bound"
        assert numbers_in(head.decode() + program.output()) == list(range(_LINES))


def read_slowly(program, is_over, bytes_per_s=100_000):
    """Gives what it has read."""
    taken = bytearray()
    while not is_over() and (data := os.read(program.process.stdout.fileno(), 4000)):
        taken += data
        time.sleep(len(data) / bytes_per_s)
    return taken.decode()


def log_beside_a_slow_reader(folder, layout, lines_a_step, seconds):
    """The last two ranks log, far behind the reader, while the first waits for them at each step."""
    source = """
        import json, pathlib, sys, time, oarlock
        lines, seconds, folder = int(sys.argv[2]), int(sys.argv[3]), pathlib.Path(sys.argv[4])

        def log(first, count):
            for number in range(first, first + count * (oarlock.rank() > 0)):
                print(f"{number:0199}")

        def step(first):
            log(first, lines)
            oarlock.barrier()

        steps = 0
        try:
            with oarlock.Session(3, **json.loads(sys.argv[1])) as session:
                session.call(log, 0, 40_000).gather()
                until = time.monotonic() + seconds
                while time.monotonic() < until:
                    session.call(step, 40_000 + steps * lines).gather()
                    steps += 1
                (folder / "over").touch()  # So that the reader speeds up.
        finally:
            (folder / "over").touch()
        print(40_000 + steps * lines, file=sys.stderr)
    """
    with (
        rig.settings_for(3, layout) as settings,
        rig.python(source, json.dumps(settings), lines_a_step, seconds, folder) as program,
    ):
        head = read_slowly(program, (folder / "over").exists)
        status, out, err = program.finish()
    assert status == 0, err
    for rank in (1, 2):
        numbers = re.findall(rf"(?m)^\[rank {rank}\] (\d{{199}})$", head + out)
        assert list(map(int, numbers)) == list(range(int(err)))


@pytest.mark.long
@pytest.mark.parametrize("layout", ["auto", "hosts"])
def test_a_slow_reader_gets_no_worker_called_stuck(tmp_path, layout):
    log_beside_a_slow_reader(tmp_path, layout, 50, 15)


@pytest.mark.long
@pytest.mark.xfail(strict=True, raises=AssertionError, reason="it cannot be told from a loop that prints")
@pytest.mark.parametrize("lines", [2500, 10_000], ids=["1 MB", "4 MB"])
def test_a_command_may_print_more_than_a_slow_reader_takes_within_the_stall_limit(tmp_path, lines):
    log_beside_a_slow_reader(tmp_path, "auto", lines, 60)


@pytest.mark.long
def test_a_reader_that_keeps_reading_has_nothing_put_on_disk(tmp_path):
    """The flood is twice what this reader, and all the buffers in memory, take before it speeds up."""
    with flooding({}, lines := 160_000, tmp_path) as program:
        end = time.monotonic() + 20
        head = read_slowly(program, lambda: time.monotonic() > end, 2_000_000)
        assert not (tmp_path / "printed").exists()
        assert numbers_in(head + program.output()) == list(range(lines))


@pytest.mark.parametrize("lines", [5000, _LINES])
def test_a_reader_that_pauses_past_the_programs_end_gets_all_that_waited(tmp_path, lines):
    with flooding({}, lines, tmp_path) as program:
        until((tmp_path / "closed").exists, 120)
        time.sleep(STALL_S)
        assert numbers_in(program.output()) == list(range(lines))


def test_a_paused_controller_holds_up_no_worker_that_prints(tmp_path):
    with rig.fleet_of(2) as hosts, flooding({"hosts": hosts}, _LINES, tmp_path) as program:
        until((tmp_path / "begun").exists)
        Process(program.pid).pause()
        try:
            until((tmp_path / "printed").exists, 4, "the worker to go on")
        finally:
            Process(program.pid).resume()
        status, out, err = program.finish()
    assert status == 0, err
    assert (numbers_in(out), (tmp_path / "dropped").read_text()) == (list(range(_LINES)), "0")


def test_a_blocked_standard_output_does_not_block_standard_error(monkeypatch, capfd):
    release = threading.Event()
    monkeypatch.setattr(sys, "stdout", blocked := io.StringIO())
    monkeypatch.setattr(blocked, "flush", lambda: release.wait(60))
    with oarlock.Session(1) as session:
        session.call(lambda: (print("held"), time.sleep(0.1), print("passes", file=sys.stderr))).get()
        until(lambda: "passes" in capfd.readouterr().err)
        release.set()


def test_a_line_from_native_code_arrives_while_the_session_runs(capfd):
    with oarlock.Session(1, env={"PYTHONUNBUFFERED": ""}) as session:
        session.call(lambda: ctypes.CDLL(None).printf(b"from C\n")).get()
        until(lambda: "[rank 0] from C" in capfd.readouterr().out)


def test_workers_log_at_the_controllers_levels(caplog, capfd):
    def log():
        for name in ("app", "app.noisy", "app.traced"):
            for level in (logging.DEBUG, logging.INFO):
                logging.getLogger(name).log(level, "line")

    for name, level in (("", logging.INFO), ("app.noisy", logging.ERROR), ("app.traced", logging.DEBUG)):
        caplog.set_level(level, name)
    with oarlock.Session(1) as session:
        session.send(log)
    assert capfd.readouterr().err.splitlines() == [
        "[rank 0] INFO:app:line",
        "[rank 0] DEBUG:app.traced:line",
        "[rank 0] INFO:app.traced:line",
    ]


def test_a_later_change_of_level_applies_to_the_next_command(caplog):
    def enabled():
        return [logging.getLogger(name).isEnabledFor(logging.INFO) for name in ("app", "app.part")]

    with oarlock.Session(2) as session:
        assert session.call(enabled).gather() == [[False, False]] * 2
        with caplog.at_level(logging.INFO, "app.part"):
            assert session.on(0).call(enabled).get() == [False, True]
            assert session.call(enabled).gather() == [[False, True]] * 2
        assert session.call(enabled).gather() == [[False, False]] * 2


@pytest.mark.parametrize("layout", ["auto", "hosts"])
def test_a_restart_loses_nothing_that_waits_for_a_slow_reader(layout):
    source = """
        import json, sys, oarlock
        with oarlock.Session(4, **json.loads(sys.argv[1])) as session:
            session.call(lambda: [print("x" * 1000) for _ in range(8000)] and None).gather()
            session.restart().close()
    """
    with rig.settings_for(4, layout) as settings, rig.python(source, json.dumps(settings)) as program:
        lines = 0
        while data := program.process.stdout.read(1 << 16):
            lines += data.count(b"\n")
            time.sleep(0.01)
    assert lines == 4 * 8000


def test_a_restart_waits_for_the_output_of_a_relay_that_is_held_up(gate, tmp_path, capfd, monkeypatch):
    monkeypatch.setattr("oarlock._controller.closing.KILL_AFTER_S", 60)
    with rig.open_session(1, (1,)) as session:
        session.send(lambda: (gate.wait(), print("last words", flush=True), (tmp_path / "printed").touch()))
        until(lambda: gate.reached)
        (relay := part_of(session, "relay")).pause()
        gate.open()
        until((tmp_path / "printed").exists)
        threading.Timer(0.5, relay.resume).start()
        session.restart().close()
    assert capfd.readouterr().out == "[rank 0] last words\n"
