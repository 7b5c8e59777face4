"""What a preloaded module read or made belongs to one generation, and its workers do not mix it up."""

import contextlib
import ctypes
import os
import re
import signal
import sqlite3
import subprocess
import sys
import textwrap
from contextlib import closing
from pathlib import Path

import pytest

import oarlock
from tests.support import sessions as rig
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
        ("import os; os.mkfifo(HERE / 'fifo'); kept = os.open(HERE / 'fifo', os.O_RDWR)", "a pipe"),
        ("import socket as s, subprocess as p; a, b = s.socketpair(); p.Popen('cat', stdin=b)", "a socket"),
        ("import multiprocessing; a, b = multiprocessing.Pipe(); a.send(1)", "a socket"),
        ("import ctypes; kept = ctypes.CDLL(None).eventfd(0, 0)", "a descriptor"),
        ("import tempfile; kept = tempfile.TemporaryFile()", "a temporary file"),
        ("import tempfile; kept = tempfile.NamedTemporaryFile()", "a temporary file"),
        ("from tempfile import *; kept = NamedTemporaryFile(prefix='own-')", "a temporary file"),
    ],
    ids=[
        "event",
        "value",
        "mapping",
        "helper",
        "unread output",
        "fifo",
        "pair",
        "unread pair",
        "eventfd",
        "file",
        "named file",
        "file with a prefix",
    ],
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


def test_a_generator_keeps_a_state_that_it_was_given_and_no_other(preloading):
    options = preloading("""
        import copy, pickle, random
        from numpy.random import PCG64, SFC64, Generator, Philox, RandomState, default_rng
        (restored := default_rng()).bit_generator.state = default_rng(1).bit_generator.state
        (legacy := RandomState()).set_state(RandomState(1).get_state())
        given = [restored, legacy, Generator(PCG64(1).jumped()), Generator(Philox(1).jumped())]
        given += pickle.loads(pickle.dumps([random.Random(1), RandomState(1), Generator(SFC64(1))]))
        (again := RandomState(1)).seed()
        (used := RandomState()).random(1_000_000)
        others = [again, used, Generator(PCG64().jumped()), Generator(SFC64())]
        others.append(copy.deepcopy(random.Random()))
    """)
    with oarlock.Session(3, **options) as session:
        draws = evaluate(session, "[each.random() for each in given + others]")
    assert [len(set(each)) for each in zip(*draws, strict=True)] == [1] * 7 + [3] * 5


def test_each_worker_has_its_own_copy_of_a_socket_pair(preloading):
    options = preloading("import multiprocessing; (a, b), (c, d) = [multiprocessing.Pipe() for _ in 'ab']")
    with oarlock.Session(3, **options) as session:
        for rank in (2, 0, 1):
            session.on(rank).call(lambda: sys.modules["loaded"].a.send(oarlock.rank())).get()
        assert evaluate(session, "d.poll(), b.recv()") == [(False, rank) for rank in range(3)]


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


def test_each_worker_has_its_own_position_in_a_file_that_it_may_read(preloading, tmp_path):
    (tmp_path / "table").write_text("abc")
    with oarlock.Session(2, **preloading("table = open(HERE / 'table', 'r+b', 0); table.read(1)")) as session:
        assert evaluate(session, "table.read(1)") == [b"b"] * 2


@pytest.mark.parametrize("read", ["os.environ.get('RANK', 0)", "os.environ['WORLD_SIZE']"])
def test_a_module_that_reads_its_rank_as_it_loads_is_refused(read, preloading):
    with pytest.raises(oarlock.Refused, match=r"loaded reads [A-Z_]+, .* in a function"):
        oarlock.Session(2, **preloading(f"import os; place = {read}")).close()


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
def test_a_detached_process_that_a_module_starts_ends_with_its_template(afterwards, preloading, tmp_path):
    options = preloading(f"""
        import subprocess
        (HERE / "pid").write_text(str(subprocess.Popen(["sleep", "120"], start_new_session=True).pid))
        {afterwards}
    """)
    with rig.fleet_of(1) as hosts:
        with contextlib.suppress(oarlock.Refused):
            oarlock.Session(1, hosts=hosts, **options).close()
        until(lambda: not os.path.exists(f"/proc/{(tmp_path / 'pid').read_text()}"))


def test_each_worker_has_its_own_position_in_a_listing(preloading):
    with oarlock.Session(2, **preloading("import os; entries = os.scandir(HERE)")) as session:
        assert evaluate(session, "[each.name for each in entries]") == [["loaded.py"]] * 2


_SCRATCH = """
    import os, shutil, tempfile
    folder, held = pathlib.Path(tempfile.mkdtemp(dir=HERE)), tempfile.TemporaryDirectory()
    (folder / "table").write_text("table")
    (named := tempfile.NamedTemporaryFile(buffering=0)).write(b"head")
    def put(path, mode="w"):
        with open(path, mode) as file:
            return file.write(os.environ["RANK"])
"""


def run_on(session, rank, expression):
    return session.on(rank).call(lambda: eval(expression, vars(sys.modules["loaded"]))).get()


@pytest.mark.parametrize(
    "write", ["put(folder / 'table')", "put(held.name + '/./new')", "put(named.name)", "named.write(b'x')"]
)
def test_no_worker_overwrites_what_another_wrote_in_a_preloads_temporary_files(write, preloading):
    with oarlock.Session(2, **preloading(_SCRATCH)) as session:
        assert [run_on(session, 1, write) for _ in range(2)] == [1, 1]
        with pytest.raises(oarlock.CommandError, match=r"Another worker has written .* put the rank"):
            run_on(session, 0, write)


def test_workers_may_use_a_preloads_temporary_folder_in_ways_that_mix_nothing(preloading):
    with oarlock.Session(2, **preloading(_SCRATCH)) as session:
        assert (
            evaluate(session, "(folder / 'table').read_text(), named.seek(0), named.read()")
            == [("table", 0, b"head")] * 2
        )
        evaluate(session, "put(folder / os.environ['RANK']), put(folder / 'log', 'a'), put(HERE / 'beside')")
        evaluate(session, "os.open(folder / 'lock', os.O_CREAT | os.O_RDWR | os.O_TRUNC)")
        for rank in range(2):
            run_on(session, rank, "put(folder / 'part'), os.replace(folder / 'part', folder / 'whole')")
            run_on(session, rank, "os.mkdir(sub := folder / 'sub'), put(sub / 'x'), shutil.rmtree(sub)")
        assert evaluate(session, "(folder / 'whole').read_text()") == ["1"] * 2


def test_workers_may_take_turns_by_a_lock_in_a_preloads_temporary_folder(preloading):
    in_turn = """
    import fcntl
    def in_turn():
        with open(folder / "table.lock", "w") as lock:
            fcntl.flock(lock, fcntl.LOCK_EX)
            return put(folder / "table")
    """
    with oarlock.Session(3, **preloading(_SCRATCH + in_turn)) as session:
        assert evaluate(session, "in_turn()") == [1] * 3


@pytest.mark.xfail(strict=True, raises=pytest.fail.Exception, reason="Python hears nothing of a native write")
def test_native_code_overwrites_nothing_in_a_preloads_temporary_folder(preloading):
    write = "__import__('ctypes').CDLL(None).creat(bytes(folder / 'new'), 0o600) < 0 and 1 / 0"
    with oarlock.Session(2, **preloading(_SCRATCH)) as session:
        run_on(session, 1, write)
        with pytest.raises(oarlock.CommandError):
            run_on(session, 0, write)


@pytest.mark.parametrize(
    "read",
    ["int(dict(os.environ).get('RANK', 0))", "{'RANK': '0', **os.environ}['RANK'] != '0'"],
    ids=["as a number", "as text"],
)
def test_a_module_that_reads_its_rank_from_a_copy_of_the_environment_is_refused(read, preloading):
    with pytest.raises(oarlock.Refused, match=r"copied this from the environment .* in a function"):
        oarlock.Session(2, **preloading(f"import os; place = {read}")).close()


def test_a_module_may_copy_the_environment_and_put_it_back(preloading):
    options = preloading("""
        import os, subprocess, unittest.mock
        def helpers_rank(**more): return subprocess.check_output("echo $RANK", shell=True, **more).strip()
        seen = helpers_rank(), helpers_rank(env={**os.environ, "RANK": "7"})
        kept, as_bytes = os.environ.copy(), dict(os.environb)
        assert not helpers_rank(env=kept)
        assert os.environ.copy() == dict(os.environ.items()) and len(dict(os.environb)) == len(os.environ)
        with unittest.mock.patch.dict(os.environ, clear=True):
            assert not os.environ
        assert not helpers_rank()
    """)
    with oarlock.Session(2, **options) as session:
        assert evaluate(session, "(*seen, helpers_rank())") == [(b"", b"7", b"0"), (b"", b"7", b"1")]
        assert evaluate(session, "kept['RANK'], as_bytes[b'RANK']") == [("0", b"0"), ("1", b"1")]


def test_a_modules_own_freeze_hides_no_generator(preloading):
    options = preloading("from gc import *; import numpy; dice = numpy.random.default_rng(); freeze()")
    with oarlock.Session(2, **options) as session:
        assert len(set(evaluate(session, "dice.random()"))) == 2
        assert evaluate(session, "freeze(), len(get_objects()) < 100") == [(None, True)] * 2


_THREADED = """
#include <pthread.h>
#include <unistd.h>
static pthread_t thread;
static void *serve(void *_) { for (;;) pause(); }
void start(void) { pthread_create(&thread, 0, serve, 0); }
void stop(void) { if (thread) pthread_cancel(thread), pthread_join(thread, 0), thread = 0; }
#ifdef ON_FORK
__attribute__((constructor)) static void prepare(void) { pthread_atfork(0, 0, ON_FORK); }
#endif
"""


def with_native_thread(folder, *flags):
    command = ["cc", "-shared", "-fPIC", "-pthread", *flags, "-xc", "-", "-o", folder / "serving.so"]
    subprocess.run(command, input=_THREADED.encode(), check=True)
    return "import ctypes, os; (library := ctypes.CDLL(str(HERE / 'serving.so'))).start()"


def test_a_preload_that_leaves_a_native_thread_is_refused(preloading, tmp_path):
    with pytest.raises(oarlock.Refused, match=r"a native one of \S*serving.so.* out of preload"):
        oarlock.Session(1, **preloading(with_native_thread(tmp_path))).close()
    bare = "from ctypes import *; c = CDLL(None); c.pthread_create(byref(c_ulong()), None, c.pause, None)"
    with pytest.raises(oarlock.Refused, match="a native one"):
        oarlock.Session(1, **preloading(bare)).close()


def test_a_native_thread_is_allowed_if_its_library_starts_it_again_after_a_fork(preloading, tmp_path):
    with oarlock.Session(1, **preloading(with_native_thread(tmp_path, "-DON_FORK=start"))) as session:
        assert evaluate(session, "library.stop() and 0") == [0]


@pytest.mark.xfail(strict=True, raises=pytest.fail.Exception, reason="nothing shows what the handler does")
def test_a_native_thread_that_its_librarys_fork_handler_forgets_is_refused(preloading, tmp_path):
    with pytest.raises(oarlock.Refused):
        oarlock.Session(1, **preloading(with_native_thread(tmp_path, "-DON_FORK=0"))).close()


@pytest.mark.parametrize("mode", "wa")
def test_a_lock_on_a_file_that_a_module_opened_for_writing_excludes_other_workers(mode, preloading, tmp_path):
    options = preloading(f"""
        from fcntl import *
        log = open(HERE / "log", "{mode}b", 0)
        def take(): return flock(log, LOCK_EX | LOCK_NB) or log.write(b"x")
    """)
    with oarlock.Session(2, **options) as session:
        for rank in (0, 1, 0):
            run_on(session, rank, "take()")
            with pytest.raises(oarlock.CommandError, match="BlockingIOError"):
                run_on(session, 1 - rank, "take()")
            run_on(session, rank, "flock(log.fileno(), LOCK_UN)")
            evaluate(session, "log.write(b'-')")
        for rank in (0, 1):
            run_on(session, rank, "take(), log.close()")
    assert (tmp_path / "log").read_text() == "x--x--x--xx"


@pytest.mark.parametrize(
    "name", ["count.lock", pytest.param("log", marks=pytest.mark.xfail(strict=True, reason="it is shared"))]
)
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
        log, sys.stderr = open(HERE / "log", "a"), io.TextIOWrapper(sys.stderr.buffer)
        {redirect}
    """)
    with oarlock.Session(2, **options) as session:
        evaluate(session, "print('out'), print('err', file=sys.stderr)")
        # `readouterr` drops what arrives while it empties the file.
        until(lambda: b"[rank 1] err" in Path("/proc/self/fd/2").read_bytes())
        evaluate(session, "print('last', file=sys.stderr)")
    assert (tmp_path / "log").read_text() == "out\n" * 2 and "[rank 1] last" in capfd.readouterr().err


def test_workers_can_print_after_a_module_has_opened_its_standard_output_again(preloading, capfd):
    with oarlock.Session(1, **preloading("import sys; sys.stdout = open(1, 'w', 1)")) as session:
        evaluate(session, "print('out', flush=True)")
    assert "[rank 0] out" in capfd.readouterr().out


def test_a_shared_memory_object_is_refused_only_if_the_module_gave_it_no_name(preloading):
    head = "from multiprocessing import shared_memory as s; s.resource_tracker.register = slice; "
    with pytest.raises(oarlock.Refused, match=r"left shared memory.*psm_") as refusal:
        oarlock.Session(2, **preloading(head + "kept = s.SharedMemory(None, True, 8)")).close()
    path = Path(re.search(r"/dev/shm/\w+", str(refusal.value))[0])
    assert not path.exists()
    path.write_bytes(b"abc")
    try:
        with oarlock.Session(2, **preloading(head + f"kept = s.SharedMemory({path.name!r})")) as session:
            assert evaluate(session, "bytes(kept.buf)") == [b"abc"] * 2
    finally:
        path.unlink()


def test_a_module_may_replace_its_pipe_at_every_fork(preloading):
    options = preloading("""
        import os
        def renew():
            for end in ends: os.close(end)
            ends[:] = os.pipe()
        spare, ends = [open(__file__) for _ in range(40)], list(os.pipe())
        for each in spare: each.close()
        os.register_at_fork(after_in_child=renew)
    """)
    with oarlock.Session(2, **options) as session:
        assert evaluate(session, "os.write(ends[1], b'x'), os.read(ends[0], 9)") == [(1, b"x")] * 2


@pytest.mark.parametrize("name", ["lock", "count"])
def test_closing_a_descriptor_that_a_module_opened_gives_up_its_lock(name, preloading):
    options = preloading(f"import fcntl, os; fd = os.open(HERE / '{name}', os.O_WRONLY | os.O_CREAT)")
    with oarlock.Session(2, **options) as session:
        for rank in range(2):
            run_on(session, rank, "fcntl.flock(fd, fcntl.LOCK_EX | fcntl.LOCK_NB), os.close(fd)")


@pytest.mark.parametrize(
    "name", ["lock", pytest.param("count", marks=pytest.mark.xfail(strict=True, reason="it has a stand-in"))]
)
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


def test_a_class_may_hold_flock_and_close_as_its_attributes(preloading):
    options = preloading("""
        import fcntl, os
        fd = os.open(HERE / "count", os.O_WRONLY | os.O_CREAT)
        def holder(function): return type("Holder", (), {"call": function})()
    """)
    with oarlock.Session(1, **options) as session:
        evaluate(session, "holder(fcntl.flock).call(fd, fcntl.LOCK_EX), holder(os.close).call(fd)")
        assert evaluate(session, "os.close, os.close.__name__") == [(os.close, "close")]


def logged(options, statement, folder):
    """What a program whose output goes to the file `log` leaves there."""
    script = f"""if True:
        import oarlock, sys
        with oarlock.Session(1, **{options}) as session:
            session.call(lambda: exec({statement!r}, vars(sys.modules["loaded"]))).get()
    """
    with open(folder / "log", "a") as log:
        subprocess.run(
            [sys.executable, "-c", script], cwd=folder, stdout=log, env=rig.environment(), check=True
        )
    return (folder / "log").read_text()


@pytest.mark.parametrize("target", ["log", "log = sys.stdout"])
def test_a_modules_log_stays_a_file_though_the_programs_output_goes_there_too(target, preloading, tmp_path):
    options = preloading(f"import os, sys; {target} = open(HERE / 'log', 'a', 1)")
    assert logged(options, "print('kept', file=log), os.fsync(log)", tmp_path) == "kept\n"


@pytest.mark.parametrize(
    "target",
    [
        "spare = sys.stdout",
        pytest.param(
            "spare",
            marks=pytest.mark.xfail(
                strict=True, raises=AssertionError, reason="it may have been opened by name"
            ),
        ),
    ],
)
def test_a_modules_spare_copy_of_output_to_a_file_leads_to_the_controller(target, preloading, tmp_path):
    options = preloading(f"import os, sys; {target} = open(os.dup(1), 'w', 1)")
    assert logged(options, "print('said', file=spare)", tmp_path) == "[rank 0] said\n"


@pytest.mark.parametrize("stream", ["stdout", "stderr"])
@pytest.mark.parametrize("opening", ["os.dup(sys.{}.fileno())", "'/dev/{}'"])
def test_a_modules_copy_of_its_output_leads_to_the_controller(stream, opening, preloading, capfd):
    options = preloading(f"""
        import os, sys
        sys.{stream}, quiet = open({opening.format(stream)}, "a", 1), open(os.devnull, "w", 1)
    """)
    with oarlock.Session(1, **options) as session:
        evaluate(session, f"print('hush', file=quiet), print('said', file=sys.{stream})")
    printed = capfd.readouterr()
    assert "[rank 0] said" in printed[stream == "stderr"] and "hush" not in "".join(printed)
