"""`start_thread` returns a running thread, or says which limit is in the way."""

import subprocess
import sys
import threading

import pytest

from oarlock._os.threads import start_thread

WITHOUT_ADDRESS_SPACE = """
import os, resource, sys, threading, time
from oarlock import ResourceExhausted
from oarlock._os.threads import start_thread

if sys.argv[1] == "a spare stack":
    earlier = start_thread("earlier", int)
    while os.path.exists(f"/proc/self/task/{earlier.native_id}"):
        time.sleep(0.001)
limits = resource.getrlimit(resource.RLIMIT_AS)
resource.setrlimit(resource.RLIMIT_AS, (1, limits[1]))
try:
    start_thread("late", print, "it ran")
except ResourceExhausted as error:
    print(error)
resource.setrlimit(resource.RLIMIT_AS, limits)
assert threading.enumerate() == [threading.main_thread()]
start_thread("again", print, "works again").join()
"""


@pytest.mark.parametrize("libc_has", ["no stack", "a spare stack"])
def test_a_thread_without_address_space_is_an_error_that_names_the_limit(libc_has):
    command = [sys.executable, "-c", WITHOUT_ADDRESS_SPACE, libc_has]
    refusal, after = subprocess.check_output(command, text=True, timeout=60).splitlines()
    assert "cannot start the thread late" in refusal and "RLIMIT_AS" in refusal
    assert after == "works again"


def test_a_thread_that_has_already_finished_was_started():
    ran = []
    for index in range(200):
        start_thread("brief", ran.append, index).join()
    assert ran == list(range(200))


def test_interpreter_shutdown_is_not_called_exhaustion(monkeypatch):
    def refuse(thread):
        raise RuntimeError("can't create new thread at interpreter shutdown")

    monkeypatch.setattr(threading.Thread, "start", refuse)
    with pytest.raises(RuntimeError, match="interpreter shutdown"):
        start_thread("late", int)
