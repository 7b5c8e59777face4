"""Whatever the controller changes in a class reaches every worker, or somebody gets an error."""

import enum
import functools
import gc
import subprocess
import sys
import threading
import weakref

import numpy as np
import pytest

import oarlock
from tests.codec.scripts import run
from tests.codec.test_namespaces import Unpickled
from tests.support.processes import until


@pytest.fixture
def session():
    with oarlock.Session(2) as opened:
        yield opened


# Each defines `f`, which gives 1 until the change and 2 after it.
CHANGES = {
    "a factory's object": (
        "T = [1]\n@dataclass\nclass A:\n x: list = field(default_factory=T.copy)\nf = lambda: A().x[0]",
        "T[0] = 2",
    ),
    "a factory's argument": (
        "T = [1]\n@dataclass\nclass A:\n x: int = field(default_factory=functools.partial(sum, T))\n"
        "f = lambda: A().x",
        "T[0] = 2",
    ),
    "a field's metadata": (
        "T = {'n': 1}\n@dataclass\nclass A:\n x: int = field(metadata=T)\n"
        "f = lambda: dataclasses.fields(A)[0].metadata['n']",
        "T['n'] = 2",
    ),
    "a named tuple's default": (
        "class A(typing.NamedTuple):\n x: list = [1]\nf = lambda: A().x[0]",
        "A().x[0] = 2",
    ),
    "a member's attribute": ("class A(enum.Enum):\n X = 0\nA.X.n = 1\nf = lambda: A.X.n", "A.X.n = 2"),
    "a member's new attribute": (
        "class A(enum.Enum):\n X = 0\nf = lambda: getattr(A.X, 'n', 1)",
        "A.X.n = 2",
    ),
    "a member's deleted attribute": (
        "class A(enum.Enum):\n X = 0\nA.X.n = 1\nf = lambda: getattr(A.X, 'n', 2)",
        "del A.X.n",
    ),
    "a member's value": (
        "class A(enum.Enum):\n X = [1]\nf = lambda: A(A.X.value).value[0]",
        "A.X.value[0] = 2",
    ),
    "a static object": ("T = [0]\nclass A:\n n = staticmethod(T.__len__)\nf = lambda: A.n()", "T.append(0)"),
    "a property's object": (
        "T = [1]\nclass A:\n n = property(functools.partial(lambda t, _: t[0], T))\nf = lambda: A().n",
        "T[0] = 2",
    ),
    "a partial method's argument": (
        "T = [1]\nclass A:\n n = functools.partialmethod(lambda _, t: t[0], T)\nf = lambda: A().n()",
        "T[0] = 2",
    ),
    "a dispatching method": (
        "class A:\n @functools.singledispatchmethod\n def n(self, x): return 1\nf = lambda: A().n(0)",
        "vars(A)['n'].register(int, lambda self, x: 2)",
    ),
    "a dunder attribute": (
        "class A:\n __queue__ = collections.deque([1])\nf = lambda: A.__queue__[0]",
        "A.__queue__[0] = 2",
    ),
    "a method's attribute": (
        "class A:\n def m(self): return self.m.n\n m.n = 1\nf = lambda: A().m()",
        "A.m.n = 2",
    ),
    "a list in a method's attribute": (
        "class A:\n def m(self): return self.m.n[0]\n m.n = [1]\nf = lambda: A().m()",
        "A.m.n[0] = 2",
    ),
    "the bases": ("class B: n = 1\nclass C: n = 2\nclass A(B): pass\nf = lambda: A.n", "A.__bases__ = (C,)"),
}


def test_a_change_inside_anything_that_a_class_holds_is_sent(session):
    got, scripts = {}, []
    for name, (source, change) in CHANGES.items():
        scripts.append(script := run(source))
        before = [session.call(script["f"]).get() for _ in range(2)]
        exec(change, script)
        got[name] = [*before, session.call(script["f"]).get()]
    assert got == {name: [1, 1, 2] for name in CHANGES}
    with oarlock.Session(1) as later:
        assert {later.call(script["f"]).get() for script in scripts} == {2}


def test_a_change_to_one_member_leaves_what_workers_keep_in_the_others(session):
    run(
        """
        class Tier(enum.Enum):
            FREE, PAID = 1, 2
            def __init__(self, _): self.limit, self.seen = 10, []
            def use(self): return self.seen.append(self.limit) or self.seen
        s.send(Tier.FREE.use)
        Tier.FREE.limit = 20
        assert s.call(Tier.FREE.use).get() == [10, 20]
        """,
        s=session,
    )


def test_a_function_means_the_same_once_a_class_holds_it(session):
    run(
        """
        def gain(): return gain.value
        def visit():
            vars(visit).setdefault("visits", []).append(0)
            return len(visit.visits)
        class Tools:
            first, second = staticmethod(gain), staticmethod(visit)
        s.send(Tools)
        assert [s.call(gain).get() for gain.value in (1, 2, 2)] == [1, 2, 2]
        assert [s.call(visit).get() for _ in range(3)] == [1] * 3
        """,
        s=session,
    )


def test_a_method_of_a_class_in_use_is_refused_if_one_of_its_globals_cannot_travel(session):
    script = run("""
        GUARD = None
        class Layer:
            @staticmethod
            def double(x): return 2 * x
            def guarded(self): return GUARD
    """)
    script["GUARD"] = threading.Lock()
    assert [session.call(script["Layer"].double, 2).get() for _ in range(2)] == [4, 4]
    script["GUARD"] = None
    session.send(script["Layer"])
    script["GUARD"] = threading.Lock()
    with pytest.raises(TypeError, match=r"(?s)cannot pickle.*Layer.*'GUARD'"):
        session.call(script["Layer"].double, 2)


def _fail_on_rank_1():
    if oarlock.rank() == 1:
        raise OSError("not on this host")
    return "new"


@pytest.mark.parametrize("change", ["WORD = value", "Layer.word = value"])
def test_a_rank_that_cannot_take_a_subsets_change_says_so(change):
    script = run("WORD = ''\nclass Layer:\n def read(self): return WORD", value=Unpickled(_fail_on_rank_1))
    with pytest.raises(oarlock.CollectiveMismatch) as raised, oarlock.Session(2) as session:
        session.send(script["Layer"])
        exec(change, script)
        session.on(0).send(script["Layer"])
        session.call(int).gather()
    assert raised.value.rank == 1 and "not on this host" in str(raised.value)


def test_a_rank_need_not_load_a_class_until_it_is_given_an_object(session):
    layer = run("class Layer:\n def read(self): return WORD", WORD=Unpickled(_fail_on_rank_1))["Layer"]
    assert [session.on(0).call(layer().read).get() for _ in range(2)] == ["new"] * 2
    assert session.on(0).call(lambda each: each.read(), session.on(0).scatter([layer()])).get() == "new"
    session.sync()
    with pytest.raises(
        oarlock.CommandError, match=r"Layer could not be brought up to date.*not on this host"
    ):
        session.scatter([layer(), layer()]).gather()


def test_a_method_that_uses_a_ref_which_its_rank_lacks_raises(session):
    script = run("WEIGHTS = 0\nclass Layer:\n def show(self): return f'{WEIGHTS}'")
    layer = session.call(script["Layer"])
    script["WEIGHTS"] = session.on(0).put(7)
    session.on(0).send(script["Layer"])
    with pytest.raises(oarlock.CommandError, match="this worker does not hold"):
        session.on(1).call(lambda each: each.show(), layer).get()


@pytest.mark.parametrize("route", ["on(0).send(Layer)", "put(Layer(), keep=True)", "scatter([Layer()] * 2)"])
@pytest.mark.parametrize("place", ["WEIGHTS", "Layer.weights"])
def test_every_rank_waits_for_another_streams_ref_in_a_class(session, gate, route, place):
    script = run("WEIGHTS = 0\nclass Layer:\n weights = 0\n def total(self): return self.weights + WEIGHTS")
    script |= {"s": session, "loading": session.stream().call(lambda wait: wait() or 7, gate.wait)}
    until(lambda: gate.reached)
    exec(f"{place} = loading\ns.{route}", script)
    total = session.call(script["Layer"]().total)
    with pytest.raises(TimeoutError):
        total.get(timeout_s=0.3)
    gate.open()
    assert total.gather() == [7, 7]


def test_a_classs_constant_is_one_object_with_an_argument_a_global_and_a_default(session):
    run(
        """
        class Tag:
            def __init__(self, text): self.text = text
        class Phase:
            WARM, OTHERS = Tag("warm"), {"cold": Tag("cold")}
            def is_usual(self, phase=WARM): return phase is self.WARM
        RATES = {Phase.OTHERS["cold"]: 3}
        def f(phase): return phase is Phase.WARM, RATES.get(Phase.OTHERS["cold"]), Phase().is_usual()
        for stream in (s, s, s):
            assert stream.call(f, Phase.WARM).gather() == [(True, 3, True)] * 2
        """,
        s=session,
    )


@pytest.mark.parametrize("bases", ["", "abc.ABC", "metaclass=Checked", "enum.Enum"])
def test_assigning_the_constant_that_an_attribute_already_has_resets_it(session, bases):
    run(
        f"""
        class Checked(type):
            def __setattr__(cls, name, value): super().__setattr__(name, value)
        class Meter({bases}): pass
        Meter.ticks = Meter.total = 0
        def tick():
            Meter.ticks, Meter.total = Meter.ticks + 1, Meter.total + 1
            return Meter.ticks, Meter.total
        for done in (0, 2, 4):
            assert [s.call(tick).get() for _ in range(2)] == [(1, done + 1), (2, done + 2)]
            Meter.ticks = 0
        """,
        s=session,
    )


def test_an_assignment_to_a_fetched_class_reaches_the_worker_that_made_it(session):
    def make():
        class Options:
            gain = 1

        return Options

    def raise_gain(cls):
        cls.gain += 1
        return cls()

    cls = session.call(make).get()
    for gain in (100, 200):
        for _ in range(3):
            session.call(raise_gain, cls).get()
        cls.gain = gain
        assert session.call(getattr, cls, "gain").gather() == [gain] * 2


def test_noting_assignments_changes_nothing_for_any_metaclass():
    source = """if True:
        import abc, ctypes, enum, types, typing, oarlock
        def kinds():
            class Own(abc.ABCMeta):
                def __setattr__(cls, name, value): type.__setattr__(cls, name, value)
                def __delattr__(cls, name): super().__delattr__(name)
            bases = object, abc.ABC, enum.Enum, ctypes.Structure, typing.Protocol, Own("Base", (), {})
            return [types.new_class("Kind", (base,)) for base in bases]
        class Sent: pass
        earlier = kinds()
        with oarlock.Session(1) as session:
            session.call(Sent).get()
        for cls in [Sent, *earlier, *kinds()]:
            cls.mark = 1
            type(cls).__setattr__(cls, "mark", cls.mark + 1)
            assert cls.mark == 2
            del cls.mark
            assert not hasattr(cls, "mark")
        int.mark = 1
    """
    ended = subprocess.run([sys.executable, "-c", source], capture_output=True, text=True, timeout=120)
    assert ended.stderr.endswith("TypeError: cannot set 'mark' attribute of immutable type 'int'\n")


def test_a_change_to_an_equal_value_in_a_classs_constant_arrives(session):
    run(
        """
        class Options: pass
        class Model:
            options = Options()
        def read(options): return repr(options.gain), repr(Model.options.gain)
        for gain in (1, 1.0, True, 0.0, -0.0, (1,), (1.0,)):
            Model.options.gain = gain
            assert s.call(read, Model.options).get() == (repr(gain),) * 2
        """,
        s=session,
    )


def test_an_argument_is_the_controllers_object_though_workers_have_changed_the_classs(session):
    run(
        """
        class Tally:
            def __init__(self): self.n = 0
        class Stats:
            tally = Tally()
            @classmethod
            def add(cls):
                cls.tally.n += 1
                return cls.tally.n
        assert [s.call(Stats.add).get() for _ in range(2)] == [1, 2]
        s.send(setattr, Stats, "tally", Stats.tally)
        assert s.call(Stats.add).get() == 1
        """,
        s=session,
    )


def test_a_classs_attributes_keep_their_order(session):
    run(
        """
        class Schema:
            data = []
            def method(self): pass
            constant = 1
        def names(): return [name for name in vars(Schema) if name[0] != "_"]
        assert s.call(names).get() == ["data", "method", "constant"]
        del Schema.data
        Schema.data, Schema.other = [], 2
        assert s.call(names).get() == ["method", "constant", "data", "other"]
        """,
        s=session,
    )


ENUMS = """
    class Feature(enum.Flag):
        FUSE, CACHE, SPLIT = 4, 1, 2
        BOTH = 3
    class Bits(enum.IntFlag):
        LOW, HIGH = 1, 8
    class Color(enum.Enum):
        RED, CRIMSON, PAIR, LIST = 1, 1, (1, 2), [3]
    def f():
        flags = ~Feature.CACHE, Feature(7) & ~Feature.BOTH, ~Bits.LOW, Bits(3), Feature(3)
        colors = Color(1), Color((1, 2)), Color([3]), Color["CRIMSON"], *Color
        has = sys.version_info < (3, 12) or (1 in Color, [3] in Color, 2 in Color)
        return repr((flags, list(Feature(7)), colors, has))
"""


def test_an_enum_works_with_the_workers_own_tables(session):
    """As on another patch release, this process lacks tables that the workers' `enum` needs."""
    script = run(ENUMS, sys=sys)
    expected = script["f"]()
    for cls in (script["Feature"], script["Bits"], script["Color"]):
        for name in {"_singles_mask_", "_flag_mask_", "_all_bits_", "_hashable_values_"} & vars(cls).keys():
            type.__delattr__(cls, name)
    assert session.call(script["f"]).gather() == [expected] * 2


@pytest.mark.parametrize("kind", [enum.StrEnum("Option", "default"), np.str_])
def test_a_keywords_name_may_be_a_subclass_of_str_at_every_use(session, kind):
    for function in (max, run("def f(_, default): return default")["f"]):
        assert [session.call(function, "", **{kind("default"): 8}).get() for _ in range(3)] == [8] * 3


def test_reading_a_cached_property_in_a_classs_data_leaves_the_rest_of_the_workers_copy(session):
    run(
        """
        class Log:
            def __init__(self): self.lines = []
            @functools.cached_property
            def limits(self): return {"lines": 10}
        class Service:
            logs = [Log()]
            @classmethod
            def note(cls):
                (log := cls.logs[0]).lines.append(0)
                return len(log.lines), log.limits["lines"]
        note, log = lambda: s.call(Service.note).get(), Service.logs[0]
        assert note() == (1, 10)
        assert log.limits and note() == (2, 10)
        log.limits["lines"] = 20
        assert note() == (3, 20)
        with oarlock.Session(1) as later:
            assert later.call(Service.note).get() == (1, 20)
        del log.limits
        assert note() == (4, 10)
        log.limits = {"lines": 30}
        log.lines += [0] * 6
        assert note() == (7, 30)
        """,
        s=session,
    )


@pytest.mark.parametrize("extra", ["", "def __getstate__(self): return dict(vars(self))"])
def test_reading_a_cached_property_that_shares_its_objects_data_leaves_the_workers_copy(session, extra):
    run(
        f"""
        class View:
            def __init__(self, log): self.log, self.lines, self.width = log, log.lines, 1
        class Log:
            def __init__(self): self.lines = []
            view = functools.cached_property(View)
            {extra}
        class Service:
            log = Log()
        def note():
            (log := Service.log).view.lines.append(0)
            return len(log.lines), log.view.log is log, log.view.width
        assert s.call(note).get() == (1, True, 1)
        assert Service.log.view and s.call(note).get() == (2, True, 1)
        Service.log.view.width = 5
        assert s.call(note).get() == (3, True, 5)
        with oarlock.Session(1) as later:
            assert later.call(note).get() == (1, True, 5)
        """,
        s=session,
    )


@pytest.mark.parametrize("extra", ["", "def __reduce__(self): return Log, (), vars(self)"])
@pytest.mark.parametrize("page", ["[]", "collections.deque()"])
def test_reading_a_cached_property_that_shares_deeper_data_leaves_the_workers_copy(session, page, extra):
    run(
        f"""
        import collections
        class Log:
            def __init__(self): self.pages = [{page}, {page}]
            last = functools.cached_property(lambda self: {{"page": self.pages[-1]}})
            {extra}
        class Service:
            log = Log()
        def look():
            return [page is Service.log.last["page"] for page in Service.log.pages]
        s.send(lambda: Service.log.pages.insert(0, []) or Service.log.pages.append([]))
        assert Service.log.last and s.call(look).get() == [False, False, True, False]
        Service.log.last["page"] = Service.log.pages[0]
        assert s.call(look).get() == [False, True, False, False]
        with oarlock.Session(1) as later:
            assert later.call(look).get() == [True, False]
        Service.log.pages[1].append(1)
        assert s.call(look).get() == [True, False]
        """,
        s=session,
    )


def test_a_cached_value_may_share_what_another_object_in_the_attribute_holds(session):
    run(
        """
        class Part:
            def __init__(self, whole): self.whole, self.notes = whole, []
            add = functools.cached_property(lambda self: self.whole["parts"][0].notes.append)
        class Service:
            whole = {}
            whole["parts"] = [Part(whole), Part(whole)]
        def note():
            Service.whole["parts"][1].add(0)
            return len(Service.whole["parts"][0].notes)
        assert s.call(note).get() == 1
        assert Service.whole["parts"][1].add and s.call(note).get() == 2
        """,
        s=session,
    )


def test_a_class_is_freed_though_workers_remember_the_lists_in_its_data(session):
    def define():
        class Node:
            kind = functools.cached_property(lambda _: Node)

        Node.all = [[Node()]]
        return session.call(weakref.ref, Node)

    held = define()
    session.sync()
    until(lambda: gc.collect() < 0 or session.call(lambda held: gc.collect() < 0 or not held(), held).get())


def test_a_cached_value_that_refers_to_its_object_still_does_on_the_workers(session):
    run(
        """
        class Node:
            @functools.cached_property
            def path(self): return [self]
        class Tree:
            root = Node()
        s.send(Tree)
        assert Tree.root.path and s.call(lambda: Tree.root.path[0] is Tree.root).get()
        """,
        s=session,
    )


def test_a_constant_that_two_classes_hold_is_one_object(session):
    run(
        """
        class Tag: pass
        class Phase:
            WARM = Tag()
        @dataclass
        class Request:
            phase: Tag = Phase.WARM
        s.send(Phase)
        assert s.call(lambda: Request().phase is Request.phase is Phase.WARM).gather() == [True] * 2
        """,
        s=session,
    )


def test_an_earlier_subinterpreter_can_still_assign_to_its_classes():
    source = """if True:
        import sys, oarlock
        interpreters = __import__("_interpreters" if sys.version_info >= (3, 13) else "_xxsubinterpreters")
        earlier = [interpreters.create() for _ in range(2)]
        interpreters.run_string(earlier[0], "import enum")
        class Model: pass
        with oarlock.Session(1) as session:
            session.send(Model)
        for each in (*earlier, interpreters.create()):
            failure = interpreters.run_string(each, "import enum; enum.Enum('Mode', 'ON').x = 1")
            assert not failure, failure
            interpreters.destroy(each)
    """
    subprocess.run([sys.executable, "-c", source], check=True, timeout=120)
