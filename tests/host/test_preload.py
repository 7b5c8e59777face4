"""What a preloaded module read or made belongs to one generation, and its workers do not mix it up."""

import os
import sqlite3
import sys
import textwrap
from contextlib import closing

import pytest

import oarlock
from tests.support import sessions as rig


@pytest.fixture
def preloading(tmp_path, monkeypatch):
    """Writes the module `loaded`, and gives the options that preload it."""
    monkeypatch.syspath_prepend(tmp_path)
    monkeypatch.setenv("PYTHONDONTWRITEBYTECODE", "1")

    def write(source):
        here = "import pathlib; HERE = pathlib.Path(__file__).parent\n"
        (tmp_path / "loaded.py").write_text(here + textwrap.dedent(source))
        return {"preload": ["loaded"]}

    return write


def evaluate(session, expression):
    return session.call(lambda: eval(expression, vars(sys.modules["loaded"]))).gather(60)


@pytest.mark.parametrize("how", ["restart", "replace", "new session"])
def test_every_generation_gets_the_present_data_however_it_was_read(how, preloading, tmp_path):
    def publish(version):
        (tmp_path / f"v{version}").mkdir()
        (tmp_path / "latest").unlink(missing_ok=True)
        (tmp_path / "latest").symlink_to(f"v{version}")
        (tmp_path / "scale.txt").write_text(str(version))
        with closing(sqlite3.connect(tmp_path / "db")) as database:
            database.execute(f"pragma user_version = {version}")

    options = preloading("""
        import contextlib, sqlite3, numpy
        with contextlib.closing(sqlite3.connect(HERE / "db")) as database:
            native, = database.execute("pragma user_version").fetchone()
        linked, listed = int((HERE / "latest").resolve().name[1:]), len(list(HERE.glob("v?")))
        SEEN = native, linked, listed, int(numpy.loadtxt(HERE / "scale.txt"))
    """)
    publish(1)
    with (
        rig.fleet_of(4) as hosts,
        oarlock.Supervisor(lambda session: session, 2, hosts=hosts, **options) as supervisor,
    ):
        first = supervisor.current()
        assert evaluate(first, "SEEN") == [(1,) * 4] * 2
        publish(2)
        start = {"restart": first.restart, "replace": supervisor.replace}.get(how)
        with start() if start else oarlock.Session(2, hosts=hosts, **options) as second:
            assert evaluate(second, "SEEN") == [(2,) * 4] * 2


def test_a_folder_that_has_appeared_on_the_path_is_searched(preloading, tmp_path, monkeypatch):
    options = preloading("")
    monkeypatch.syspath_prepend(tmp_path / "later")
    with rig.fleet_of(1) as hosts:
        for folder in (tmp_path, tmp_path / "later"):
            folder.mkdir(exist_ok=True)
            (folder / "plugin.py").touch()
            with oarlock.Session(1, hosts=hosts, **options) as session:
                assert evaluate(session, "__import__('plugin').__file__") == [str(folder / "plugin.py")]


def test_one_sessions_exit_handlers_leave_anothers_files_alone(preloading):
    options = preloading("""
        import atexit, shutil, tempfile
        SCRATCH = tempfile.mkdtemp(dir=HERE)
        atexit.register(shutil.rmtree, SCRATCH)
    """)
    with rig.fleet_of(2) as hosts, oarlock.Session(1, hosts=hosts, **options) as staying:
        with oarlock.Session(1, hosts=hosts, **options) as leaving:
            (removed,) = evaluate(leaving, "SCRATCH")
        assert not os.path.exists(removed)
        assert os.path.isdir(evaluate(staying, "SCRATCH")[0])


def test_a_restart_imports_only_once_the_old_preload_has_let_go(preloading):
    options = preloading("""
        import fcntl, os, time, weakref
        fcntl.flock(lock := open(HERE / "lock", "w"), fcntl.LOCK_EX | fcntl.LOCK_NB)
        weakref.finalize(lock, time.sleep, 0.9)
        TEMPLATE = os.getpid()
    """)
    with oarlock.Session(1, **options) as first:
        old = evaluate(first, "TEMPLATE")
        with first.restart() as second:
            assert evaluate(second, "TEMPLATE") != old


@pytest.mark.parametrize(
    ("source", "text"),
    [
        ("import multiprocessing; kept = multiprocessing.get_context('fork').Event()", "shared memory"),
        ("import multiprocessing; kept = multiprocessing.RawValue('i')", "shared memory"),
        ("import mmap; kept = mmap.mmap(-1, 100)", "shared memory"),
        ("from subprocess import *; kept = Popen('cat', stdin=PIPE, stdout=PIPE)", "a pipe"),
        ("from subprocess import *; kept = Popen('echo', stdout=PIPE); kept.wait()", "a pipe"),
    ],
    ids=["event", "value", "mapping", "helper", "unread output"],
)
def test_what_workers_would_mix_up_is_refused_with_the_remedy(source, text, preloading):
    with pytest.raises(oarlock.Refused, match=f"left {text}.*out of preload"):
        oarlock.Session(2, **preloading(source)).close()


def test_harmless_pipes_and_mappings_are_allowed(preloading):
    options = preloading("""
        import multiprocessing, numpy, subprocess as sub
        (finished := sub.Popen("echo", stdout=sub.PIPE)).stdout.read(), finished.wait()
        log = sub.Popen("cat", stdin=sub.PIPE, stdout=sub.DEVNULL, bufsize=0)
        named = numpy.memmap(HERE / "table", mode="w+", shape=8)
        dropped = [multiprocessing.get_context("fork").Event()]
        dropped.append(dropped)
        del dropped
    """)
    with oarlock.Session(2, **options) as session:
        assert evaluate(session, "log.stdin.write(b'x'), len(named)") == [(1, 8)] * 2


def test_a_mutex_is_allowed_and_a_dead_holder_does_not_block_the_next_generation(preloading):
    options = preloading("""
        import multiprocessing
        locks = multiprocessing.get_context("fork").Lock(), multiprocessing.get_context("fork").RLock()
    """)
    take = "[each.acquire(False) for each in locks]"
    with oarlock.Session(1, **options) as first:
        assert evaluate(first, take) == [[True, True]]
        with first.restart() as second:
            assert evaluate(second, take) == [[True, True]]


def test_each_worker_has_its_own_copy_of_a_pipe_that_leads_back_to_it(preloading):
    options = preloading("import os; out, into = os.pipe2(os.O_NONBLOCK)")
    with oarlock.Session(2, **options) as session:
        evaluate(session, "os.write(into, os.environb[b'RANK'])")
        assert evaluate(session, "os.read(out, 9), os.get_blocking(out)") == [(b"0", False), (b"1", False)]


def test_unseeded_sequences_and_deviates_drawn_in_advance_differ_among_workers(preloading):
    options = preloading("""
        from numpy.random import RandomState, SeedSequence, default_rng
        root, seeded, legacy = SeedSequence(), SeedSequence(5), RandomState()
        child, = root.spawn(1)
        legacy.normal()
    """)
    drawn = "[default_rng(each).random() for each in (root.spawn(1)[0], child, seeded)] + [legacy.normal()]"
    with oarlock.Session(3, **options) as session:
        assert [len(set(each)) for each in zip(*evaluate(session, drawn), strict=True)] == [3, 3, 1, 3]
