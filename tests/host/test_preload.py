"""What a preloaded module read or made belongs to one worker."""

import ctypes
import os
import signal
import sqlite3
import sys
import textwrap
from contextlib import closing
from pathlib import Path

import pytest

import oarlock
from tests.support import sessions as rig
from tests.support.fleet import replaced, state_of
from tests.support.processes import until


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
        first = state_of(supervisor)
        assert evaluate(first, "SEEN") == [(1,) * 4] * 2
        publish(2)
        start = {"restart": first.restart, "replace": lambda: replaced(supervisor)}.get(how)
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
        PID = os.getpid()
    """)
    with oarlock.Session(1, **options) as first:
        old = evaluate(first, "PID")
        with first.restart() as second:
            assert evaluate(second, "PID") != old


def test_each_worker_has_its_own_event_loop(preloading):
    options = preloading("""
        import asyncio, time
        loop = asyncio.new_event_loop()

        async def naps():
            return [await asyncio.to_thread(time.sleep, 0.002) for _ in range(50)]
    """)
    with oarlock.Session(4, **options) as session:
        session.on(0).call(lambda: sys.modules["loaded"].loop.call_soon_threadsafe(int) and None).get()
        assert evaluate(session, "len(loop._selector.select(0))") == [1, 0, 0, 0]
        assert evaluate(session, "len(loop.run_until_complete(naps()))") == [50] * 4


def test_workers_have_the_signal_handlers_and_the_directory_that_a_module_chose(preloading, tmp_path):
    options = preloading("""
        import os, signal
        heard = []
        signal.signal(signal.SIGTERM, lambda number, _: heard.append(number))
        os.chdir(HERE)
    """)
    with oarlock.Session(2, **options) as session:
        evaluate(session, "signal.raise_signal(signal.SIGTERM)")
        assert evaluate(session, "heard, os.getcwd()") == [([signal.SIGTERM], str(tmp_path))] * 2


def test_a_modules_file_is_flushed_before_a_busy_worker_is_killed(preloading, tmp_path):
    session = oarlock.Session(2, **preloading("log = open(HERE / 'log', 'a')"))
    evaluate(session, "log.write('x')")
    busy = session.on(1).call(lambda: ((tmp_path / "busy").touch(), ctypes.CDLL(None).sleep(60)))
    until((tmp_path / "busy").exists)
    os.kill(session.members[0].pid, signal.SIGKILL)
    with pytest.raises(oarlock.WorkerLost), session:
        busy.get()
    assert (tmp_path / "log").read_text() == "x"


@pytest.mark.parametrize("afterwards", ["pass", "raise ValueError"], ids=["loads", "fails"])
def test_a_detached_process_that_a_module_starts_ends_with_its_generation(afterwards, preloading, tmp_path):
    options = preloading(f"""
        import subprocess
        (HERE / "pid").write_text(str(subprocess.Popen(["sleep", "120"], start_new_session=True).pid))
        {afterwards}
    """)
    with rig.fleet_of(1) as hosts:
        with pytest.raises(oarlock.SessionClosed if afterwards == "pass" else oarlock.Refused):
            oarlock.Session(1, hosts=hosts, **options).close()
        until(lambda: not os.path.exists(f"/proc/{(tmp_path / 'pid').read_text()}"))


def run_on(session, rank, expression):
    return session.on(rank).call(lambda: eval(expression, vars(sys.modules["loaded"]))).get()


@pytest.mark.parametrize("name", ["count.lock", "log"])
def test_a_native_lock_on_a_file_that_a_module_opened_excludes_other_workers(name, preloading):
    options = preloading(f"""
        import ctypes, fcntl
        file = open(HERE / "{name}", "w")
        def take(): return ctypes.CDLL(None).flock(file.fileno(), fcntl.LOCK_EX | fcntl.LOCK_NB)
    """)
    with oarlock.Session(2, **options) as session:
        assert sorted(evaluate(session, "take()")) == [-1, 0]


@pytest.mark.parametrize("redirect", ["sys.stdout = log", "os.dup2(log.fileno(), 1)"])
def test_workers_print_where_a_module_has_redirected_its_output(redirect, preloading, tmp_path, capfd):
    options = preloading(f"""
        import io, os, sys
        log, sys.stderr = open(HERE / "log", "a"), io.TextIOWrapper(sys.stderr.buffer, line_buffering=True)
        {redirect}
    """)
    with oarlock.Session(2, **options) as session:
        evaluate(session, "print('out'), print('err', file=sys.stderr)")
        # `readouterr` drops what arrives while it empties the file.
        until(lambda: b"[rank 1] err" in Path("/proc/self/fd/2").read_bytes())
        evaluate(session, "print('last', file=sys.stderr)")
    assert (tmp_path / "log").read_text() == "out\n" * 2 and "[rank 1] last" in capfd.readouterr().err


@pytest.mark.parametrize("name", ["lock", "count"])
def test_a_modules_lock_lasts_until_the_last_of_its_descriptors_is_closed(name, preloading):
    options = preloading(f"""
        import fcntl, os
        fd = os.open(HERE / "{name}", os.O_WRONLY | os.O_CREAT)
        def take(): fcntl.flock(fd, fcntl.LOCK_EX | fcntl.LOCK_NB)
    """)
    with oarlock.Session(2, **options) as session:
        run_on(session, 0, "take(), globals().update(copy=os.dup(fd)), os.close(fd)")
        with pytest.raises(oarlock.CommandError, match="BlockingIOError"):
            run_on(session, 1, "take()")
        run_on(session, 0, "os.fdopen(copy, 'w').close()")
        run_on(session, 1, "take()")


def test_native_code_overwrites_nothing_in_a_preloads_temporary_folder(preloading):
    options = preloading("""
        import ctypes, os, tempfile
        path = pathlib.Path(tempfile.mkdtemp(dir=HERE), "part")
    """)
    with oarlock.Session(2, **options) as session:
        evaluate(session, "os.write(ctypes.CDLL(None).creat(bytes(path), 0o600), os.environb[b'RANK'])")
        assert evaluate(session, "path.read_text()") == ["0", "1"]


def test_a_module_knows_its_rank_and_has_its_own_threads_memory_and_pipes(preloading, capfd):
    options = preloading("""
        import concurrent.futures, mmap, os
        rank, memory, (out, into) = os.environb[b"RANK"], mmap.mmap(-1, 1), os.pipe()
        (pool := concurrent.futures.ThreadPoolExecutor(1)).submit(print, "loading").result()
    """)
    with oarlock.Session(2, **options) as session:
        evaluate(session, "memory.write(rank), os.write(into, rank)")
        seen = evaluate(session, "memory[:], pool.submit(os.read, out, 9).result()")
    assert seen == [(b"0", b"0"), (b"1", b"1")] and "[rank 1] loading" in capfd.readouterr().out


def test_one_ranks_failure_is_raised_though_another_is_still_importing(preloading):
    options = preloading("import os, time; time.sleep(600 / (1 - int(os.environ['RANK'])))")
    with pytest.raises(oarlock.Refused, match=r"(?s)on rank 1:.*loaded.py.*ZeroDivisionError"):
        oarlock.Session(2, command_timeout_s=60, **options)


def test_a_failure_is_reported_once(preloading):
    errors = []
    with pytest.raises(oarlock.Refused, match="ZeroDivisionError"):
        oarlock.Session(3, on_error=errors.append, **preloading("1 / 0"))
    assert not errors


def test_a_module_that_comes_before_a_library_is_imported_before_it(preloading, caplog):
    preloading("import sys; was_first = 'numpy.polynomial' not in sys.modules")
    with oarlock.Session(1, preload=["loaded", "numpy.polynomial"]) as session:
        assert evaluate(session, "was_first, 'numpy.polynomial' in sys.modules") == [(True, True)]
    assert "put that first in preload" in caplog.text
