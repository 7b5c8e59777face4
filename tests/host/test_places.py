"""Workers read the files, and run the modules, that the controller means."""

import ctypes
import importlib.util
import os
import queue
import shutil
import subprocess
import sys
import sysconfig
import threading
from pathlib import Path

import pytest

import oarlock
from tests.support import sessions as rig
from tests.support.held_back import held_back
from tests.support.processes import until
from tests.support.steps import InSteps, see_errors


@pytest.fixture
def folders(tmp_path, monkeypatch):
    """Two that have the same modules. Only the first is on the path."""
    monkeypatch.setenv("PYTHONDONTWRITEBYTECODE", "1")
    for name in "ab":
        (tmp_path / name / "spaced").mkdir(parents=True)
        for module in ("twin", "spaced/twin"):
            (tmp_path / name / f"{module}.py").write_text(
                f"def whose(): return {name!r}\nclass Kind: WHOSE = {name!r}"
            )
        (tmp_path / name / "data").write_text(name)
    (tmp_path / "a/user.py").write_text("import twin\ndef ask(): return twin.whose()")
    monkeypatch.syspath_prepend(tmp_path / "a")
    yield tmp_path / "a", tmp_path / "b"
    for module in ("twin", "user", "spaced", "spaced.twin", "fresh"):
        sys.modules.pop(module, None)


def import_file(name, path):
    spec = importlib.util.spec_from_file_location(name, path)
    sys.modules[name] = module = importlib.util.module_from_spec(spec)
    spec.loader.exec_module(module)
    return module


def test_each_command_runs_in_the_directory_that_it_was_issued_in(layout, folders, monkeypatch):
    with rig.open_session(2, layout) as session:
        refs = []
        for folder in (*folders, *folders):
            monkeypatch.chdir(folder)
            refs.append(session.call(Path("data").read_text))
        assert [ref.gather() for ref in refs] == [[name] * 2 for name in "abab"]
        monkeypatch.chdir(folders[0])
        assert session.on(1).call(os.getcwd).get() == str(folders[0])
        monkeypatch.chdir(folders[1])
        assert session.call(os.getcwd).gather() == [str(folders[1])] * 2


def test_the_quickest_commands_follow_a_change_of_directory_that_native_code_makes(folders, monkeypatch):
    monkeypatch.chdir(folders[0])
    with oarlock.Session(1) as session:
        for folder in folders * 3:
            assert ctypes.CDLL(None).chdir(bytes(folder)) == 0
            assert session.call(os.getcwd).get() == str(folder)


def test_a_stream_keeps_its_directory_while_another_follows_a_later_change(gate, tmp_path, monkeypatch):
    with oarlock.Session(1) as session:
        session.send(gate.wait)
        earlier, expected = session.call(os.getcwd), os.getcwd()
        monkeypatch.chdir(tmp_path)
        later = held_back(session.stream().call, os.getcwd)
        gate.open()
        assert later.result() == [str(tmp_path)]
        assert earlier.get() == expected


def test_a_running_commands_thread_stays_in_its_directory(gate, folders, monkeypatch):
    def ask_a_thread():
        seen = []
        (thread := threading.Thread(target=lambda: (gate.wait(), seen.append(os.getcwd())))).start()
        thread.join()
        return seen

    with oarlock.Session(1) as session:
        running, first = session.call(ask_a_thread), os.getcwd()
        until(lambda: gate.reached)
        monkeypatch.chdir(folders[0])
        later = held_back(session.stream().call, os.getcwd)
        gate.open()
        assert later.result() == [str(folders[0])]
        assert running.get() == [first]


def test_a_lasting_thread_follows_a_change_of_directory(tmp_path, monkeypatch):
    def start():
        def answer():
            while True:
                questions.get().put(os.getcwd())

        questions = queue.SimpleQueue()
        threading.Thread(target=answer, daemon=True).start()
        return questions

    def ask(questions):
        questions.put(answers := queue.SimpleQueue())
        return answers.get()

    with oarlock.Session(1) as session:
        session.call(ask, questions := session.call(start)).get()
        monkeypatch.chdir(tmp_path)
        assert session.call(ask, questions).get() == str(tmp_path)


@pytest.mark.parametrize("depth", [None, 1])
def test_a_change_of_directory_beside_a_second_stream_is_refused_until_it_is_undone(
    folders, monkeypatch, depth
):
    monkeypatch.chdir(folders[0])
    with oarlock.Session(2) as session:
        for stream in session.stream(depth), session:
            os.chdir(folders[1])
            with pytest.raises(oarlock.Refused, match=r"directory.*absolute paths"):
                stream.send(int)
            os.chdir(folders[0])
            assert stream.call(Path("data").read_text).gather() == ["a"] * 2


def test_a_directory_that_is_renamed_or_deleted_beside_a_second_stream_refuses_nothing(folders, monkeypatch):
    monkeypatch.chdir(folders[0])
    with oarlock.Session(1) as session:
        stream, moved = session.stream(), folders[0].rename(folders[0].with_name("moved"))
        monkeypatch.syspath_prepend(folders[1])
        assert stream.call(Path("data").read_text).get() == "a"
        shutil.rmtree(moved)
        monkeypatch.syspath_prepend(folders[0])
        assert stream.call(abs, -1).get() == session.call(abs, -1).get() == 1
        os.chdir(folders[1])


def test_each_stream_follows_a_new_path_and_waits_for_no_other(gate, tmp_path, monkeypatch):
    (tmp_path / "added_late.py").write_text("VALUE = 7")
    with oarlock.Session(2) as session:
        session.send(gate.wait)
        streams = session.stream(), session.stream(depth=1)
        monkeypatch.syspath_prepend(tmp_path)
        session.send(int)
        for stream in streams:
            assert stream.call(lambda: __import__("added_late").VALUE).gather() == [7, 7]
        gate.open()


def whose_twin(name="twin"):
    return importlib.import_module(name).whose()


@pytest.mark.parametrize(
    ("how", "name"),
    [("a folder", "twin"), ("a folder", "spaced.twin"), ("a removal", "twin"), ("a file", "twin")],
)
def test_a_change_of_path_under_another_streams_command_gives_its_ranks_no_two_files(
    folders, gate, monkeypatch, how, name
):
    def load():
        gate.wait([1])
        (folders[0] / "loaded").write_text(whose := whose_twin(name))
        return whose

    sys.path.append(str(folders[1]))
    with oarlock.Session(2) as session:
        other = InSteps(session.stream())
        loading = other.call(load)
        until((folders[0] / "loaded").exists)
        if how == "a file":
            import_file(name, folders[1] / "twin.py")
        else:
            sys.path.insert(0, str(folders[1])) if how == "a folder" else sys.path.remove(str(folders[0]))
        session.call(int).gather()
        gate.open()
        for ref in loading, other.call(load):
            with pytest.raises(oarlock.CommandError, match=r"come to mean .*/b/.*restart\(\)"):
                ref.get(1)
        see_errors(session)
        with session.restart() as second:
            assert second.call(load).gather() == ["b", "b"]


def test_it_refuses_no_module_that_keeps_its_file(folders, monkeypatch):
    importlib.import_module("twin")
    (folders[1] / "fresh").mkdir()
    (folders[1] / "fresh/__init__.py").touch()
    shutil.copy(folders[1] / "twin.py", folders[1] / "fresh")
    with oarlock.Session(2) as session:
        other = session.stream()
        monkeypatch.syspath_prepend(folders[1])
        for stream in session, other:
            assert [stream.call(whose_twin, name).gather() for name in ("twin", "fresh.twin")] == [
                ["a", "a"],
                ["b", "b"],
            ]


def test_workers_enter_a_folder_that_has_taken_the_old_ones_name(folders, monkeypatch):
    monkeypatch.chdir(folders[0])
    with oarlock.Session(1) as session:
        assert session.call(Path("data").read_text).get() == "a"
        folders[0].rename(folders[0].with_name("old"))
        os.chdir(folders[1].rename(folders[0]))
        assert session.call(Path("data").read_text).get() == "b"


def test_what_a_command_changed_outlasts_other_changes_by_the_controller(folders, monkeypatch):
    with oarlock.Session(1) as session:
        session.send(os.chdir, folders[0])
        session.call(lambda: sys.path.insert(0, "/its/own")).get()
        monkeypatch.syspath_prepend(folders[1])
        assert session.call(lambda: (os.getcwd(), sys.path[:2])).get() == (
            str(folders[0]),
            ["/its/own", str(folders[1])],
        )


def test_a_commands_own_imports_follow_the_path(folders, monkeypatch):
    (folders[1] / "fresh.py").write_text("class Kind: pass")
    with oarlock.Session(1) as session:
        monkeypatch.syspath_prepend(folders[1])
        assert type(session.put(importlib.import_module("fresh").Kind()).get()).__module__ == "fresh"
        assert session.call(importlib.import_module("user").ask).get() == "b"


def test_a_new_path_does_not_change_what_the_controller_had_imported(folders, monkeypatch):
    user = importlib.import_module("user")
    with oarlock.Session(1) as session:
        monkeypatch.syspath_prepend(folders[1])
        sys.path.remove(str(folders[0]))
        assert session.call(user.ask).get() == user.ask() == "a"


@pytest.mark.parametrize("named", ["function", "class", "global", "in a namespace package"])
def test_a_module_that_the_path_would_not_find_is_still_the_controllers(named, folders):
    if named == "in a namespace package":
        importlib.import_module("spaced")
        twin = import_file("spaced.twin", folders[1] / "spaced/twin.py")
    else:
        twin = import_file("twin", folders[1] / "twin.py")
    call = {
        "class": (getattr, twin.Kind(), "WHOSE"),
        "global": (eval("lambda: twin.whose()", {"twin": twin, "__name__": "__main__"}),),
    }.get(named, (twin.whose,))
    with oarlock.Session(1) as session:
        assert [session.call(*call).get() for _ in range(3)] == ["b"] * 3


@pytest.mark.parametrize(
    "how", ["by file", "by file, after the start", "from a passing path, after the start"]
)
def test_a_module_that_only_another_imports_is_still_the_controllers(how, folders, monkeypatch):
    if how == "by file":
        import_file("twin", folders[1] / "twin.py")
    with oarlock.Session(1) as session:
        rig.works(session)
        if how == "by file, after the start":
            import_file("twin", folders[1] / "twin.py")
        elif how != "by file":
            with monkeypatch.context() as briefly:
                briefly.syspath_prepend(folders[1])
                importlib.import_module("twin")
        assert session.call(importlib.import_module("user").ask).get() == "b"


@pytest.mark.parametrize("preload", [[], ["user"]])
def test_a_module_from_an_earlier_path_is_the_controllers_when_another_imports_it(
    preload, folders, monkeypatch
):
    with monkeypatch.context() as briefly:
        briefly.syspath_prepend(folders[1])
        ask = importlib.import_module("user").ask
    with oarlock.Session(1, preload=preload) as first:
        assert first.call(ask).get() == "b"
        with first.restart() as second:
            assert second.call(ask).get() == "b"


def test_a_new_path_and_a_restart_replace_the_code_that_workers_import_themselves(folders, monkeypatch):
    def whose():
        return importlib.import_module("twin").whose()

    with oarlock.Session(1) as first:
        assert first.call(whose).get() == whose() == "a"
        monkeypatch.syspath_prepend(folders[1])
        with first.restart() as second:
            assert second.call(whose).get() == "b"


def test_a_name_that_a_worker_has_given_to_another_file_raises(folders):
    with oarlock.Session(1) as old:
        assert old.call(importlib.import_module("twin").whose).get() == "a"
        twin = import_file("twin", folders[1] / "twin.py")
        with pytest.raises(oarlock.CommandError, match=r"b/twin.py, but this worker's is .*a/twin.py"):
            old.call(twin.whose).get()
        with oarlock.Session(1) as new:
            assert new.call(twin.whose).get() == "b"
            with pytest.raises(oarlock.CommandError, match="new session"):
                new.call(import_file("twin", folders[0] / "twin.py").whose).get()


def test_dot_dot_in_the_path_starts_where_a_link_leads(folders, monkeypatch):
    (folders[0] / "link").symlink_to(folders[1] / "spaced")
    monkeypatch.syspath_prepend(f"{folders[0]}/link/..")
    with oarlock.Session(1) as session:
        assert session.call(lambda: __import__("twin").whose()).get() == "b"


_HOOK = """
import ctypes
import importlib.util, sys

class Finder:
    def find_spec(name, *_):
        return importlib.util.spec_from_file_location(name, {file!r}) if name == "edited" else None

sys.meta_path.append(Finder)
"""


@pytest.mark.parametrize("gone", [[], ["gone/site-packages"]], ids=["plain", "with a folder that is gone"])
def test_workers_have_the_controllers_import_hooks_and_not_the_agents(folders, gone):
    def make_venv(folder):
        subprocess.run([sys.executable, "-m", "venv", "--without-pip", folder / "venv"], check=True)
        packages = next(folder.glob("venv/lib/*/site-packages"))
        (packages / "base.pth").write_text(sysconfig.get_path("purelib"))
        return folder / "venv/bin/python", packages

    def install(packages, folder):
        (packages / f"hook_{folder.name}.py").write_text(_HOOK.format(file=str(folder / "twin.py")))
        (packages / "edited.pth").write_text(f"import hook_{folder.name}")

    source = """if True:
        import sys, edited, oarlock
        sys.path += sys.argv[2:]
        with oarlock.Session(1, hosts=sys.argv[1:2]) as session:
            print(edited.whose(), session.call(lambda: __import__("edited").whose()).get())
    """
    (agents, agents_packages), (controllers, packages) = map(make_venv, folders)
    install(agents_packages, folders[0])
    with rig.Program(agents, "-m", "oarlock", "agent", "--listen", "127.0.0.1:0") as agent:
        host = rig.address_in(agent.line())
        for folder in reversed(folders):
            install(packages, folder)
            with rig.Program(controllers, "-c", source, host, *gone) as program:
                assert program.output().split() == [folder.name] * 2
