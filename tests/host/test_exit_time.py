"""A worker's exit gives its threads nearly all the time that it has, and keeps what they wrote."""

import atexit
import ctypes
import gc
import io
import os
import subprocess
import tempfile
import threading
import time

import pytest

import oarlock
from tests.support.faults_in_commands import run_through_a_fault
from tests.support.processes import Process, until
from tests.support.sessions import PROMISE_S


@pytest.mark.long
def test_a_thread_may_use_all_but_a_second_of_closes_time(tmp_path):
    saved = tmp_path / "saved"
    with oarlock.Session(1) as session:
        session.call(lambda: threading.Timer(17, saved.touch).start()).get()
        session.close(28)
    assert saved.exists()


def test_a_worker_that_computes_through_a_fault_keeps_what_it_wrote(tmp_path):
    def work():
        with open(tmp_path / f"log{oarlock.rank()}", "w") as log:
            log.write("kept")
            (tmp_path / f"ready{oarlock.rank()}").touch()
            time.sleep(600)

    with pytest.raises(oarlock.WorkerLost), oarlock.Session(2) as session:
        ref, survivor = session.call(work), Process(session.members[0].pid)
        until(lambda: len(list(tmp_path.glob("ready*"))) == 2)
        Process(session.members[1].pid).kill()
        until(lambda: not survivor.alive)
        ref.gather()
    assert (tmp_path / "log0").read_text() == "kept"


@pytest.mark.parametrize("library", [ctypes.CDLL, ctypes.PyDLL], ids=["without the GIL", "with the GIL"])
def test_a_worker_that_stays_in_a_native_call_is_killed_in_time_and_keeps_what_it_flushed(tmp_path, library):
    def work(_):
        libc = library(None)
        with open(tmp_path / "log", "w") as log:
            print("kept", file=log, flush=True)
            libc.creat(bytes(tmp_path / "ready"), 0o600)
            libc.sleep(600)

    run_through_a_fault(tmp_path, work)
    assert time.time() - (tmp_path / "ready").stat().st_mtime < PROMISE_S
    assert (tmp_path / "log").read_text() == "kept\n"


def test_so_it_does_if_it_has_frozen_its_objects(tmp_path):
    def work(ready):
        with open(tmp_path / "log", "w") as log:
            log.write("kept")
            gc.freeze()
            ready()
            time.sleep(600)

    run_through_a_fault(tmp_path, work)
    assert (tmp_path / "log").read_text() == "kept"


def test_so_it_does_with_a_large_heap(tmp_path):
    def work(ready):
        gc.disable()
        with open(tmp_path / "log", "w") as log:
            log.write("kept")
            heap = [[] for _ in range(5_000_000)]
            ready()
            while heap:
                pass

    run_through_a_fault(tmp_path, work)
    assert (tmp_path / "log").read_text() == "kept"


def test_so_it_does_however_its_files_were_made_and_though_a_pipe_is_full(tmp_path):
    def work(ready):
        class Plain(io.BufferedWriter): ...

        class Chained(io.BufferedRandom):
            def __init__(self, path):
                super().__init__(io.FileIO(path, "w+"))

        pipe = open(os.pipe()[1], "wb", buffering=1 << 22)  # noqa: SIM115
        pipe.write(bytes(1 << 21))
        files = [Plain(io.FileIO(tmp_path / "log0", "w")), Chained(tmp_path / "log1")]
        for _ in range(1000):
            open(os.devnull).close()
        files += tempfile.NamedTemporaryFile(prefix="log", dir=tmp_path), (tmp_path / "log3").open("ab")  # noqa: SIM115
        for each in files:
            each.write(b"kept")
        ready()
        time.sleep(600)

    run_through_a_fault(tmp_path, work)
    assert [each.read_text() for each in tmp_path.glob("log*")] == ["kept"] * 4


def test_an_exit_handler_that_outlasts_the_second_after_a_fault_costs_no_file(tmp_path):
    def work(ready):
        (log := (tmp_path / "log").open("w")).write("kept")
        atexit.register(lambda: time.sleep(600) or log)
        ready()

    run_through_a_fault(tmp_path, work)
    assert (tmp_path / "log").read_text() == "kept"


LIBRARY = """
#include <fcntl.h>
#include <pthread.h>
#include <stdatomic.h>
#include <stdlib.h>
#include <string.h>
#include <time.h>
static atomic_int is_exiting, has_ended;
static pthread_key_t key;
static char *path;
int __cxa_thread_atexit_impl(void (*)(void *), void *, void *);
static void begin_exit(void *unused) { is_exiting = 1; }
static void end_thread(void *unused) {
    while (!is_exiting) {}
    for (clock_t start = clock(); clock() - start < CLOCKS_PER_SEC / 200;) {}
    has_ended = 1;
}
static void clean_up(void) { if (has_ended) creat(path, 0600); }
void on_main_thread(char *where) {
    path = strdup(where);
    pthread_key_create(&key, end_thread);
    atexit(clean_up);
    __cxa_thread_atexit_impl(begin_exit, 0, &key);
}
void on_other_thread(void) { pthread_setspecific(key, &key); }
"""


def test_exit_handlers_wait_for_a_thread_that_is_ending(tmp_path):
    """As with OpenSSL, a thread has a native destructor. This one lasts until after `exit` has begun."""
    subprocess.run(
        ["cc", "-shared", "-fPIC", "-xc", "-", "-o", tmp_path / "lib.so"], input=LIBRARY.encode(), check=True
    )

    def work():
        library = ctypes.CDLL(str(tmp_path / "lib.so"))
        library.on_main_thread(ctypes.c_char_p(os.fsencode(tmp_path / "in order")))
        threading.Thread(target=library.on_other_thread).start()

    with oarlock.Session(1) as session:
        session.call(work).get()
    assert (tmp_path / "in order").exists()


@pytest.mark.long
@pytest.mark.skipif(not os.path.exists("/proc/self/schedstat"), reason="the kernel does not count such waits")
def test_a_wait_for_a_core_does_not_use_up_closes_time(tmp_path):
    def save():
        os.sched_setaffinity(0, [max(os.sched_getaffinity(0))])
        until_s = time.monotonic() + 6
        for _ in range(8):
            if not os.fork():
                while time.monotonic() < until_s:
                    pass
                os._exit(0)
        while time.monotonic() < until_s:
            pass
        (tmp_path / "saved").touch()

    with oarlock.Session(1) as session:
        session.call(lambda: bool(atexit.register(save))).get()
        session.close(4)
    assert (tmp_path / "saved").exists()


@pytest.mark.long
@pytest.mark.skipif(not os.path.exists("/proc/self/schedstat"), reason="the kernel does not count such work")
def test_a_default_close_waits_for_an_exit_that_computes(tmp_path):
    def save():
        until_s = time.monotonic() + 10
        while time.monotonic() < until_s:
            pass
        (tmp_path / "saved").touch()

    with oarlock.Session(1) as session:
        session.call(lambda: bool(atexit.register(save))).get()
    assert (tmp_path / "saved").exists()
