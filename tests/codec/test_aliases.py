"""An object that is both in a class's data and a variable of a call."""

import sys
import textwrap
import types

import pytest

import oarlock
from tests.codec.scripts import PRELUDE


@pytest.fixture(scope="module")
def session():
    with oarlock.Session(2) as opened:
        yield opened


@pytest.fixture
def run(session, monkeypatch):
    """As the real `__main__`, which a class with no methods has no other way to."""
    monkeypatch.setitem(sys.modules, "__main__", script := types.ModuleType("__main__"))
    script.s = session
    return lambda source: exec(PRELUDE + textwrap.dedent(source), vars(script))


@pytest.mark.parametrize("table", ["{}", "[]", "set()", "collections.defaultdict(list)"])
def test_a_dict_that_is_both_a_global_and_a_class_attribute_arrives_as_one(run, table):
    run(f"""
        TABLE, CONFIG = {table}, {{"inner": ({table},)}}
        class Model:
            table = again = TABLE
            deep = [CONFIG["inner"][0]]
        def same(): return Model.table is Model.again is TABLE and Model.deep[0] is CONFIG["inner"][0]
        assert s.call(same).gather() == s.call(same).gather() == [True] * 2
    """)


def test_it_belongs_to_the_worker_until_the_controller_changes_it(run):
    run("""
        SEEN = []
        class Log:
            seen = SEEN
            def add(self, item):
                SEEN.append(item)
                return self.seen[:]
        s.on(1).send(Log().add, 1)
        assert s.call(Log().add, 2).gather() == [[2], [1, 2]]
        SEEN.append(0)
        assert s.call(Log().add, 3).gather() == [[0, 3]] * 2
        assert s.stream().call(Log().add, 4).gather() == [[0, 3, 4]] * 2
    """)


def test_the_global_keeps_its_object_when_the_worker_assigns_the_attribute(run):
    run("""
        SIZES = [1]
        class Net:
            sizes = SIZES
        s.send(lambda: (Net.sizes.append(2), setattr(Net, "sizes", [9])))
        assert s.call(lambda: (Net.sizes, SIZES)).get() == ([9], [1, 2])
    """)


def test_a_container_with_one_name_is_freed_when_the_worker_replaces_it(run):
    run("""
        import weakref
        class Model:
            cache = {}
        def fill_and_drop():
            Model.cache[0] = np.zeros(1)
            array, Model.cache = weakref.ref(Model.cache[0]), {}
            return array() is None
        assert s.call(fill_and_drop).get()
    """)


@pytest.mark.parametrize(
    "source",
    [
        "class A: table = {}\ns.send(A)\nB, TABLE = A, A.table",
        "TABLE = {}\nclass A: table = TABLE\nclass B: table = TABLE",
    ],
    ids=["named after the class was sent", "in two classes"],
)
def test_a_call_in_which_it_would_arrive_as_two_is_refused(run, source):
    run(source)
    with pytest.raises(TypeError, match=r"variable 'TABLE' and in A\.table.*its own copy"):
        run("s.call(lambda: A.table is B.table is TABLE)")
    run("assert s.call(lambda: A.table).get() == {}")
