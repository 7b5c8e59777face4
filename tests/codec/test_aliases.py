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


def test_a_call_in_which_it_would_arrive_as_two_is_refused(run):
    run("class A: table = {}\ns.send(A)\nTABLE = A.table")
    with pytest.raises(TypeError, match=r"variable 'TABLE' and in A\.table.*its own copy"):
        run("s.call(lambda: A.table is TABLE)")
    run("assert s.call(lambda: A.table).get() == {}")


def test_so_is_one_in_which_an_object_inside_it_would(run):
    run("TABLE = {'sums': np.zeros(1)}\nclass A: table = TABLE\ns.send(A)\nSUMS = TABLE['sums']")
    with pytest.raises(TypeError, match=r"ndarray is in the variable 'SUMS' and in A\.table"):
        run("s.call(lambda: (A, TABLE['sums'] is SUMS))")
    with pytest.raises(TypeError, match=r"ndarray is in the variable 'TABLE' and in A\.table"):
        run("s.call(lambda sums: (A, TABLE['sums'] is sums), SUMS)")
    run("assert s.call(lambda: A.table is TABLE).get()")


def test_unless_that_had_its_name_when_the_class_was_sent(run):
    run("SUMS = np.zeros(1)\nTABLE = {'sums': SUMS}\nclass A: table = TABLE")
    run("assert s.call(lambda: A.table['sums'] is TABLE['sums'] is SUMS).get()")


def test_several_classes_may_hold_it(run):
    run("""
        CONFIG = {"labels": ["a"]}
        class Data: config = CONFIG
        s.send(Data)
        class Net: config, heads = CONFIG, {"first": CONFIG["labels"]}
        def same(): return Data.config is Net.config is CONFIG and Net.heads["first"] is CONFIG["labels"]
        assert s.call(same).gather() == s.call(same).gather() == [True] * 2
    """)


def test_a_later_class_gets_the_one_that_a_worker_has_changed(run):
    run("TABLE = []\nclass A: table = TABLE\nclass B: table = TABLE\ns.send(lambda: B.table.append(1))")
    run("assert s.call(lambda: A.table is B.table is TABLE).get()")
    run("assert s.call(lambda: B.table).get() == [1]")


def test_but_copies_that_are_in_use_and_differ_are_not_merged(run):
    run("TABLE = []\nclass A: table = TABLE\nclass B: table = TABLE\nb = s.call(B)\ns.send(A)")
    run("s.send(lambda b: b.table.append(1), b)\nA.table = TABLE")
    with pytest.raises(oarlock.CommandError, match=r"'TABLE' and in A\.table and B\.table.*its own copy"):
        run("s.call(lambda: A.table is B.table is TABLE).get()")
    run("assert s.call(lambda b: b.table, b).gather() == [[1], [1]]")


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


@pytest.mark.parametrize(
    "source",
    [
        "T = {}\nclass A: t = T\nassert s.call(lambda a: a.t is T, s.call(A)).get()",
        "T = np.zeros(1)\nclass A: t = T\nassert s.call(lambda: A.t is T).get()",
        "class A: t = {}\nclass B: t = A.t\nassert s.call(lambda: A.t is B.t).get()",
    ],
    ids=["the class is not named", "an array", "no variable"],
)
def test_any_object_that_a_class_shares_arrives_as_one(run, source):
    run(source)


@pytest.mark.parametrize(
    ("make", "change", "read"),
    [
        ("{'n': 0}", "T['n'] += 1", "self.t['n']"),
        ("np.zeros(1)", "T[0] += 1", "self.t[0]"),
        ("type('Stats', (), {'n': 0})()", "T.n += 1", "self.t.n"),
        ("collections.deque()", "T.append(1)", "len(self.t)"),
    ],
)
def test_changes_through_a_global_show_in_a_class_that_the_calls_do_not_name(run, make, change, read):
    run(f"""
        T = {make}
        def change(): {change}
        for _ in range(40):
            s.send(change)
        class Reader:
            t = T
            def read(self): return {read}
        class Writer:
            def __init__(self): {change}
        reader = s.call(Reader)
        for _ in range(40):
            s.send(change)
            s.send(Writer)
        assert s.call(lambda reader: reader.read(), reader).gather() == [80, 80]
    """)


def test_a_later_class_that_shares_what_the_workers_have_not_remembered_is_refused(run):
    run("class A: t = {}\ns.send(A)\nclass B: t = A.t")
    with pytest.raises(TypeError, match=r"one dict is in A\.t and B\.t.*its own copy"):
        run("s.send(B)")
