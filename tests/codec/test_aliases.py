"""An object that is both in a class's data and a variable of a call, or in two classes."""

import sys
import textwrap
import types

import pytest

import oarlock
from tests.codec.scripts import PRELUDE

OTHERS = ["np.zeros(1)", "collections.deque()", "collections.UserDict()", "bytearray(1)"]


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


@pytest.mark.parametrize("table", ["{}", "[]", "set()", "collections.defaultdict(list)", *OTHERS])
def test_an_object_that_is_both_a_global_and_a_class_attribute_arrives_as_one(run, table):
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


def test_a_name_that_comes_after_a_worker_has_changed_a_dict_is_refused(run):
    run("class A: table = {}\ns.send(lambda: A.table.update(a=1))\nTABLE = A.table\nclass B: table = TABLE")
    with pytest.raises(oarlock.CommandError, match=r"variable 'TABLE' and in A\.table.*its own copy"):
        run("s.call(lambda: TABLE).get()")
    with pytest.raises(oarlock.CommandError, match=r"B\.table and in A\.table.*its own copy"):
        run("s.call(B).get()")
    run("assert s.call(lambda: A.table).get() == {'a': 1}")


def test_one_that_comes_before_that_lasts(run):
    run("""
        class A: table = {"a": 0}
        s.send(A)
        TABLE = A.table
        for value in (1, 2):
            s.send(lambda: TABLE.update(a=value))
            assert s.call(lambda: A.table).get() == {"a": value}
    """)


def test_an_object_inside_it_is_one_too(run):
    run("""
        SUMS = np.zeros(1)
        TABLE = {"sums": SUMS}
        class A: table = TABLE
        assert s.call(lambda: A.table["sums"] is TABLE["sums"] is SUMS).get()
        assert s.call(lambda sums: TABLE["sums"] is sums, SUMS).get()
    """)


def test_an_argument_alone_is_a_copy_of_the_controllers(run):
    run("T = []\nclass A: t = T\ns.send(lambda: A.t.append(1))\nassert s.call(lambda t: t, T).get() == []")


def test_several_classes_may_hold_it(run):
    run("""
        CONFIG = {"labels": ["a"]}
        class Data: config = CONFIG
        s.send(Data)
        class Net: config, heads = CONFIG, {"first": CONFIG["labels"]}
        def same(): return Data.config is Net.config is CONFIG and Net.heads["first"] is CONFIG["labels"]
        assert s.call(same).gather() == s.call(same).gather() == [True] * 2
    """)


@pytest.mark.parametrize("table", ["{}", *OTHERS])
def test_a_later_class_takes_the_workers_object_wherever_it_holds_it(run, table):
    run(f"""
        class A: t = {table}
        s.send(A)
        class B: pair, part = (np, A.t), functools.partial(len, A.t)
        assert s.call(lambda: A.t is B.pair[1] is B.part.args[0]).get()
    """)


def test_it_keeps_what_the_worker_has_stored_until_the_controller_changes_it(run):
    run("""
        class A: t = []
        class B: t = A.t
        s.send(lambda: B.t.append(1))
        assert s.call(lambda: (A.t, A.t is B.t)).get() == ([1], True)
        A.t.append(2)
        s.send(lambda: A.t.append(3))
        assert s.call(lambda: (B.t, A.t is B.t)).get() == ([2, 3], True)
        with oarlock.Session(1) as other:
            assert other.call(lambda: (B.t, A.t is B.t)).get() == ([2], True)
    """)


def test_a_list_of_labels_may_get_its_other_name_at_any_time(run):
    run("""
        class Net: sizes = {"small": [1], "large": [2]}
        s.send(Net)
        for name, size in Net.sizes.items():
            assert s.call(lambda: Net.sizes[name] is size).get()
    """)


def test_a_class_that_is_reached_only_through_it_gets_its_variables(run):
    run("""
        KINDS = {}
        class Layer:
            kinds = KINDS
            def __init_subclass__(cls): cls.kinds["dense"] = cls
        class Dense(Layer):
            def scale(self): return SCALE
        for SCALE in (1, 2):
            assert s.call(lambda: KINDS["dense"]().scale()).get() == SCALE
    """)


@pytest.mark.parametrize("size", [0, 100_000], ids=["a small class", "a large class"])
def test_a_call_need_not_name_the_class(run, size):
    run(f"""
        T = []
        class A: t, weights = T, np.zeros({size})
        class Other:
            def size(self): return len(T)
        def add(a, item):
            T.append(item)
            return a.t[:]
        a = s.call(A)
        assert s.call(add, a, 1).get() == [1]
        assert s.call(Other().size).get() == 1
        assert s.stream().call(add, a, 2).get() == [1, 2]
        T.append(0)
        assert s.call(add, a, 3).get() == [0, 3]
        A.t = None
        assert s.call(lambda: T).get() == [0]
    """)


def test_a_call_that_only_reads_it_brings_nothing_else_of_the_class(run):
    run("""
        LABELS, COUNT = ["a"], 0
        class A:
            labels, version = LABELS, 1
            def count(self):
                global COUNT
                return (COUNT := COUNT + 1), self.version
        a = s.call(A)
        A.version, A.session = 2, s
        for count in (1, 2):
            assert s.call(lambda a: (*LABELS, *a.count()), a).get() == ("a", count, 1)
    """)


def test_a_class_that_could_not_be_loaded_does_not_spoil_it_for_the_next(run):
    run("""
        LABELS = ["a"]
        class Bad:
            def __reduce__(self): return int, ("bad",)
        class Net: bad, labels = Bad(), LABELS
    """)
    with pytest.raises(oarlock.CommandError, match="bad"):
        run("s.call(Net).get()")
    run("class Net: labels = LABELS\nassert s.call(lambda: Net.labels is LABELS).get()")


def test_what_a_worker_takes_out_of_it_is_freed(run):
    run("""
        import weakref
        WEIGHTS = {"w": np.zeros(1)}
        class A: weights = WEIGHTS
        assert s.call(lambda: (A, weakref.ref(WEIGHTS.pop("w"))())[1]).get() is None
    """)


@pytest.mark.xfail(
    strict=True, raises=AssertionError, reason="the variable is not known to be the class's object"
)
@pytest.mark.parametrize(
    "source",
    [
        "class A: t = [[]]\ns.send(A)\nT = A.t[0] = []\nassert s.call(lambda: A.t[0] is T).get()",
        "A = s.call(lambda: type('A', (), {'t': []})).get()\nT = A.t\n"
        "assert s.call(lambda a: a.t is T, s.call(A)).get()",
        "T = []\nclass A: t = T\nassert s.call(lambda f: f(), s.scatter([lambda: A.t is T] * 2)).get()",
    ],
    ids=["it replaced an equal one", "a worker made the class", "a scattered function"],
)
def test_any_object_that_a_class_shares_arrives_as_one(run, source):
    run(source)
