"""A host imports a tested library once, yet every session gets what a new interpreter would.

A small package stands in for transformers. conformance/test_preload.py has the real libraries.
"""

import importlib
import sys
import textwrap

import pytest

import oarlock
from tests.host.test_templates import evaluate, templates_of
from tests.support.processes import until

LIBRARY = "site-packages/transformers/__init__.py"


@pytest.fixture
def write(tmp_path, monkeypatch):
    """Writes a file. The path has the folder `own`, and then `site-packages`."""
    for folder in ("site-packages", "own"):
        (tmp_path / folder).mkdir()
        monkeypatch.syspath_prepend(tmp_path / folder)
    monkeypatch.setenv("PYTHONDONTWRITEBYTECODE", "1")

    def write(name, source=""):
        (tmp_path / name).parent.mkdir(exist_ok=True)
        (tmp_path / name).write_text("import os; IMPORTER = os.getpid()\n" + textwrap.dedent(source))

    return write


@pytest.fixture
def fleet(write):
    with oarlock.local_fleet(1, 2) as fleet:
        yield fleet


@pytest.fixture
def ask(fleet):
    """Gives an expression's value in a new session's library, and whether that was shared."""

    def ask(expression):
        with oarlock.Session(1, hosts=fleet.hosts, preload=["transformers"]) as session:
            return evaluate(session, "transformers", f"({expression}), IMPORTER != os.getpid()")[0]

    return ask


def test_one_import_serves_restarts_and_sessions_with_other_modules_of_their_own(write, fleet, ask):
    write(LIBRARY), write("own/model.py")
    importer, is_shared = ask("IMPORTER")
    options = {"hosts": fleet.hosts, "preload": ["transformers", "model"]}
    with oarlock.Session(2, **options) as first, first.restart() as second:
        assert is_shared and evaluate(second, "transformers", "IMPORTER") == [importer] * 2
        assert evaluate(second, "model", "IMPORTER") == [member.pid for member in second.members]


def test_an_upgrade_reaches_new_sessions_only(write, fleet, ask):
    write(LIBRARY, "from layer import VERSION"), write("site-packages/layer.py", "VERSION = 1")
    with oarlock.Session(1, hosts=fleet.hosts, preload=["transformers"]) as running:
        write("site-packages/layer.py", "VERSION = 2")
        assert ask("VERSION") == (2, True)
        ((version, stale),) = evaluate(running, "transformers", "VERSION, IMPORTER")
    assert version == 1
    until(lambda: stale not in [each.pid for each in templates_of(fleet.pids[0])])


def test_an_upgrade_during_the_imports_is_never_half_seen(write, ask):
    write("site-packages/transformers/second.py", "VERSION = 1")
    source = """
        VERSION = 1
        import pathlib, time
        time.sleep(0.05)
        for path in pathlib.Path(__file__).parent.glob("*.py") if VERSION == 1 else ():
            path.write_text(path.read_text().replace("VERSION = 1", "VERSION = 2", 1))
        from . import second
    """
    write(LIBRARY, source)
    assert ask("VERSION, second.VERSION") == ((2, 2), True)


@pytest.mark.parametrize(
    ("name", "file"),
    [
        ("extra", "site-packages/extra.py"),
        ("space.extra", "site-packages/space/extra.py"),
        ("extra", "own/extra.py"),
    ],
)
def test_an_import_that_failed_is_tried_again_once_it_would_work(name, file, write, ask):
    write(LIBRARY, f"try: from {name} import FOUND\nexcept ImportError: FOUND = False")
    write("site-packages/space/other.py")
    assert ask("FOUND") == (False, True)
    write(file, "FOUND = True")
    assert ask("FOUND") == (True, not file.startswith("own"))


def test_a_module_that_a_library_only_looks_for_may_come_and_go(write, ask, tmp_path):
    write(LIBRARY, "import importlib.util; FOUND = bool(importlib.util.find_spec('wandb'))")
    assert ask("FOUND") == (False, True)
    write("own/wandb.py")
    assert ask("FOUND") == (True, True)
    (tmp_path / "own/wandb.py").unlink()
    assert ask("FOUND") == (False, True)


def test_a_library_that_lists_its_own_folder_sees_a_new_file(write, ask):
    write(LIBRARY, "COUNT = len(os.listdir(__path__[0]))")
    assert ask("COUNT") == (1, True)
    write("site-packages/transformers/new_model.py")
    assert ask("COUNT") == (2, True)


def test_a_library_has_the_sessions_directory_and_keeps_what_it_adds_to_the_path(
    write, ask, tmp_path, monkeypatch
):
    write(LIBRARY, "import sys; sys.path.append(os.getcwd() + '/vendor')")
    for folder in (tmp_path, tmp_path / "own"):
        monkeypatch.chdir(folder)
        assert ask("sys.path[-1]") == (f"{folder}/vendor", True)


@pytest.mark.parametrize("shadow", ["transformers", "layer"])
def test_a_users_module_that_shadows_an_installed_one_runs_only_in_workers(
    shadow, write, ask, tmp_path, caplog
):
    write(LIBRARY, "from layer import WHOSE"), write("site-packages/layer.py", "WHOSE = 'installed'")
    assert ask("WHOSE") == ("installed", True)
    write(f"own/{shadow}.py", "print(WHOSE := 'own', file=open(__file__ + '.log', 'a'))")
    assert ask("WHOSE") == ("own", False)
    assert (tmp_path / f"own/{shadow}.py.log").read_text() == "own\n"
    assert f"own/{shadow}.py, which is not among the installed" in caplog.text


def test_a_dependency_that_the_controller_took_from_elsewhere_is_the_workers_too(
    write, ask, tmp_path, monkeypatch
):
    write(LIBRARY, "from layer import WHOSE"), write("site-packages/layer.py", "WHOSE = 'installed'")
    write("elsewhere/layer.py", "WHOSE = 'own'")
    with monkeypatch.context() as briefly:
        briefly.syspath_prepend(tmp_path / "elsewhere")
        importlib.import_module("layer")
    try:
        assert ask("WHOSE") == ("own", False)
    finally:
        del sys.modules["layer"]


@pytest.mark.parametrize(
    ("source", "works", "why"),
    [
        ("rank = os.getenv('LOCAL_RANK')", "rank == '0'", "reads LOCAL_RANK"),
        ("file = open(__file__)", "file.read(6) == 'import'", "leaves a file"),
        (
            "from threading import *; (t := Thread(None, Event().wait, daemon=True)).start()",
            "t.is_alive()",
            "a thread",
        ),
    ],
    ids=["rank", "file", "thread"],
)
def test_workers_import_a_library_themselves_if_a_fork_would_spoil_it(source, works, why, write, ask, caplog):
    write(LIBRARY, source)
    assert ask(works) == (True, False) and why in caplog.text


@pytest.mark.parametrize(("source", "text"), [("1 / 0", "ZeroDivisionError"), ("os._exit(5)", "status 5")])
def test_a_broken_library_is_refused_until_it_is_mended(source, text, write, ask):
    write(LIBRARY, source)
    with pytest.raises(oarlock.Refused, match=text):
        ask("1")
    write(LIBRARY)
    assert ask("1") == (1, True)


def test_a_library_that_never_loads_is_given_up_and_killed(write, fleet):
    write(LIBRARY, "import time; time.sleep(600)")
    with pytest.raises(oarlock.Refused, match="command_timeout_s"):
        oarlock.Session(1, hosts=fleet.hosts, preload=["transformers"], command_timeout_s=1)
    until(lambda: len(templates_of(fleet.pids[0])) == 1, what="the stuck template to be killed")
