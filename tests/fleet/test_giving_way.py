"""A shadow's busy processes are held during its replica's steps, and only then."""

import contextlib
import os
import signal
import subprocess
import sys
import threading
import time
from pathlib import Path

import pytest

import oarlock
from oarlock._host.containment import descendants
from oarlock._host.processes import is_stopped
from oarlock._os.process_stat import stat_of
from tests.fleet.test_shadows import generations, shadow_of
from tests.fleet.test_update import Model, ask, serving
from tests.support.fleet import agent, paused, until

pytestmark = pytest.mark.usefixtures("patient_placement")


def compute(seconds):
    until_s = time.thread_time() + seconds
    while time.thread_time() < until_s:
        pass


def busy_thread():
    threading.Thread(target=compute, args=[600], daemon=True).start()
    return os.getpid()


def busy_program():
    return subprocess.Popen([sys.executable, "-c", "while True: pass"]).pid


def is_held(pid):
    return stat_of(pid)[0] == b"T"


def relay_of(model):
    return int(stat_of(model.session.members[0].pid)[1])


def is_ever_held(pid):
    return any(time.sleep(0.002) or is_held(pid) for _ in range(100))


def start(model, work):
    return model.session.call(work).get()


@contextlib.contextmanager
def stepping(model):
    """The replica is in a command all the time."""

    def run():
        with contextlib.suppress(oarlock.SessionEnded):
            while not is_over.is_set():
                model.session.call(compute, 0.05).get()

    is_over = threading.Event()
    (thread := threading.Thread(target=run)).start()
    try:
        yield
    finally:
        is_over.set()
        thread.join()


@pytest.fixture(autouse=True)
def only_stops_cause_switches(monkeypatch):
    """A replica that falls silent for want of a core is rightly left, but one that was held must not be."""

    def has_a_stopped_process(session):
        with contextlib.suppress(OSError):
            relay = int(stat_of(session.members[0].pid)[1])
            return any(map(is_stopped, [relay, *descendants(relay)]))

    is_suspect = oarlock.Session._is_suspect
    monkeypatch.setattr(
        oarlock.Session, "_is_suspect", lambda self: is_suspect(self) and bool(has_a_stopped_process(self))
    )


def confine(count):
    """Tests that run side by side should not all take the same cores."""
    cores = sorted(os.sched_getaffinity(0))
    os.sched_setaffinity(0, [cores[(os.getpid() + n) % len(cores)] for n in range(count)])


@pytest.fixture
def pair():
    """On one core."""
    with (
        agent("--slots", "1", preexec_fn=lambda: confine(1)) as host,
        oarlock.Supervisor(
            Model, 1, hosts=[host.host], shadow=True, stall_timeout_s=100, on_failure=id
        ) as supervisor,
    ):
        yield supervisor, (model := serving(supervisor)), shadow_of(supervisor, model)


@pytest.mark.parametrize("work", [busy_thread, busy_program])
def test_a_shadow_is_held_during_steps_until_it_serves(pair, work):
    supervisor, model, shadow = pair
    pid = start(shadow, work)
    with stepping(model):
        until(lambda: is_ever_held(pid), 60)
    until(lambda: not is_ever_held(pid), 60)
    with stepping(model):
        until(lambda: is_ever_held(pid), 60)
        os.kill(model.session.members[0].pid, signal.SIGKILL)
    assert serving(supervisor) is shadow and ask(supervisor) == 0
    with stepping(shadow):
        until(lambda: not is_ever_held(pid), 60)
    shadow.kill()


def test_a_shadow_is_held_where_a_neighbour_takes_the_spare_core():
    with (
        agent("--slots", "2", preexec_fn=lambda: confine(2)) as host,
        oarlock.Supervisor(Model, 1, hosts=[host.host], shadow=True, on_failure=id) as supervisor,
        oarlock.Session(1, hosts=[host.host]) as neighbour,
    ):
        shadow = shadow_of(supervisor, model := serving(supervisor))
        neighbour.call(busy_thread).get()
        pid = start(shadow, busy_thread)
        with stepping(model):
            until(lambda: is_ever_held(pid), 60)


def test_a_shadow_is_let_go_when_it_takes_over_from_a_worker_that_froze_in_a_step(pair):
    supervisor, model, shadow = pair
    pid = start(shadow, busy_thread)
    model.session.send(time.sleep, 60)
    until(lambda: is_ever_held(pid), 60)
    with paused(model.session.members[0].pid):
        until(lambda: serving(supervisor) is shadow and not is_ever_held(pid), 60)
        os.kill(model.session.members[0].pid, signal.SIGKILL)
    shadow.kill()


def test_a_shadow_gets_on_though_its_replica_is_always_in_a_step(pair):
    supervisor, model, shadow = pair
    with stepping(model):
        shadow.session.call(compute, 0.2).get()
    assert shadow_of(supervisor, model) is shadow


def test_a_stop_from_somebody_else_is_not_undone(pair):
    _, model, shadow = pair
    pid = start(shadow, busy_program)
    relay = relay_of(shadow)
    with stepping(model):
        while True:
            until(lambda: is_ever_held(pid), 60)
            with paused(relay):
                until(lambda: is_held(relay))
                if is_held(pid):
                    os.kill(pid, signal.SIGSTOP)
                    break
    assert all(time.sleep(0.01) or is_held(pid) for _ in range(50))
    os.kill(pid, signal.SIGKILL)


def test_a_process_that_is_stopped_already_gets_no_second_stop(pair):
    _, model, shadow = pair
    pid = start(shadow, busy_program)
    with stepping(model):
        until(lambda: is_ever_held(pid), 60)
    until(lambda: not is_ever_held(pid), 60)
    with paused(pid):
        until(lambda: is_held(pid))
        with stepping(model):
            time.sleep(0.2)
            assert f"ShdPnd:\t{0:016}" in Path(f"/proc/{pid}/status").read_text()
    os.kill(pid, signal.SIGKILL)


def test_nothing_stays_held_when_its_relay_dies(pair):
    supervisor, model, shadow = pair
    pid = start(shadow, busy_program)
    with stepping(model):
        until(lambda: is_ever_held(pid), 60)
        os.kill(relay_of(shadow), signal.SIGKILL)
        until(lambda: not os.path.exists(f"/proc/{pid}"), 60)
    assert shadow_of(supervisor, model) is not shadow
    assert generations([model.session.members[0].host]) == [2]
