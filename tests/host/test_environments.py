"""Oarlock works where people run it: scripts, notebooks, containers, and hosts with odd names."""

import io
import json
import os
import re
import subprocess
import sys
import textwrap
import threading
import time
import types

import pytest

import oarlock
from oarlock._io import handshake
from tests.support import sessions as rig
from tests.support.processes import part_of

THREAD_SETTINGS = dict.fromkeys(("OMP_NUM_THREADS", "OPENBLAS_NUM_THREADS", "MKL_NUM_THREADS"))


def cores(count):
    return ["taskset", "-c", ",".join(map(str, sorted(os.sched_getaffinity(0))[-count:]))]


def permitted(*command):
    """`command` as a prefix for a program, or a skip if this machine does not allow it."""
    try:
        subprocess.run([*command, "true"], check=True, capture_output=True)
    except (OSError, subprocess.CalledProcessError):
        pytest.skip(f"`{' '.join(command)}` is not permitted here")
    return list(command)


def test_output_is_labelled_by_rank_and_cannot_disturb_results(layout):
    source = """
        import json, os, sys, oarlock

        def noisy():
            rank = oarlock.rank()
            for number in range(10_000 if rank == 2 else 10):
                print(f"{number} " + str(rank) * 1000)
            os.write(1, bytes(range(128, 256)) + b"\\0\\n")
            print("[bold]warning", file=sys.stderr)
            print("unfinished", end="")
            return rank, sys.stdin.read(), os.read(0, 10), oarlock.allreduce(1).item()

        with oarlock.Session(3, **json.loads(sys.argv[1])) as session:
            assert session.call(noisy).gather() == [(rank, "", b"", 3) for rank in range(3)]
        assert sys.stdin.read() == "for the controller"
    """
    with rig.settings_for(3, layout) as settings, rig.python(source, json.dumps(settings)) as program:
        status, out, err = program.finish(text="for the controller")
    assert (status, sorted(err.splitlines())) == (0, [f"[rank {rank}] [bold]warning" for rank in range(3)])
    lines = out.splitlines()
    assert len(lines) == 10_020 + 3 * 2
    for rank in range(3):
        *text, binary, last = [line[9:] for line in lines if line.startswith(f"[rank {rank}] ")]
        assert text == [f"{number} " + str(rank) * 1000 for number in range(10_000 if rank == 2 else 10)]
        assert (binary[:8], last) == ("\\x80\\x81", "unfinished")


def test_a_crashing_workers_last_words_reach_the_controller(capfd):
    with pytest.raises(oarlock.WorkerLost), oarlock.Session(2) as session:
        session.on(1).call(lambda: (os.write(2, b"out of luck\n"), os._exit(3))).get()
    assert "[rank 1] out of luck" in capfd.readouterr().err


PROGRAM = """
import asyncio, dataclasses, json, sys, numpy as np, oarlock, beside
print("started")

@dataclasses.dataclass
class Point:
    x: int

def step(point):
    return Point(oarlock.allreduce(np.int64(beside.double(point.x))).item() + int(open("data").read()))

async def main():
    with oarlock.Session(3, **json.loads(sys.argv[1])) as session:
        print(await session.call(step, Point(5)).fetch(2), session.call(beside.double, 4).get())

asyncio.run(main())
"""


@pytest.mark.parametrize("layout", ["auto", "hosts"])
@pytest.mark.parametrize("how", [["script.py"], ["-m", "script"], ["-c", PROGRAM], ["-"]], ids=lambda h: h[0])
def test_a_program_needs_no_guard_and_may_use_a_module_beside_it(layout, how, tmp_path):
    (tmp_path / "script.py").write_text(PROGRAM)
    (tmp_path / "beside.py").write_text("def double(x): return 2 * x")
    (tmp_path / "data").write_text("100")
    with (
        rig.settings_for(3, layout) as settings,
        rig.Program(sys.executable, *how, json.dumps(settings), cwd=tmp_path) as program,
    ):
        assert program.output(text=PROGRAM) == "started\nPoint(x=130) 8\n"


@pytest.mark.parametrize("layout", ["auto", "hosts"])
def test_a_notebook_can_redefine_functions_and_shows_output(layout):
    """What a kernel does: cells with no file, run in a live event loop, and streams with no descriptor."""
    kernel = """
        import ast, asyncio, io, json, sys, types
        notebook = sys.modules["__main__"] = types.ModuleType("__main__")
        notebook.settings, cells = json.loads(sys.argv[1]), sys.argv[2:]
        sys.stdout = sys.stderr = io.StringIO()

        async def main():
            for cell in cells:
                code = compile(cell, "<cell>", "exec", ast.PyCF_ALLOW_TOP_LEVEL_AWAIT)
                if waiting := eval(code, vars(notebook)):
                    await waiting

        try:
            asyncio.run(main())
        finally:
            sys.__stdout__.write(sys.stdout.getvalue())
            sys.stderr = sys.__stderr__
    """
    show = "print([await session.call(f).fetch() for _ in range(3)])"
    cells = [
        "import oarlock; session = oarlock.Session(2, **settings)",
        "scale = 1\ndef f(): return scale * oarlock.size()",
        show,
        "scale = 5",
        show,
        "def f(): return -scale",
        show,
        "session.on(1).send(print, 'hello'); session.close()",
    ]
    with rig.settings_for(2, layout) as settings:
        out = rig.run(kernel, json.dumps(settings), *cells)
    assert out.splitlines() == ["[2, 2, 2]", "[10, 10, 10]", "[-5, -5, -5]", "[rank 1] hello"]


def test_a_module_named_like_a_dependency_in_the_working_directory_is_harmless(tmp_path, monkeypatch):
    (tmp_path / "numpy.py").write_text("raise SystemExit('the wrong numpy')")
    monkeypatch.chdir(tmp_path)
    with oarlock.Session(2) as session:
        rig.works(session)


@pytest.mark.parametrize(("workers", "own"), [(16, None), (1, None), (4, 2)])
def test_threads_fit_the_usable_cores_unless_the_user_set_them(workers, own):
    source = """
        import os, sys, numpy, oarlock, threadpoolctl

        def multiply():
            numpy.ones((300, 300)) @ numpy.ones((300, 300))
            return max(pool["num_threads"] for pool in threadpoolctl.threadpool_info())

        with oarlock.Session(int(sys.argv[1])) as session:
            print(*set(session.call(multiply).gather()), os.environ.get("OMP_NUM_THREADS"))
    """
    usable = min(2, len(os.sched_getaffinity(0)))
    env = rig.environment(**THREAD_SETTINGS | {"OMP_NUM_THREADS": own})
    expected = min(own or max(1, usable // workers), usable)
    assert rig.run(source, workers, under=cores(2), env=env).split() == [str(expected), str(own)]


SIXTY_FOUR = """
    import sys, numpy, oarlock, tests.support.work as work
    with oarlock.Session(64, transport=sys.argv[1]) as session:
        shards = session.scatter([numpy.full(1_000_000, rank, "float32") for rank in range(64)])
        assert (session.allreduce(shards).get(63) == 2016).all()
        assert session.call(numpy.sum, session.put(numpy.ones(500_000))).gather() == [500_000] * 64
        for step in range(50):
            session.send(work.sum_once, 4096, step)
        session.sync()
"""


@pytest.mark.heavy
@pytest.mark.parametrize("transport", rig.TRANSPORTS)
def test_64_workers_need_no_more_than_1024_descriptors(transport):
    assert rig.run(SIXTY_FOUR, transport, under=["prlimit", "--nofile=1024:1024"]) == ""


@pytest.mark.heavy
def test_64_workers_run_in_a_small_unprivileged_container():
    """64 MB of /dev/shm, 4 cores, no root, no home, and no access to other processes' memory."""
    calls = {"x86_64": (310, 311), "aarch64": (270, 271)}.get(os.uname().machine)
    if not calls:
        pytest.skip("the numbers of process_vm_readv and process_vm_writev are not known for this machine")
    forbid = f"""
    import ctypes, errno, os, struct
    LOAD_NUMBER, IF_EQUAL, RETURN, ALLOW, FAIL = 0x20, 0x15, 0x06, 0x7FFF0000, 0x50000 | errno.EPERM
    NO_NEW_PRIVILEGES, SECCOMP, FILTER = 38, 22, 2
    rules = [(LOAD_NUMBER, 0, 0, 0), (IF_EQUAL, 2, 0, {calls[0]}), (IF_EQUAL, 1, 0, {calls[1]})]
    rules += [(RETURN, 0, 0, ALLOW), (RETURN, 0, 0, FAIL)]
    code = ctypes.create_string_buffer(b"".join(struct.pack("HBBI", *rule) for rule in rules))
    libc, program = ctypes.CDLL(None), struct.pack("HP", len(rules), ctypes.addressof(code))
    assert libc.prctl(NO_NEW_PRIVILEGES, 1, 0, 0, 0) == libc.prctl(SECCOMP, FILTER, program, 0, 0) == 0
    assert libc.process_vm_readv(os.getpid(), None, 0, None, 0, 0) == -1 and os.getuid()
    """
    mount = 'mount -t tmpfs -o size=64m tmpfs /dev/shm && exec "$@"'
    container = permitted("unshare", "-Urm", "sh", "-c", mount, "sh", "unshare", "--map-user=1000", *cores(4))
    env = rig.environment(OARLOCK_TOKEN=None, XDG_CONFIG_HOME=None, HOME="/proc/nowhere")
    assert rig.run(forbid + SIXTY_FOUR, "auto", under=container, env=env) == ""


def private_network(tmp_path, hosts_file):
    """Namespaces in which this host is called "box", and has no network but its own loopback."""
    (tmp_path / "hosts").write_text(hosts_file)
    (tmp_path / "nsswitch.conf").write_text("hosts: files\n")
    mounts = [f'mount --bind "$0/{name}" /etc/{name}' for name in ("hosts", "nsswitch.conf")]
    script = " && ".join([*mounts, "hostname box", "ip link set lo up", 'exec "$@"'])
    return permitted("unshare", "-Urmnu", "sh", "-c", script, str(tmp_path))


@pytest.mark.parametrize("hosts_file", ["127.0.1.1 box\n", ""], ids=["to 127.0.1.1", "to nothing"])
def test_a_local_session_works_whatever_the_hostname_resolves_to(hosts_file, tmp_path):
    source = """
        from tests.support import sessions as rig
        for layout in rig.LAYOUTS:
            with rig.open_session(3, layout) as session:
                rig.works(session)
    """
    assert rig.run(source, under=private_network(tmp_path, hosts_file)) == ""


def test_hosts_with_loopback_names_and_two_addresses_find_each_other(tmp_path):
    """This host's name means 127.0.1.1. The other host's first address leads nowhere."""
    source = """
        import itertools, subprocess, sys, numpy, oarlock, tests.support.sessions as rig
        agent = [sys.executable, "-m", "oarlock", "agent", "--slots", 2]
        with rig.Program(*agent) as near, rig.Program("unshare", "-n", *agent) as far:
            near.line(), far.line()
            there = f"nsenter -t {far.pid} -n ip"
            for command in (
                f"ip link add near type veth peer name far netns {far.pid}",
                "ip address add 10.1.0.1/24 dev near",
                "ip link set near up",
                f"{there} link set lo up",
                f"{there} address add 10.2.0.2/24 dev far",
                f"{there} address add 10.1.0.2/24 dev far",
                f"{there} link set far up",
            ):
                subprocess.run(command.split(), check=True)
            for hosts in itertools.permutations(["box:7420", "10.1.0.2:7420"]):
                with oarlock.Session(4, hosts=hosts) as session:
                    rig.works(session)
                    assert session.allreduce(session.put(numpy.ones(1_000_000))).get(3).min() == 4
            for address in ("10.2.0.2:7420", "10.1.0.2:7421", "nobody:7420"):
                try:
                    oarlock.Session(1, hosts=[address])
                except oarlock.OarlockError as error:
                    assert "box" in str(error) and address in str(error), error
                    print("refused")
    """
    network = private_network(tmp_path, "127.0.1.1 box\n")
    permitted(*network, "sh", "-c", "ip link add type veth && nsenter --version", "sh")
    trusting = rig.environment(OARLOCK_PLAINTEXT="1")
    assert rig.run(source, under=network, env=trusting).split() == ["refused"] * 3


@pytest.mark.parametrize("part", [r"Oarlock \S+", r"Python \S+"])
def test_a_host_with_other_software_is_refused_naming_both_versions(part, monkeypatch):
    with rig.fleet_of(1) as hosts:
        theirs = handshake.SOFTWARE
        ours = re.sub(part, lambda match: match[0].split()[0] + " 9.99", theirs)
        monkeypatch.setattr(handshake, "SOFTWARE", ours)
        with rig.raises_within(5, oarlock.Refused) as caught:
            oarlock.Session(1, hosts=hosts)
        assert ours in str(caught.value)
        assert theirs in str(caught.value)
        assert oarlock.__version__ in theirs
        monkeypatch.undo()
        with oarlock.Session(1, hosts=hosts) as session:
            rig.works(session)


def test_the_first_use_makes_a_private_secret_that_a_fleet_shares(tmp_path):
    source = textwrap.dedent("""
        from tests.support import sessions as rig
        with rig.open_session(2, "hosts") as session:
            rig.works(session)
    """)
    assert rig.run(source, env=rig.environment(OARLOCK_TOKEN=None, XDG_CONFIG_HOME=tmp_path)) == ""
    assert (tmp_path / "oarlock" / "token").stat().st_mode & 0o777 == 0o600


def test_a_worker_can_use_threads_subprocesses_and_a_process_pool(session):
    def step():
        import multiprocessing
        from concurrent.futures import ThreadPoolExecutor

        with ThreadPoolExecutor(1) as threads, multiprocessing.get_context("fork").Pool(1) as pool:
            total = threads.submit(oarlock.allreduce, 1).result().item()
            return total, pool.map(abs, [-1]), subprocess.run(["sh", "-c", "exit 3"]).returncode

    assert session.call(step).gather() == [(4, [1], 3)] * 4
    rig.works(session)


@pytest.mark.parametrize("transport", rig.TRANSPORTS)
def test_a_daemon_with_no_standard_streams_and_odd_signal_settings_works(transport, tmp_path):
    source = """
        import os, pathlib, signal, sys, numpy, oarlock
        signal.signal(signal.SIGCHLD, signal.SIG_IGN)
        signal.pthread_sigmask(signal.SIG_BLOCK, [signal.SIGCHLD])
        report = pathlib.Path(sys.argv[2])
        try:
            with oarlock.Session(2, transport=sys.argv[1]) as session:
                session.send(print, "to nowhere")
                assert session.allreduce(session.put(numpy.ones(1_000_000))).get().min() == 2
                session.on(1).call(os._exit, 1).get()
        except Exception as error:
            report.write_text(repr(error))
    """
    rig.run(source, transport, tmp_path / "report", under=["sh", "-c", 'exec "$@" <&- >&- 2>&-', "sh"])
    assert (tmp_path / "report").read_text().startswith("WorkerLost")


@pytest.mark.parametrize("transport", rig.TRANSPORTS)
def test_too_few_descriptors_give_a_prompt_error_that_says_so(transport):
    source = """
        import sys, time, oarlock
        began = time.monotonic()
        try:
            with oarlock.Session(32, transport=sys.argv[1]) as session:
                session.call(oarlock.allreduce, 1.0).get()
        except oarlock.OarlockError as error:
            print(time.monotonic() - began < 10, error)
    """
    with rig.python(source, transport, under=["prlimit", "--nofile=64:64"]) as program:
        status, out, err = program.finish()
    assert status == 0, err
    assert re.match(r"True .*(open files|descriptors)", out), out + err


@pytest.mark.long
def test_hosts_whose_clocks_disagree_raise_no_alarm_and_still_notice_a_freeze():
    skewed = permitted("unshare", "-UrT", "--boottime=900000", "--monotonic=500000", "--fork", "--kill-child")
    agent = [sys.executable, "-m", "oarlock", "agent", "--listen", "127.0.0.1:0", "--slots", 1]
    with rig.fleet_of(1) as hosts, rig.Program(*skewed, *agent) as program:
        hosts = [*hosts, rig.address_in(program.line())]
        for order in (hosts, hosts[::-1]):
            with oarlock.Session(2, hosts=order) as session:
                time.sleep(6)
                rig.works(session)
                part_of(session, "worker", 1).pause()
                with rig.raises_within(8, oarlock.WorkerFrozen):
                    session.call(oarlock.rank).get()


def test_a_session_starts_where_descriptors_must_be_closed_one_by_one(tmp_path):
    """As on conda's Pythons, and before Linux 5.9."""
    (tmp_path / "sitecustomize.py").write_text(
        "import os; close = os.closerange\n"
        "os.closerange = lambda low, high: any(close(fd, fd + 1) for fd in range(low, high))"
    )
    source = "import oarlock; print(oarlock.Session(2).call(oarlock.size).get())"
    path = os.pathsep.join([str(tmp_path), *sys.path])
    assert rig.run(source, under=["env", f"PYTHONPATH={path}"]) == "2\n"


def test_a_python_built_for_old_systems_works(tmp_path):
    """Conda's builds lack these names, whatever the kernel has."""
    (tmp_path / "sitecustomize.py").write_text(
        textwrap.dedent("""
            import fcntl, os
            for module in fcntl, os:
                for name in dir(module):
                    if any(part in name for part in ("SEAL", "MFD_", "memfd", "pidfd")):
                        delattr(module, name)
        """)
    )
    source = """
        import os, numpy as np, oarlock

        def step(x):
            assert not hasattr(os, "memfd_create")
            return float(oarlock.allreduce(x)[0])

        for transport in "auto", "pipe", "tcp":
            with oarlock.Session(2, transport=transport) as session:
                strided = session.put(np.ones(1 << 22)[::2], keep=True)
                print(session.call(step, strided).get())
    """
    path = os.pathsep.join([str(tmp_path), *sys.path])
    assert rig.run(source, under=["env", f"PYTHONPATH={path}"]) == "2.0\n" * 3


def test_a_thread_can_push_and_restart_after_the_main_thread_has_returned():
    source = """
        import sys, threading, numpy as np, oarlock

        def serve():
            threading.main_thread().join()
            with oarlock.Session(2, hosts=sys.argv[1:]).restart() as session:
                print(session.call(np.sum, session.put(np.ones(4 << 20), keep=True)).gather())

        threading.Thread(target=serve).start()
    """
    with rig.fleet_of(1, 1) as hosts:
        assert rig.run(source, *hosts).count("4194304") == 2


def test_close_waits_for_a_slow_terminal_to_take_the_workers_output(monkeypatch):
    begun = threading.Event()

    class Slow(io.StringIO):
        def write(self, text):
            begun.set()
            time.sleep(3 if not self.tell() else 0.01)
            return super().write(text)

    monkeypatch.setattr(sys, "stdout", terminal := Slow())
    session = oarlock.Session(1, transport="pipe")
    session.send(print, "\n".join(["x" * 99] * 6000))
    assert begun.wait(60)
    session.close(60)
    assert terminal.getvalue().count("\n") == 6000


def test_output_reaches_a_stand_in_for_a_file_even_after_that_has_raised(monkeypatch):
    written = []

    def write(text):
        written.append(text)
        if len(written) == 1:
            raise RuntimeError("the log is being rotated")

    monkeypatch.setattr(sys, "stdout", types.SimpleNamespace(write=write, flush=lambda: None))
    with oarlock.Session(1) as session:
        session.call(print, "\n".join(["x" * 999] * 20_000), "last").get(timeout_s=60)
    assert written[-1].endswith("last\n")
