"""Workers fork from a template, and cannot tell that from having started in a new interpreter."""

import importlib.util
import os
import random
import shutil
import signal
import subprocess
import sys
import textwrap
from pathlib import Path

import numpy as np
import pytest

import oarlock
from oarlock._host.template_pool import MAX_IDLE_TEMPLATES
from tests.support import sessions as rig
from tests.support.fleet import agent
from tests.support.processes import Process, descendants, part_of, until


@pytest.fixture
def write_module(tmp_path, monkeypatch):
    """Writes a module that the controller never imports, in a folder on its path."""
    monkeypatch.syspath_prepend(tmp_path)
    monkeypatch.setenv("PYTHONDONTWRITEBYTECODE", "1")
    return lambda name, source: (tmp_path / f"{name}.py").write_text(textwrap.dedent(source))


def evaluate(session, module, expression):
    return session.call(lambda: eval(expression, vars(sys.modules[module]))).gather(60)


def templates_of(agent_pid):
    return [each for each in descendants(agent_pid) if "templ" in each.name and each.alive]


def test_workers_have_the_usual_variables_and_the_sessions_own():
    names = ("RANK", "WORLD_SIZE", "LOCAL_RANK", "LOCAL_WORLD_SIZE", "COLOUR", "OARLOCK_TOKEN")
    token, odd = os.environ["OARLOCK_TOKEN"], "a=b \udcff é\n"
    with rig.fleet_of(2, 1) as hosts:
        with oarlock.Session(3, hosts=hosts, env={"COLOUR": odd}) as session:
            assert session.call(lambda: [os.environ.get(name) for name in names]).gather() == [
                ["0", "3", "0", "2", odd, token],
                ["1", "3", "1", "2", odd, token],
                ["2", "3", "0", "1", odd, token],
            ]
        with oarlock.Session(3, hosts=hosts) as session:
            assert session.call(os.getenv, "COLOUR").gather() == [None] * 3


def test_the_agent_imports_nothing_that_user_code_uses():
    with oarlock.Session(1) as session:
        assert "numpy" not in Path(f"/proc/{part_of(session, 'agent').pid}/maps").read_text()


@pytest.mark.parametrize("where", ["auto", "hosts"])
def test_each_worker_of_each_generation_imports_a_users_module(where, write_module, tmp_path):
    write_module("counted", f"import os\nprint(os.getenv('WORD'), file=open({str(tmp_path / 'log')!r}, 'a'))")
    with rig.open_session(3, where, preload=["counted"], env={"WORD": "seen"}) as session:
        part_of(session, "worker", 1).kill()
        with session.restart() as second:
            assert evaluate(second, "counted", "__name__") == ["counted"] * 3
    assert (tmp_path / "log").read_text().split() == ["seen"] * 6


@pytest.mark.parametrize("where", ["auto", "hosts"])
def test_an_upgrade_during_the_imports_is_never_half_seen(where, write_module, tmp_path, monkeypatch):
    for version in (1, 2):
        (tmp_path / str(version)).mkdir()
        write_module(f"{version}/second", f"VERSION = {version}")
        write_module(
            f"{version}/first",
            f"""
            import os
            if (VERSION := {version}) == 1 and os.environ["RANK"] == "2":
                os.replace("{tmp_path}/next", "{tmp_path}/current")
            import second
            """,
        )
    (tmp_path / "current").symlink_to("1"), (tmp_path / "next").symlink_to("2")
    monkeypatch.syspath_prepend(tmp_path / "current")
    with rig.open_session(3, where, preload=["first"]) as session:
        assert evaluate(session, "first", "VERSION, second.VERSION") == [(2, 2)] * 3


def test_a_preload_may_generate_a_module_unless_that_keeps_changing(write_module):
    source = """
        import os, pathlib, time
        def generate(): pathlib.Path(__file__).with_name("made.py").write_text(str(eval(os.environ["TEXT"])))
        generate(), __import__("made"), generate()
    """
    write_module("maker", source), write_module("made", "")
    oarlock.Session(1, preload=["maker"], env={"TEXT": "1"}).close()
    with pytest.raises(oarlock.Refused, match=r"made\.py changed during the imports"):
        oarlock.Session(1, preload=["maker"], env={"TEXT": "time.time()"}).close()


def test_a_library_that_oarlock_needs_comes_from_the_sessions_path_too(tmp_path, monkeypatch):
    original = Path(__import__("cloudpickle").__file__).parent
    for owner in ("agent", "controller"):
        shutil.copytree(original, tmp_path / owner / "cloudpickle")
    with agent("--slots", "1", env=rig.environment(tmp_path / "agent")) as process:
        for expected in (original, tmp_path / "controller/cloudpickle"):
            with oarlock.Session(1, hosts=[process.host]) as session:
                assert session.call(lambda: __import__("cloudpickle").__path__[0]).get() == str(expected)
            monkeypatch.syspath_prepend(tmp_path / "controller")


def test_an_agents_packages_serve_only_where_the_controllers_are_missing(tmp_path, monkeypatch):
    def has_agents_package():
        with oarlock.Session(1, hosts=[process.host]) as session:
            return session.call(lambda: bool(importlib.util.find_spec("only_the_agents"))).get()

    (packages := tmp_path / "agent/site-packages").mkdir(parents=True)
    (packages / "only_the_agents.py").touch()
    with agent("--slots", "1", env=rig.environment(packages)) as process:
        assert not has_agents_package()
        monkeypatch.setattr(sys, "path", [*sys.path, str(tmp_path / "elsewhere/site-packages")])
        assert has_agents_package()


@pytest.mark.parametrize("seed", [None, "7"])
def test_all_hosts_hash_alike(seed, monkeypatch):
    monkeypatch.delenv("PYTHONHASHSEED", raising=False)
    with agent("--slots", "1", env=rig.environment(PYTHONHASHSEED=1)) as odd, rig.fleet_of(1) as hosts:
        if seed:
            monkeypatch.setenv("PYTHONHASHSEED", seed)
        with oarlock.Session(2, hosts=[odd.host, *hosts]) as session:
            assert len(hashes := set(session.call(hash, "layer").gather())) == 1
    assert not seed or hashes == {int(rig.run("print(hash('layer'))"))}


def test_no_two_workers_draw_the_same_numbers_unless_they_chose_a_seed(write_module):
    write_module(
        "dice",
        """
        import random, numpy as np
        plain, modern, legacy = random.Random(), np.random.default_rng(), np.random.RandomState()
        child = modern.spawn(1)[0]
        seeded = random.Random(5), np.random.default_rng(5)
        """,
    )
    fresh = (
        "random.random(), np.random.rand(), plain.random(), modern.random(), legacy.rand(), child.random()"
    )
    fresh += ", modern.spawn(1)[0].random()"
    with oarlock.Session(3, preload=["dice"]) as session:
        draws = evaluate(session, "dice", fresh)
        expected = [random.Random(5).random(), np.random.default_rng(5).random()]
        assert evaluate(session, "dice", "[each.random() for each in seeded]") == [expected] * 3
        with session.restart() as second:
            draws += evaluate(second, "dice", fresh)
    assert [len(set(column)) for column in zip(*draws, strict=True)] == [6] * 7


def test_files_that_a_preloaded_module_opened_work_in_every_worker(write_module, tmp_path):
    (tmp_path / "data").write_text("abcdef")
    write_module(
        "files",
        f"""
        import os, tempfile
        source, log = open({str(tmp_path / "data")!r}, "rb", 0), open({str(tmp_path / "log")!r}, "a")
        source.read(1), log.write("loaded ")
        scratch = tempfile.TemporaryDirectory(dir={str(tmp_path)!r}, prefix="scratch")
        """,
    )
    with rig.fleet_of(2) as hosts:
        for _ in range(2):
            with oarlock.Session(2, hosts=hosts, preload=["files"]) as session:
                used = evaluate(
                    session, "files", "source.read(2), log.write('x'), os.path.isdir(scratch.name)"
                )
                assert used == [(b"bc", 1, True)] * 2
    assert (tmp_path / "log").read_text() == "loaded x" * 4
    assert not list(tmp_path.glob("scratch*"))


@pytest.mark.parametrize(
    ("source", "text"),
    [
        ("import nowhere", "No module named 'nowhere'"),
        ("raise SystemExit(0)", "SystemExit"),
        ("import os; os._exit(3)", "exited with status 3"),
        ("import os, signal; os.kill(os.getpid(), signal.SIGTERM)", "killed by SIGTERM"),
    ],
)
def test_a_bad_preload_is_refused_with_its_cause_and_harms_nobody(source, text, write_module):
    write_module("bad", source)
    with rig.fleet_of(1) as hosts:
        with pytest.raises(oarlock.Refused, match=text):
            oarlock.Session(1, hosts=hosts, preload=["bad"])
        with oarlock.Session(1, hosts=hosts) as session:
            rig.works(session)


@pytest.mark.parametrize("hang", ["time.sleep(600)", "ctypes.PyDLL(None).sleep(600)"])
def test_a_preload_that_never_returns_is_given_up_and_killed(hang, write_module):
    write_module("stuck", f"import ctypes, time; {hang}")
    with oarlock.local_fleet(1, 1) as fleet:
        with pytest.raises(oarlock.Refused, match="command_timeout_s"):
            oarlock.Session(1, hosts=fleet.hosts, preload=["stuck"], command_timeout_s=1)
        assert all("templ" in each.name for each in descendants(fleet.pids[0]))


@pytest.mark.long
def test_a_slow_preload_on_one_host_raises_no_alarm(write_module):
    write_module("slow", "import os, time; time.sleep(float(os.getenv('DELAY_S', 0)))")
    with agent("--slots", "1", env=rig.environment(DELAY_S=11)) as slow, rig.fleet_of(1) as hosts:  # noqa: SIM117
        with oarlock.Session(2, hosts=[*hosts, slow.host], preload=["slow"]) as session:
            rig.works(session)


@pytest.mark.parametrize("number", [signal.SIGKILL, signal.SIGSTOP], ids=["killed", "frozen"])
def test_losing_a_template_costs_only_time(number):
    with oarlock.Session(2) as session:
        (template,) = templates_of(part_of(session, "agent").pid)
        template.signal(number)
        rig.works(session)
        with session.restart() as second:
            rig.works(second)
            until(lambda: not template.alive, what="the old template to go")


def test_idle_templates_are_bounded_and_go_with_their_agent():
    with oarlock.local_fleet(1, 1) as fleet:
        for number in range(MAX_IDLE_TEMPLATES + 2):
            oarlock.Session(1, hosts=fleet.hosts, env={"NUMBER": str(number)}).close()
        until(lambda: len(templates_of(fleet.pids[0])) == MAX_IDLE_TEMPLATES)
        templates = templates_of(fleet.pids[0])
        Process(fleet.pids[0]).kill()
        until(lambda: not any(each.alive for each in templates), rig.PROMISE_S)


@pytest.fixture
def other_python(tmp_path):
    """A new virtual environment's interpreter, and its empty folder of packages."""
    subprocess.run([sys.executable, "-m", "venv", "--without-pip", tmp_path / "venv"], check=True)
    return tmp_path / "venv/bin/python", next(tmp_path.glob("venv/lib/*/site-packages"))


def test_python_chooses_the_interpreter_and_its_packages(other_python):
    python, packages = other_python
    (packages / "only_here.py").touch()
    folders = {Path(__import__(name).__file__).parents[1] for name in ("oarlock", "numpy")}
    (packages / "ours.pth").write_text("\n".join(map(str, folders)))
    with oarlock.Session(2, python=python) as session:
        assert session.call(lambda: (sys.executable, __import__("only_here").__name__)).get() == (
            str(python),
            "only_here",
        )
        rig.works(session)


def test_an_interpreter_with_other_software_is_refused(other_python, tmp_path, monkeypatch):
    python, packages = other_python
    monkeypatch.delenv("PYTHONPATH", raising=False)
    monkeypatch.setattr(sys, "path", [each for each in sys.path if not Path(each, "oarlock").exists()])
    with rig.fleet_of(1) as hosts:

        def refused(text, python=python):
            with pytest.raises(oarlock.Refused, match=text):
                oarlock.Session(1, hosts=hosts, python=python)

        refused("cannot be run: No such file", tmp_path / "absent")
        refused("exited with status 1", "false")
        refused("cannot import Oarlock")
        (packages / "oarlock.py").write_text("__version__ = '0.0.1'")
        refused(f"has Oarlock 0.0.1 .* {oarlock.__version__}")
        (packages / "old.pth").write_text("import sys; sys.version_info = (3, 9, 0)")
        refused(r"is Python 3\.9, but the controller runs Python 3\.1")


@pytest.mark.parametrize(
    "settings",
    [
        {"env": ["A=secret"]},
        {"env": {"A": b"secret"}},
        {"env": {"A=B": "secret"}},
        {"env": {"A": "secret\0"}},
        {"preload": "torch"},
        {"preload": [os]},
        {"preload": [".relative"]},
        {"python": ""},
        {"python": 3.12},
        {"name": 7},
        {"name": "two\nlines"},
        {"name": "x" * 201},
    ],
    ids=str,
)
def test_bad_settings_are_refused_by_name_without_showing_a_variable(settings):
    with pytest.raises((TypeError, ValueError), match=next(iter(settings))) as caught:
        oarlock.Session(1, **settings)
    assert "secret" not in str(caught.value)


def test_one_thread_variable_in_env_sets_the_others():
    names = ("OMP_NUM_THREADS", "OPENBLAS_NUM_THREADS", "MKL_NUM_THREADS")
    with oarlock.Session(1, env={"MKL_NUM_THREADS": "3"}) as session:
        assert session.call(lambda: [os.environ[name] for name in names]).get() == ["3"] * 3


def test_a_long_path_and_a_folder_that_is_not_utf8_work(layout, tmp_path, monkeypatch):
    (odd := tmp_path / "mod\udce8les").mkdir()
    (odd / "found.py").touch()
    monkeypatch.chdir(odd)
    monkeypatch.setattr(sys, "path", [*sys.path, *(f"/{'x' * 200}/{n}" for n in range(2000)), str(odd)])
    with rig.open_session(2, layout) as session:
        assert session.call(lambda: (os.getcwd(), __import__("found").__name__)).get() == (str(odd), "found")
