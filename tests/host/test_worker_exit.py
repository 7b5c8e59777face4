"""Workers end as a Python program does, and nothing that they started outlives their generation."""

import atexit
import contextlib
import ctypes
import functools
import gzip
import importlib.machinery
import os
import subprocess
import sys
import textwrap
import threading
import time
import typing
import weakref

import numpy as np
import pytest

import oarlock
from tests.support import sessions as rig
from tests.support.processes import Process, descendants, part_of, survivors


def test_a_close_flushes_and_finalizes_everything(layout, tmp_path, monkeypatch):
    (tmp_path / "settings.py").write_text("def function(): pass")
    monkeypatch.syspath_prepend(tmp_path)
    out = tmp_path / "out"
    out.mkdir()

    class Model:
        def __init__(self):
            self.cycle, self.text = self, open(out / "cycle", "w")  # noqa: SIM115
            self.packed = gzip.open(out / "held.gz", "wt")  # noqa: SIM115
            settings = sys.modules["settings"]
            settings.log = gzip.open(out / "global.gz", "wt")  # noqa: SIM115
            for file in (self.text, self.packed, settings.log):
                file.write("kept")
            libc = ctypes.CDLL(None)
            libc.fopen.restype = ctypes.c_void_p
            libc.fputs(b"kept", ctypes.c_void_p(libc.fopen(bytes(out / "native"), b"w")))
            atexit.register((out / "atexit").write_text, "kept")
            threading.Timer(0.3, (out / "thread").write_text, ["kept"]).start()

        def __del__(self):
            self.packed.close()
            (out / "finalizer").write_text("kept")

    with rig.open_session(2, layout, preload=["settings"]) as session:
        model = session.on(1).call(Model)
    read = {each.name: (gzip.open if each.suffix else open) for each in out.iterdir()}
    for name in ("cycle", "held.gz", "global.gz", "native", "atexit", "thread", "finalizer"):
        with read[name](out / name, "rt") as file:
            assert (name, file.read()) == (name, "kept")
    del model


@pytest.mark.parametrize("on_a_stream", [False, True])
def test_a_close_finalizes_what_a_scripts_class_holds(tmp_path, on_a_stream):
    class Log:
        current = None

        def __del__(self):
            (tmp_path / "finalizer").touch()

    def start():
        Log.current = Log()
        Log.packed = gzip.open(tmp_path / "log.gz", "wt")  # noqa: SIM115
        Log.packed.write("kept")

    with oarlock.Session(1) as session:
        (session.stream() if on_a_stream else session).send(start)
    assert (tmp_path / "finalizer").exists()
    assert gzip.decompress((tmp_path / "log.gz").read_bytes()) == b"kept"


@pytest.mark.parametrize("generic", [typing.Optional, typing.Sequence], ids=str)
def test_so_it_does_if_an_annotation_names_the_class(tmp_path, generic):
    class Log:
        packed = None

    def start(log: generic[Log] = None):
        Log.packed = gzip.open(tmp_path / "log.gz", "wt")  # noqa: SIM115
        Log.packed.write("kept")
        return str(generic[Log])

    with oarlock.Session(1) as session:
        session.send(start)
    assert gzip.decompress((tmp_path / "log.gz").read_bytes()) == b"kept"


HOLDERS = [
    "logging.getLogger('log').addHandler(logging.StreamHandler(hold().packed))",
    "copyreg.pickle(type(hold()), repr)",
    "sys.excepthook = hold()",
    "threading.excepthook = hold()",
    "warnings.showwarning = hold()",
    "signal.signal(signal.SIGUSR2, hold())",
    "typing.kept = hold()",
    "json.kept = hold()",
    "builtins.kept = hold()",
    "oarlock.kept = hold()",
]


def test_a_close_finishes_every_compressed_file_that_plain_python_does(tmp_path):
    def source_of(holder):
        return textwrap.dedent(f"""
            import gzip, {holder.partition(".")[0]}
            def hold():
                (packed := gzip.open({str(tmp_path / f"{HOLDERS.index(holder)}.gz")!r}, "wt")).write("kept")
                return type("Holder", (), {{"packed": packed, "__call__": print}})()
            {holder}
        """)

    def take_finished():
        for path in list(tmp_path.glob("*.gz")):
            with contextlib.suppress(EOFError):
                if gzip.decompress(path.read_bytes()) == b"kept":
                    yield HOLDERS[int(path.stem)]
            path.unlink()

    for holder in HOLDERS:
        subprocess.run([sys.executable, "-c", source_of(holder)], check=True)
    by_python = set(take_finished())
    with oarlock.Session(1) as session:
        for holder in HOLDERS:
            session.send(exec, source_of(holder), {})
    assert by_python and by_python <= set(take_finished())


def test_the_finalizer_of_a_hook_may_call_a_function_that_a_command_has_patched(tmp_path):
    source = f"""
        import threading, time
        time.time = lambda real=time.time: real()
        class Hook:
            log = open({str(tmp_path / "log")!r}, "wb", 0)
            def __del__(self): self.log.write(b"%d" % time.time())
        threading.excepthook = Hook()
    """
    with oarlock.Session(1) as session:
        session.send(exec, textwrap.dedent(source), {})
    assert (tmp_path / "log").read_text()


KEEPERS = {
    "finalizer": "kept = Saver()",
    "class attribute": "Saver.one = Saver()",
    "attribute of an inherited module": "os.kept = Saver()",
    "frozen": "kept = Saver(); gc.freeze()",
    "generator": "kept = generate(); next(kept)",
    "plain file": "kept = open(PATH, 'w')",
}


@pytest.mark.parametrize("made_by", ["preload", "command"])
@pytest.mark.parametrize("keeper", KEEPERS)
def test_a_close_finalizes_a_lone_object_wherever_it_is_kept(keeper, made_by, tmp_path, monkeypatch):
    source = f"""
        import gc, os, sys
        PATH, armed = {str(tmp_path / "out")!r}, []
        class Saver:
            def __del__(self, armed=armed, path=PATH, open=open):
                with open(path, "w") as file:
                    file.write("kept" * len(armed))
        def generate(saver=Saver.__del__):
            try:
                yield
            finally:
                saver(None)
        {KEEPERS[keeper]}
        def arm():
            armed.append(1)
            if hasattr(globals().get("kept"), "write"):
                kept.write("kept")
    """
    (tmp_path / "keeper.py").write_text(textwrap.dedent(source))
    monkeypatch.syspath_prepend(tmp_path)
    with oarlock.Session(1, preload=["keeper"] * (made_by == "preload")) as session:
        session.call(lambda: __import__("keeper").arm()).get()
    assert (tmp_path / "out").read_text() == "kept"


@pytest.mark.parametrize("refer", [weakref.ref, weakref.proxy])
def test_a_close_runs_the_callbacks_of_weak_references(refer, tmp_path):
    def watch():
        sys.doomed = set()
        reference = refer(sys.doomed, functools.partial(next, map(os.mkdir, [str(tmp_path / "called")])))
        ctypes.pythonapi.Py_IncRef(ctypes.py_object(reference))

    with oarlock.Session(1) as session:
        session.call(watch).get()
    assert (tmp_path / "called").exists()


def test_a_close_frees_native_objects_that_have_no_finalizer(tmp_path):
    def write():
        import sqlite3

        os.database = sqlite3.connect(tmp_path / "db")
        os.database.executescript("pragma journal_mode = wal; create table kept (x)")

    with oarlock.Session(1) as session:
        session.call(write).get()
        assert (tmp_path / "db-wal").exists()
    assert os.listdir(tmp_path) == ["db"]


@pytest.mark.parametrize("loads_an_extension", [False, True])
def test_the_teardown_is_skipped_only_if_nothing_could_notice(layout, loads_an_extension, tmp_path):
    def work():
        oarlock.allreduce(np.random.rand(100_000))
        os.kept = open(tmp_path / "kept", "w")  # noqa: SIM115
        os.kept.write("kept")
        if loads_an_extension:
            os.loader = importlib.machinery.ExtensionFileLoader("foreign", "foreign.so")
        libc = ctypes.CDLL(None)
        libc.strdup.restype = ctypes.c_void_p
        libc["__cxa_atexit"](libc.unlink, ctypes.c_void_p(libc.strdup(bytes(tmp_path / "lock"))), None)
        libc.fopen.restype = ctypes.c_void_p
        libc.fputs(b"kept", ctypes.c_void_p(libc.fopen(bytes(tmp_path / "native"), b"w")))
        # Only a teardown clears `sys` and so frees the set. The callback needs no module.
        sys.doomed = set()
        callback = functools.partial(next, map(os.mkdir, [str(tmp_path / f"torn {oarlock.rank()}")]))
        witness = ctypes.py_object(weakref.ref(sys.doomed, callback))
        ctypes.pythonapi.Py_IncRef(witness)
        ctypes.pythonapi.PyObject_GC_UnTrack(witness)  # Or it would itself be a reason for a teardown.

    (tmp_path / "lock").touch()
    with rig.open_session(2, layout) as session:
        session.call(work).gather()
    assert [(tmp_path / name).read_text() for name in ("kept", "native")] == ["kept", "kept"]
    assert not (tmp_path / "lock").exists()
    assert len(list(tmp_path.glob("torn *"))) == 2 * loads_an_extension


@pytest.mark.long
@pytest.mark.parametrize("layout", ["auto", "hosts"])
def test_exit_handlers_may_use_all_of_closes_time(layout, tmp_path):
    def save():
        time.sleep(13)
        (tmp_path / str(os.environ["RANK"])).touch()

    with rig.open_session(2, layout) as session:
        session.send(atexit.register, save)
        session.close(60)
    assert sorted(os.listdir(tmp_path)) == ["0", "1"]


def test_an_exit_that_hangs_is_cut_off_at_closes_bound_and_says_so(capfd):
    session = oarlock.Session(2)
    session.call(lambda: bool(atexit.register(time.sleep, 600))).gather()
    workers, began = [Process(member.pid) for member in session.members], time.monotonic()
    with pytest.raises(oarlock.SessionClosed, match="was killed before it had exited"):
        session.close(2)
    assert time.monotonic() - began < 5
    assert not any(worker.alive for worker in workers)
    assert capfd.readouterr().err.count("give close a longer timeout_s") == 2


def test_leaving_an_idle_session_through_an_exception_loses_no_data(tmp_path):
    def save():
        time.sleep(1.5)
        (tmp_path / "saved").touch()

    with pytest.raises(SystemExit), oarlock.Session(1) as session:
        session.call(lambda: bool(atexit.register(save))).get()
        sys.exit(0)
    assert (tmp_path / "saved").exists()


def test_a_thread_that_never_ends_is_named_and_loses_no_data(tmp_path, capfd):
    def start():
        threading.Thread(target=time.sleep, args=[600], name="prefetcher").start()
        atexit.register((tmp_path / "saved").touch)

    with oarlock.Session(1) as session:
        session.call(start).get()
        with pytest.raises(oarlock.SessionClosed, match="without waiting for all its threads"):
            session.close(4)
    assert (tmp_path / "saved").exists()
    assert "prefetcher" in capfd.readouterr().err


def end_over_children(session, ending):
    """Returns a block that closes the next session, if there is one."""
    if ending == "restart":
        return session.restart()
    with pytest.raises(oarlock.SessionClosed, match=r"left running on .* was killed: sleep"):
        session.close(3)
    return contextlib.nullcontext()


def start_children():
    """A plain child, one in a session of its own, and a daemon with no parent and no environment."""
    plain, detached = (subprocess.Popen(["sleep", "600"], start_new_session=own) for own in (False, True))
    script = "setsid sleep 600 >/dev/null 2>&1 & echo $!"
    daemon = subprocess.run(["env", "-i", "sh", "-c", script], capture_output=True, check=True).stdout
    return [plain.pid, detached.pid, int(daemon)]


@pytest.mark.parametrize("layout", ["auto", "hosts"])
@pytest.mark.parametrize("ending", ["close", "restart"])
def test_detached_children_are_gone_when_a_close_or_restart_returns(layout, ending):
    with rig.open_session(2, layout) as session, oarlock.Session(1) as neighbour:
        children = [Process(pid) for pids in session.call(start_children).gather() for pid in pids]
        others = [Process(pid) for pid in neighbour.call(start_children).get()]
        with end_over_children(session, ending):
            assert [child for child in children if child.alive] == []
            assert all(other.alive for other in others)
        end_over_children(neighbour, "close")


@pytest.mark.parametrize(
    "victims", ["relay", "agent", "agent relay", "agent template", "relay template"], ids=str
)
def test_no_child_survives_the_killing_of_any_two_of_agent_relay_and_template(victims):
    with contextlib.suppress(oarlock.SessionEnded), oarlock.Session(2) as session:
        children = [Process(pid) for pids in session.call(start_children).gather() for pid in pids]
        parts = {kind: part_of(session, kind) for kind in ("agent", "relay")}
        parts["template"] = next(each for each in descendants(parts["agent"].pid) if "templ" in each.name)
        for action in (Process.pause, Process.kill):
            for name in victims.split():
                action(parts[name])
        assert survivors(lambda: children, rig.PROMISE_S) == []
