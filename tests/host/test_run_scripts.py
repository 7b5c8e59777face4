"""Under `oarlock run` a script starts, gets signals and ends as it does under Python and torchrun."""

import gzip
import py_compile
import signal
import sys
import textwrap
import time
import zipfile

import pytest

import oarlock
from tests.io.test_tls import encrypted, folders  # noqa: F401 (fixtures)
from tests.support import sessions as rig
from tests.support.fleet import agent, kept_address
from tests.support.processes import until

RUN = "-m", "oarlock", "run"
HEAD = """\
import atexit, gzip, os, pathlib, pickle, signal, sys, threading, time
rank = int(os.environ.get("RANK", 0))
def note(name):
    pathlib.Path(f"{name}{rank}").touch()
def await_notes(*names):
    while not all(map(os.path.exists, names)):
        time.sleep(0.01)
"""


def start(folder, source, *options):
    (folder / "s.py").write_text(HEAD + textwrap.dedent(source))
    return rig.Program(sys.executable, *options, "s.py", cwd=folder)


def finish(folder, source, *options):
    with start(folder, source, *options) as program:
        return program.finish(60)


def notes(folder, name):
    return sorted(path.name for path in folder.glob(f"{name}*"))


@pytest.mark.parametrize("form", ["s.py", "./s.py", "s.pyc", "-m s", "app", "app.zip"])
def test_a_script_sees_what_it_sees_under_python(tmp_path, form):
    source = HEAD + textwrap.dedent("""
        class Model:
            size: int
        def report():
            print(type(pickle.loads(pickle.dumps(Model()))) is Model, flush=True)
        print(__file__, sys.argv, sys.path[0], __package__, __spec__ and __spec__.name, Model.__annotations__)
        print(sorted(name for name in globals() if name.startswith("__")), type(__loader__), __builtins__)
        atexit.register(report)
        threading.Thread(target=lambda: (threading.main_thread().join(), report())).start()
    """)
    (tmp_path / "app").mkdir()
    for name in ("s.py", "app/__main__.py"):
        (tmp_path / name).write_text(source)
    py_compile.compile(tmp_path / "s.py", tmp_path / "s.pyc")
    with zipfile.ZipFile(tmp_path / "app.zip", "w") as packed:
        packed.writestr("__main__.py", source)
    outputs = []
    for launcher in ((), RUN):
        with rig.Program(sys.executable, *launcher, *form.split(), "x", cwd=tmp_path) as program:
            outputs.append(program.output().replace("[rank 0] ", ""))
    assert outputs[0].endswith("True\nTrue\n") and outputs[1] == outputs[0]


@pytest.mark.parametrize(
    ("ending", "status"),
    [
        ("pass", 0),
        ("sys.exit(3)", 3),
        ("import typing; typing.List[type('Cached', (), {'method': note})]", 0),
        ("raise ValueError", 1),
        ("sys.excepthook = lambda *_: sys.exit(9); raise ValueError", 9),
        ("signal.raise_signal(signal.SIGINT); time.sleep(60)", 130),
    ],
)
def test_a_script_ends_as_it_does_under_python(tmp_path, ending, status):
    source = f"""
        log = gzip.open("log.gz", "wt")
        log.write("kept")
        atexit.register(note, "atexit")
        {ending}
    """
    assert finish(tmp_path, source, *RUN)[0] == status
    assert gzip.decompress((tmp_path / "log.gz").read_bytes()) == b"kept" and notes(tmp_path, "atexit")


def test_a_finished_rank_has_time_to_finalize_after_another_fails(tmp_path):
    source = """
        class Slow:
            def __del__(self, sleep=time.sleep, mkdir=os.mkdir):
                sleep(3)
                mkdir("saved")
        if rank:
            await_notes("finished0")
            sys.exit(4)
        kept = Slow()
        atexit.register(note, "finished")
    """
    assert finish(tmp_path, source, *RUN, "-n", "2")[0] == 4 and notes(tmp_path, "saved")


def test_a_crash_in_a_finalizer_fails_the_command(tmp_path):
    source = """
        class Crash:
            def __del__(self, kill=os.kill, pid=os.getpid()):
                kill(pid, 9)
        kept = Crash()
    """
    status, _, errors = finish(tmp_path, source, *RUN)
    assert status == 137 and "killed by SIGKILL" in errors


@pytest.mark.parametrize("hosts", [1, 2])
@pytest.mark.parametrize("number", [signal.SIGTERM, signal.SIGINT, signal.SIGHUP], ids=lambda n: n.name)
def test_a_signal_reaches_every_script(tmp_path, number, hosts):
    source = """
        import oarlock
        for number in (signal.SIGTERM, signal.SIGHUP):
            signal.signal(number, lambda number, _: sys.exit(128 + number))
        try:
            note("ready")
            while True:
                time.sleep(0.01)
        except BaseException as error:
            oarlock.barrier()
            time.sleep(2 * rank)  # Past the other's exit, and the second that follows a fault.
            note(f"saved {getattr(error, 'code', 130)} ")
            raise
    """
    with oarlock.local_fleet(2, 1) as fleet:
        options = ["-n", "2", "--max-restarts", "1", *["--hosts", ",".join(fleet.hosts)] * (hosts > 1)]
        hangup = signal.signal(signal.SIGHUP, signal.SIG_DFL)  # nohup's setting would be inherited.
        with start(tmp_path, source, *RUN, *options) as program:
            signal.signal(signal.SIGHUP, hangup)
            until(lambda: len(notes(tmp_path, "ready")) == 2)
            program.process.send_signal(number)
            status, _, errors = program.finish(60)
    assert status == 128 + number and "restart" not in errors, errors
    assert notes(tmp_path, "saved") == [f"saved {status} {rank}" for rank in (0, 1)]


def test_a_second_ctrl_c_kills_a_script_that_ignores_the_first(tmp_path):
    source = """
        signal.signal(signal.SIGINT, lambda *_: note("heard"))
        signal.signal(signal.SIGTERM, signal.SIG_IGN)
        note("ready")
        while True:
            time.sleep(0.01)
    """
    with start(tmp_path, source, *RUN) as program:
        until(lambda: notes(tmp_path, "ready"))
        program.process.send_signal(signal.SIGINT)
        until(lambda: notes(tmp_path, "heard"), 20)
        time.sleep(1)  # Sooner than that, it would count as the same one.
        program.process.send_signal(signal.SIGINT)
        assert program.finish(20)[0] == 130


def test_the_others_get_sigterm_when_a_rank_fails(tmp_path):
    source = """
        def save(*_):
            time.sleep(2)
            note("saved")
            sys.exit(0)
        rank == 1 and signal.signal(signal.SIGTERM, save)
        note("ready")
        while rank:
            time.sleep(0.01)
        await_notes("ready1", "ready2")
        sys.exit(6)
    """
    status, _, errors = finish(tmp_path, source, *RUN, "-n", "3")
    assert (status, notes(tmp_path, "saved")) == (6, ["saved1"]) and "did not finish" not in errors


def test_an_interrupt_in_a_collective_reaches_the_script(tmp_path):
    source = """
        import oarlock
        from oarlock._collectives.context import current
        from oarlock._health.status_table import WAITING
        def interrupt(words=current().health.words):
            while not words[WAITING]:
                time.sleep(0.01)
            os.kill(os.getpid(), signal.SIGINT)
        while rank:
            time.sleep(0.01)
        try:
            threading.Thread(target=interrupt).start()
            oarlock.barrier()
        except KeyboardInterrupt:
            time.sleep(2)
            note("saved")
    """
    signal_handler = "signal.signal(signal.SIGTERM, lambda *_: rank and sys.exit())\n"
    status = finish(tmp_path, signal_handler + textwrap.dedent(source), *RUN, "-n", "2")[0]
    assert status and notes(tmp_path, "saved") == ["saved0"]


@pytest.mark.parametrize(
    "call", ["leave()", "threading.Thread(target=leave).start(); time.sleep(600)"], ids=["main", "watchdog"]
)
def test_os_exit_ends_a_script_at_once(tmp_path, call):
    source = f"""
        def leave():
            note("leaving")
            os._exit(0)
        def go_on():
            await_notes("late0")
            note("ran")
        if rank:
            atexit.register(note, "ran")
            threading.Thread(target=go_on).start()
            try:
                {call}
            finally:
                note("ran")
        await_notes("leaving1")
        time.sleep(3)
        note("late")
        time.sleep(0.5)
    """
    status, _, errors = finish(tmp_path, source, *RUN, "-n", "2")
    assert (status, errors, notes(tmp_path, "ran"), notes(tmp_path, "late")) == (0, "", [], ["late0"])


@pytest.mark.parametrize("hosts", [1, 2])
@pytest.mark.parametrize("tls", [False, True])
def test_nothing_of_a_finished_script_runs_on(tmp_path, hosts, tls, request):
    if tls:
        request.getfixturevalue("encrypted")
    source = """
        import oarlock
        def watchdog():
            await_notes("late0")
            os._exit(1)
        if rank:
            log = gzip.open("log.gz", "wt")
            threading.Thread(target=watchdog, daemon=True).start()
            oarlock.send(os.getpid(), 0)
        else:
            pid = oarlock.recv(1)
            ignored = lambda: pathlib.Path(f"/proc/{pid}/status").read_text().split("SigIgn:")[1].split()[0]
            deadline = time.monotonic() + 30
            while not int(ignored(), 16) >> (signal.SIGALRM - 1) & 1 and time.monotonic() < deadline:
                time.sleep(0.01)
            note("late")
            os.kill(pid, signal.SIGALRM)
            oarlock.send("a small message needs no receiver", 1)
            time.sleep(1)
            note("saved")
    """
    with oarlock.local_fleet(hosts, 2 // hosts) as fleet:
        status, _, errors = finish(tmp_path, source, *RUN, "-n", "2", "--hosts", ",".join(fleet.hosts))
    assert (status, errors, notes(tmp_path, "saved")) == (0, "", ["saved0"])


def test_the_error_behind_a_mismatch_is_shown(tmp_path):
    source = """
        import oarlock
        try:
            oarlock.allreduce(1 / (1 - rank))
        finally:
            oarlock.barrier()
    """
    status, _, errors = finish(tmp_path, source, *RUN, "-n", "2")
    assert status == 1 and "[rank 1] ZeroDivisionError" in errors and errors.count("Traceback") == 1, errors


@pytest.mark.long
def test_a_restart_waits_for_a_host_that_comes_back(tmp_path):
    source = """
        note("attempt" + os.environ["TORCHELASTIC_RESTART_COUNT"])
        await_notes("attempt10")
    """
    with (
        kept_address() as address,
        agent("--slots", "1", listen=address) as first,
        start(tmp_path, source, *RUN, "--hosts", address, "--max-restarts", "1") as program,
    ):
        until(lambda: notes(tmp_path, "attempt"))
        first.kill()
        time.sleep(12)  # Longer than the loss takes to be found, and than a first start would wait.
        with agent("--slots", "1", listen=address):
            status, _, errors = program.finish(60)
    assert (status, notes(tmp_path, "attempt")) == (0, ["attempt00", "attempt10"]), errors


def test_a_job_keeps_its_id_across_restarts_and_no_other_job_has_it(tmp_path):
    source = """
        if not rank:
            note(f"{os.environ['TORCHELASTIC_RUN_ID']}.job")
            assert os.environ["TORCHELASTIC_RESTART_COUNT"] == "1"
            assert os.environ["TORCHELASTIC_USE_AGENT_STORE"] == "False"
    """
    for jobs in (1, 2):
        status, _, errors = finish(tmp_path, source, *RUN, "-n", "2", "--max-restarts", "1")
        assert (status, len(notes(tmp_path, "*.job"))) == (0, jobs), errors


@pytest.mark.parametrize("ending", ["", "os._exit(0)"])
@pytest.mark.parametrize("lock", ["flock", "lockf"])
def test_a_finished_script_holds_no_lock(tmp_path, lock, ending):
    source = f"""
        import fcntl
        fcntl.{lock}(fd := os.open("turns", os.O_CREAT | os.O_WRONLY | os.O_APPEND), fcntl.LOCK_EX)
        os.write(os.dup(fd), b"x")
        {ending}
    """
    status, _, errors = finish(tmp_path, source, *RUN, "-n", "3")
    assert (status, errors, (tmp_path / "turns").read_text()) == (0, "", "xxx")


def test_a_finished_scripts_child_keeps_the_lock_that_they_shared(tmp_path):
    source = """
        import fcntl, subprocess
        def lock(name, flags=0):
            fcntl.flock(fd := os.open(name, os.O_CREAT | os.O_RDWR), fcntl.LOCK_EX | flags)
            return fd
        if rank:
            subprocess.Popen(["sleep", "100"], pass_fds=[lock("shared")])
            lock("own")
            note("locked")
        else:
            await_notes("locked1")
            lock("own")
            lock("shared", fcntl.LOCK_NB)
    """
    status, _, errors = finish(tmp_path, source, *RUN, "-n", "2")
    assert status == 1 and "[rank 0] BlockingIOError" in errors, errors


@pytest.mark.xfail(strict=True, reason="a finished script's descriptors cannot be told from the links")
def test_a_finished_script_holds_no_connection(tmp_path):
    source = """
        import oarlock, socket
        if rank:
            socket.create_connection(oarlock.recv(0)).detach()
        else:
            server = socket.create_server(("127.0.0.1", 0))
            oarlock.send(server.getsockname(), 1)
            (connection := server.accept()[0]).settimeout(3)
            assert not connection.recv(1)
    """
    assert finish(tmp_path, source, *RUN, "-n", "2")[0] == 0


@pytest.mark.xfail(strict=True, reason="a mapping keeps the open file, and so its lock")
def test_a_finished_script_keeps_no_lock_of_a_mapped_file(tmp_path):
    (tmp_path / "data").write_text("x")
    source = """
        import fcntl, mmap
        fd = os.open("data", os.O_RDWR)
        if rank:
            await_notes("locked0")
            signal.alarm(3)
        fcntl.flock(fd, fcntl.LOCK_EX)
        mapping = mmap.mmap(fd, 1)
        note("locked")
        os._exit(0)
    """
    assert finish(tmp_path, source, *RUN, "-n", "2")[0] == 0


@pytest.mark.parametrize("form", [["s.py"], ["-m", "s"]], ids=["file", "module"])
def test_a_spawned_child_returns_the_scripts_class_after_a_preload(tmp_path, form):
    (tmp_path / "s.py").write_text(
        textwrap.dedent("""
            import multiprocessing
            class Row:
                pass
            def give(queue):
                queue.put(Row())
            if __name__ == "__main__":
                context = multiprocessing.get_context("spawn")
                context.Process(target=give, args=[queue := context.SimpleQueue()]).start()
                print(type(queue.get()) is Row)
        """)
    )
    with rig.Program(sys.executable, *RUN, "--preload", "multiprocessing", *form, cwd=tmp_path) as program:
        assert program.output(60) == "[rank 0] True\n"


def test_a_script_may_wait_for_all_of_its_other_threads(tmp_path):
    source = """
        threading.Thread(target=lambda: (await_notes(f"counted{rank}"), note("saved"))).start()
        counts = len(threading.enumerate()), threading.active_count(), len(sys._current_frames())
        note("counted")
        assert counts == (2, 2, 2)
        for thread in set(threading.enumerate()) - {threading.current_thread()}:
            thread.join()
        assert threading.active_count() == 1 and os.path.exists(f"saved{rank}")
    """
    assert finish(tmp_path, source, *RUN, "-n", "2")[0] == 0


def test_a_successful_job_lets_a_program_finish_with_its_results(tmp_path):
    source = """
        import subprocess
        late = f"while kill -0 {os.getpid()} 2> /dev/null; do sleep 0.1; done; sleep 1.5; cat > saved$RANK"
        with subprocess.Popen(late, shell=True, stdin=subprocess.PIPE).stdin as pipe:
            pipe.write(b"results")
        if not os.fork():
            await_notes(f"saved{rank}")
            time.sleep(1)
            pathlib.Path(f"saved by a fork of {rank}").write_text("results")
            os._exit(0)
    """
    assert finish(tmp_path, source, *RUN, "-n", "2")[0] == 0
    assert [path.read_text() for path in tmp_path.glob("saved*")] == ["results"] * 4


@pytest.mark.long
def test_a_job_fails_if_it_kills_a_program_and_is_not_run_again(tmp_path):
    source = "import subprocess; subprocess.Popen(['sleep', '100'])"
    status, _, errors = finish(tmp_path, source, *RUN, "--max-restarts", "1")
    assert status == 1 and "what the scripts left running was killed: sleep" in errors
    assert "restart" not in errors


@pytest.mark.long
@pytest.mark.xfail(strict=True, raises=AssertionError, reason="an idle pool looks like one that is writing")
def test_a_script_that_skips_its_exit_handlers_may_leave_an_idle_pool(tmp_path):
    source = """
        import concurrent.futures, multiprocessing
        pool = concurrent.futures.ProcessPoolExecutor(2, multiprocessing.get_context("fork"))
        pool.submit(int).result()
        os._exit(0)
    """
    assert finish(tmp_path, source, *RUN)[0] == 0
