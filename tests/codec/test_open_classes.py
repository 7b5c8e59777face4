"""Bugs in a script's classes that are still open. The README's known issues list them."""

import importlib
import sys

import pytest

import oarlock
from tests.codec.scripts import run
from tests.support.processes import until


@pytest.fixture
def session():
    with oarlock.Session(1) as opened:
        yield opened


@pytest.mark.xfail(
    strict=True, raises=AssertionError, reason="a global is copied afresh, and class data once"
)
def test_a_dict_that_is_both_a_global_and_a_class_attribute_arrives_as_one(session):
    run(
        """
        TABLE = {}
        class Model:
            table = TABLE
        assert s.call(lambda: Model.table is TABLE).get()
        """,
        s=session,
    )


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="a generator's frame holds one stream's cell")
def test_a_generator_reads_the_closure_of_the_command_that_resumes_it(session, gate):
    word = "old"

    class Model:
        def words(self):
            while True:
                yield word

    other, words = session.stream(), session.call(Model().words)
    other.call(next, words).get()
    session.send(gate.wait)
    until(lambda: gate.reached)
    word = "new"
    got = other.call(lambda words, _: next(words), words, Model).get()
    gate.open()
    assert got == "new"


@pytest.mark.xfail(
    strict=True, raises=AssertionError, reason="a function that a class holds has one __dict__"
)
def test_overlapping_commands_each_have_their_own_attributes_of_a_function_that_a_class_holds(session, gate):
    script = run("""
        def gain(wait=int): return wait() or gain.value
        class Tools:
            first = staticmethod(gain)
        gain.value = 1
    """)
    session.send(script["Tools"])
    slow = session.call(script["gain"], gate.wait)
    until(lambda: gate.reached)
    script["gain"].value = 2
    session.stream().call(script["gain"]).get()
    gate.open()
    assert slow.get() == 1


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="the hook runs without the class's keywords")
def test_a_registry_outside_python_has_a_subclass_under_its_own_key(session, tmp_path, monkeypatch):
    hook = "def __init_subclass__(cls, tag='plain'): (HERE / tag).write_text(cls.__name__)"
    head = "import pathlib\nHERE = pathlib.Path(__file__).parent\n"
    (tmp_path / "open_library.py").write_text(f"{head}class Base:\n {hook}\nclass Plain(Base): pass")
    monkeypatch.syspath_prepend(tmp_path)
    library = importlib.import_module("open_library")
    try:
        session.send(run("class Packed(library.Base, tag='packed'): pass", library=library)["Packed"])
        assert session.call((tmp_path / "plain").read_text).get() == "Plain"
    finally:
        del sys.modules["open_library"]


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="the method's code forwards any arguments")
def test_a_second_stream_leaves_the_parameters_in_a_methods_code(session):
    session.stream().call(int).get()
    run(
        """
        class Model:
            def step(self, x, sizes=[1]): pass
        assert s.call(lambda: Model.step.__code__.co_argcount).get() == 3
        """,
        s=session,
    )


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="such a list looks like a stage of work")
def test_a_class_that_opts_out_of_a_list_which_can_be_emptied_is_not_in_it(tmp_path, monkeypatch):
    (tmp_path / "opting.py").write_text(
        "plugins = []\n"
        "def reset(): plugins.clear()\n"
        "class Base:\n"
        "    def __init_subclass__(cls, listed=True):\n"
        "        if listed: plugins.append(cls)\n"
    )
    monkeypatch.syspath_prepend(tmp_path)
    monkeypatch.setitem(sys.modules, "opting", library := importlib.import_module("opting"))

    class Own(library.Base, listed=False):
        pass

    with oarlock.Session(1) as session:
        assert session.call(lambda: Own not in library.plugins).get()
