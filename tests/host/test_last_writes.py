"""What a worker has written reaches its file as the worker ends, whoever holds that file."""

import asyncio
import atexit
import bz2
import ctypes
import gzip
import itertools
import logging
import lzma
import os
import signal
import sys
import threading
import time
import zipfile

import pytest

import oarlock
from tests.support.faults_in_commands import run_through_a_fault
from tests.support.work import block_forever


def test_a_survivor_is_not_broken_off_before_its_kill(tmp_path):
    def work(ready):
        ready()
        try:
            time.sleep(600)
        finally:
            (tmp_path / "broken off").touch()

    run_through_a_fault(tmp_path, work)
    assert not (tmp_path / "broken off").exists()


@pytest.mark.parametrize("is_daemon", [False, True])
def test_a_compressed_file_that_a_thread_has_not_finished_does_not_look_whole(tmp_path, is_daemon):
    def save(ready):
        with gzip.open(tmp_path / "rows.gz", "wt") as rows:
            print("the first of two", file=rows, flush=True)
            ready()
            block_forever()

    run_through_a_fault(
        tmp_path, lambda ready: threading.Thread(target=save, args=[ready], daemon=is_daemon).start()
    )
    with pytest.raises(EOFError):
        gzip.decompress((tmp_path / "rows.gz").read_bytes())


@pytest.mark.xfail(
    strict=True, raises=(AssertionError, EOFError), reason="its command may need all of the second"
)
def test_a_survivor_that_stays_in_its_command_runs_its_exit_handlers(tmp_path):
    def work(ready):
        (log := gzip.open(tmp_path / "log.gz", "wb")).write(b"kept")  # noqa: SIM115
        atexit.register(log.close)
        ready()
        time.sleep(600)

    run_through_a_fault(tmp_path, work)
    assert gzip.decompress((tmp_path / "log.gz").read_bytes()) == b"kept"


def test_a_fault_ends_the_tasks_of_a_loop_that_native_code_keeps(tmp_path):
    async def serve(log):
        try:
            await asyncio.sleep(600)
        finally:
            os.write(log, b"saved")

    async def work(ready):
        log, loop = os.open(tmp_path / "log", os.O_WRONLY | os.O_CREAT), asyncio.get_running_loop()
        ctypes.pythonapi.Py_IncRef(ctypes.py_object(loop.create_task(serve(log))))
        await asyncio.sleep(0)
        ready()

    run_through_a_fault(tmp_path, work)
    assert (tmp_path / "log").read_text() == "saved"


@pytest.mark.parametrize("codec", [gzip, bz2, lzma])
def test_a_close_finishes_a_compressed_log_after_the_last_finalizer(tmp_path, codec):
    class Farewell:
        def __del__(self):
            logging.getLogger("audit").error("closed")

    def start():
        logging.getLogger("audit").addHandler(logging.StreamHandler(codec.open(tmp_path / "log", "wt")))
        logging.getLogger("audit").error("opened")
        os.farewell = Farewell()

    with oarlock.Session(1) as session:
        session.send(start)
    assert codec.decompress((tmp_path / "log").read_bytes()) == b"opened\nclosed\n"


def test_a_close_finishes_an_archive_that_a_hook_holds(tmp_path):
    def start():
        (archive := zipfile.ZipFile(tmp_path / "zip", "w")).writestr("step", "7")
        sys.excepthook = lambda *_: archive

    with oarlock.Session(1) as session:
        session.send(start)
    with zipfile.ZipFile(tmp_path / "zip") as archive:
        assert archive.read("step") == b"7"


def test_a_compressed_file_that_a_daemon_keeps_writing_does_not_spoil_a_close():
    def write(packed, noise):
        while True:
            packed.write(noise)

    def start():
        packed = gzip.open(os.devnull, "wb", compresslevel=0)  # noqa: SIM115
        threading.Thread(target=write, args=[packed, bytes(1 << 18)], daemon=True).start()

    with oarlock.Session(4) as session:
        session.send(start)
    assert isinstance(session.ending, oarlock.SessionClosed)


def test_a_finalizer_that_a_patch_keeps_alive_can_call_a_patched_function(tmp_path):
    class Report:
        def __init__(self):
            self.fd = os.open(tmp_path / "report", os.O_WRONLY | os.O_CREAT)

        def __del__(self):
            os.write(self.fd, b"%d" % time.time())

    def start():
        time.time = lambda real=time.time, report=Report(): real()  # noqa: B008

    with oarlock.Session(1) as session:
        session.send(start)
    assert int((tmp_path / "report").read_text()) > 0


def keep_the_gil(folder):
    """From before the fault until the kill."""
    libc, mutex = ctypes.PyDLL(None), ctypes.create_string_buffer(64)
    libc.pthread_mutex_lock(mutex)
    libc.creat(bytes(folder / "ready"), 0o600)
    libc.pthread_mutex_lock(mutex)


def test_a_survivor_whose_native_call_keeps_the_gil_flushes_its_files(tmp_path):
    lines = "".join(f"line {number} é\n" for number in range(2000))

    def work(_):
        (tmp_path / "patched").write_text("keep lost keep")
        (tmp_path / "appended").write_text("old ")
        with (
            open(tmp_path / "log", "w") as log,
            open(tmp_path / "long", "w", encoding="utf-16") as long,
            open(tmp_path / "patched", "r+b") as patched,
            open(tmp_path / "appended", "a") as appended,
        ):
            log.write("kept"), appended.write("new"), long.writelines(lines)
            patched.read(5), patched.write(b"kept"), patched.read(2)
            (libc := ctypes.CDLL(None)).fopen.restype = ctypes.c_void_p
            libc.fputs(b"kept", ctypes.c_void_p(libc.fopen(bytes(tmp_path / "native"), b"w")))
            keep_the_gil(tmp_path)

    run_through_a_fault(tmp_path, work)
    found = [(tmp_path / name).read_text() for name in ("log", "native", "patched", "appended")]
    assert found == ["kept", "kept", "keep kept keep", "old new"]
    assert (tmp_path / "long").read_text("utf-16") == lines


def test_its_flush_reaches_no_file_that_has_taken_a_closed_descriptors_number(tmp_path):
    def work(_):
        (log := (tmp_path / "log").open("w")).write("stray")
        os.dup2(os.open(tmp_path / "other", os.O_WRONLY | os.O_CREAT), log.fileno())
        for _ in range(1000):
            (tmp_path / "dropped").open("w").write("kept")
        keep_the_gil(tmp_path)

    run_through_a_fault(tmp_path, work)
    assert [(tmp_path / name).read_text() for name in ("other", "dropped")] == ["", "kept"]


@pytest.mark.parametrize("mode", ["w", "a", "w+"])
def test_a_file_that_is_written_all_through_that_flush_has_no_gap_or_repeat(tmp_path, mode):
    def work(ready):
        with open(tmp_path / "log", mode) as log:
            ready()
            for number in itertools.count():
                log.write(f"{number}\n")
                sum(range(1000))

    run_through_a_fault(tmp_path, work)
    *numbers, _ = (tmp_path / "log").read_text().split("\n")
    assert numbers and numbers == list(map(str, range(len(numbers))))


@pytest.mark.parametrize("flushes", [False, True])
def test_a_handler_may_write_to_a_file_whose_write_it_interrupts(tmp_path, flushes):
    def work():
        def note(*_):
            print("handler", file=log, end="", flush=flushes)
            calls.append(None)
            signal.setitimer(signal.ITIMER_REAL, 0.0002 * (len(calls) < 500))

        calls = []
        with open(tmp_path / "log", "w") as log:
            signal.signal(signal.SIGALRM, note)
            note()
            while len(calls) < 500:
                log.write("." * 1000)

    with oarlock.Session(1) as session:
        session.call(work).get()
    assert (tmp_path / "log").read_text().count("handler") == 500
