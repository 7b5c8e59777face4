"""A call that has often been made means what it would the first time."""

import copyreg
import gc
import sys
import weakref

import numpy as np
import pytest
from hypothesis import HealthCheck, given, settings
from hypothesis import strategies as st

import oarlock
from oarlock._codec import encoder, repeats
from tests.codec.scripts import run
from tests.support.processes import until


@pytest.fixture(scope="module")
def session():
    with oarlock.Session(2) as opened:
        yield opened


def warm(call):
    """Makes the call until it is no longer pickled whole, and returns that call's value."""
    whole = []
    with pytest.MonkeyPatch.context() as patch:
        patch.setattr(encoder, "note_whole_call", lambda *args: whole.append(repeats.note_whole_call(*args)))
        for _ in range(3000):
            whole.clear()
            ref = call()
            if not whole:
                return ref.get()
    pytest.fail("every call was pickled whole")


class Point:
    def __init__(self, x):
        self.x = x


def one():
    return 1


# Each defines `f(x)`, which gives 1 for `arg()` until the change, and 2 after it.
CHANGES = {
    "a global": ("N = 1\nf = lambda x: N", "N = 2"),
    "an equal global of another type": ("N = 1\nf = lambda x: 1 + (N is True)", "N = True"),
    "a new global": ("f = lambda x: abs(1)", "abs = lambda n: 2"),
    "a deleted global": ("abs = lambda n: 1\nf = lambda x: abs(2)", "del abs"),
    "a global that is a module": ("import os as m\nf = lambda x: len(m.__name__) - 1", "import sys as m"),
    "an item deep in a global": ("T = {'a': ([1],)}\nf = lambda x: T['a'][0][0]", "T['a'][0][0] = 2"),
    "a list's length": ("T = [0]\nf = lambda x: len(T)", "T.append(0)"),
    "a dict's order": ("T = {1: 0, 2: 0}\nf = lambda x: [*T][0]", "T[1] = T.pop(1)"),
    "two globals becoming one": ("T, U = [], []\nf = lambda x: 1 + (T is U)", "U = T"),
    "an object's attribute": ("class A: ...\nC = A()\nC.n = [1]\nf = lambda x: C.n[0]", "C.n[0] = 2"),
    "an object's class": (
        "class A: n = 1\nclass B: n = 2\nC = A()\nf = lambda x: B and C.n",
        "C.__class__ = B",
    ),
    "a frozen object": (
        "@dataclass(frozen=True)\nclass A: n: int\nC = A(1)\nclass B:\n def f(x): return C.n\nf = B.f",
        "del C\nC = A(2)",
    ),
    "parsed options": ("import argparse\nC = argparse.Namespace(n=1)\nf = lambda x: C.n", "C.n = 2"),
    "a logger": (
        "from logging import getLogger\nL = getLogger('a')\nf = lambda x: len(L.name)",
        "L = getLogger('ab')",
    ),
    "a dtype": ("D = np.dtype('i1')\nf = lambda x: D.itemsize", "D = np.dtype('i2')"),
    "a keyword's default": ("class A:\n def f(x, *, n=1): return n\nf = A.f", "f.__kwdefaults__['n'] = 2"),
    "an argument that is a global object": (
        "C = here.Point(0)\nf = lambda x: 1 + (x is C)",
        "arg = lambda: C",
    ),
    "a default": ("def f(x, n=1): return n", "f.__defaults__ = (2,)"),
    "a first attribute": ("f = lambda x: getattr(f, 'n', 1)", "f.n = 2"),
    "a cell": ("def make(n): return lambda x: n\nf = make(1)", "f.__closure__[0].cell_contents = 2"),
    "another closure": ("def make(n): return lambda x: n\nf = make(1)", "f = make(2)"),
    "other globals": ("N = 1\nf = lambda x: N", "f = type(f)(f.__code__, globals() | {'N': 2})"),
    "other defaults": ("f, g = [lambda x, n=n: n for n in (1, 2)]", "f = g"),
    "a helper": ("g = lambda: 1\nf = lambda x: g()", "g = lambda: 2"),
    "a helper's code": ("g = lambda: 1\nf = lambda x: g()", "g.__code__ = (lambda: 2).__code__"),
    "a helper's global": ("N = 1\ng = lambda: N\nf = lambda x: g()", "N = 2"),
    "a class's attribute": ("class A: n = 1\nf = lambda x: A.n", "A.n = 2"),
    "a base's method": (
        "class A:\n def n(): return 1\nclass B(A): ...\nf = lambda x: B.n()",
        "A.n = lambda: 2",
    ),
    "a method's global": ("N = 1\nclass A:\n def f(x): return N\nf = A.f", "N = 2"),
    "a method's dict": ("T = {0: 1}\nclass A:\n def f(x): return T[0]\nf = A.f", "T[0] = 2"),
    "a method's new global": ("class A:\n def f(x): return abs(1)\nf = A.f", "abs = lambda n: 2"),
    "a method's helper": ("N = 1\ng = lambda: N\nclass A:\n def f(x): return g()\nf = A.f", "N = 2"),
    "an argument's class": ("class A: n = 1\narg = A\nf = lambda x: x.n", "A.n = 2"),
    "an argument's globals": ("N = 1\nclass A:\n def n(x): return N\narg = A\nf = lambda x: x.n()", "N = 2"),
    "an argument's hook": (
        "class A: n = 1\narg = A\nf = lambda x: x.n",
        "A.__getstate__ = lambda x: {'n': 2}",
    ),
    "an argument's reducer": ("class A: real = 1\narg = A\nf = lambda x: x.real", "reduce(A, (int, (2,)))"),
    "a member's attribute": (
        "class A(enum.Enum): X = 0\nA.X.n = 1\narg = lambda: A.X\nf = lambda x: x.n",
        "A.X.n = 2",
    ),
    "another member": (
        "class A(enum.IntEnum): X, Y = 1, 2\narg = lambda: A.X\nf = lambda x: x.value",
        "arg = lambda: A.Y",
    ),
    "a module's class": (
        "arg = lambda: here.Point(1)\nf = lambda p: p.x",
        "patch.setattr(here.Point, '__getstate__', lambda p: {'x': 2})",
    ),
    "an argument that is a global": ("T = []\nf = lambda x: 1 + (x is T)", "arg = lambda: T"),
    "text that is a global": (
        "T = 'a b'\narg = lambda: ['c d']\nf = lambda x: 1 + (x[0] is T)",
        "arg = lambda: [T]",
    ),
    "one list twice": ("arg = lambda: [[], []]\nf = lambda x: 1 + (x[0] is x[1])", "arg = lambda: [[]] * 2"),
    "one text twice": ("arg = lambda: [0, 1]\nf = lambda x: 1 + (x[0] is x[1])", "arg = lambda: ['a b'] * 2"),
    "one object twice": (
        "class A: ...\narg = lambda: [A(), A()]\nf = lambda x: 1 + (x[0] is x[1])",
        "arg = lambda: [A()] * 2",
    ),
}


@pytest.mark.parametrize("case", CHANGES)
def test_the_next_call_sees_a_change_of(case, session, monkeypatch):
    def reduce(cls, recipe):
        monkeypatch.setitem(copyreg.dispatch_table, cls, lambda _: recipe)

    def call():
        return session.call(script["f"], script["arg"]())

    script = run(CHANGES[case][0], arg=list, here=sys.modules[__name__], patch=monkeypatch, reduce=reduce)
    assert warm(call) == 1
    exec(CHANGES[case][1], script)
    assert call().gather() == [2, 2]


def test_a_function_that_has_lost_its_name_no_longer_travels_by_it(session, monkeypatch):
    script = run("import sys\nf = lambda x: g is sys.modules[g.__module__].one", g=one)
    assert warm(lambda: session.call(script["f"], []))
    monkeypatch.setattr(sys.modules[__name__], "one", None)
    (start,) = session._queue.encoder._sent.repeats[id(script["f"].__code__)].starts
    assert not start.is_current()


PLAIN = st.none() | st.booleans() | st.integers() | st.floats() | st.binary() | st.text(st.characters())
VALUES = st.recursive(PLAIN, lambda x: st.lists(x) | st.lists(x).map(tuple) | st.dictionaries(PLAIN, x))
ECHO = "@dataclass\nclass Box: value: object\nf = lambda *args, **kwargs: repr((args, kwargs))"


def test_arguments_arrive_as_they_were(session):
    script, ref = run(ECHO), session.put("held")

    def check(value):
        box = script["Box"](value)
        assert session.call(script["f"], ref, key=box).get() == script["f"]("held", key=box)

    warm(lambda: session.call(script["f"], ref, key=script["Box"](0)))
    edges = [sign * 2**bits + off for sign in (1, -1) for bits in (31, 32, 63) for off in (-1, 0)]
    (cycle := []).append(cycle)
    for value in [*edges, -0.0, "\udc80", "é" * 9000, [*map(str, range(200))], np.ones(2), {1}, cycle]:
        check(value)
    for size in range(16_000, 16_400):
        check(bytes(size))
    settings(deadline=None, max_examples=60, suppress_health_check=list(HealthCheck))(given(VALUES)(check))()


COUNTER = """
SEEN = []
class Counter:
    def count(self):
        SEEN.append(0)
        return len(SEEN)
count = lambda counter, *others: counter.count()
"""


def test_only_calls_that_name_a_class_bring_a_fresh_copy_of_its_variables(session):
    script = run(COUNTER)
    counter = session.call(script["Counter"])
    assert warm(lambda: session.call(script["count"], counter, script["Counter"]())) == 1
    assert [session.call(script["count"], counter, []).get() for _ in range(2)] == [2, 3]
    assert session.call(script["count"], counter, script["Counter"]()).get() == 1


def test_a_call_for_some_ranks_still_gives_all_of_them_its_variables(session):
    script = run(COUNTER)
    counter = session.call(script["Counter"])
    warm(lambda: session.call(script["Counter"].count, counter))
    session.on(0).send(script["Counter"].count, counter)
    assert session.call(script["count"], counter).gather() == [2, 1]


def test_a_global_that_came_and_went_between_two_calls_is_gone(session):
    script = run("class A:\n def f(): return abs(-1)\n def g(): return abs(-1)")
    assert warm(lambda: session.call(script["A"].f)) == 1
    script["abs"] = str
    assert session.call(script["A"].g).get() == "-1"
    del script["abs"]
    assert session.call(script["A"].f).get() == 1


def test_a_value_that_another_thread_set_only_briefly_is_not_kept(session, monkeypatch):
    script = run("T = [1]\nf = lambda: T[0] * P.x", P=Point(1))

    class Interrupted(repeats.CopyPickler):
        def pickle(self, value):
            script["T"][0] = script["P"].x = 2
            brought = super().pickle(value)
            script["T"][0] = script["P"].x = 1
            return brought

    monkeypatch.setattr(repeats, "CopyPickler", Interrupted)
    assert warm(lambda: session.call(script["f"])) == 1


def test_a_ref_is_still_checked_and_waited_for(local, gate):
    script, ref = run("f = lambda x: x"), local.put(1)
    assert warm(lambda: local.call(script["f"], [ref])) == [1]
    with pytest.raises(ValueError, match="do not hold"):
        local.call(script["f"], [local.on(0).put(1)])
    (other := local.stream()).send(gate.wait)
    late = local.call(script["f"], [other.call(abs, -2)])
    gate.open()
    assert late.get() == [2]


def test_a_dropped_global_frees_a_ref_that_it_got_after_the_last_call(session):
    script = run("T = {}\nf = lambda: len(T)")
    assert warm(lambda: session.call(script["f"])) == 0
    script["T"][0] = session.put(1)
    watched = weakref.ref(script["T"][0])
    del script["T"]
    assert watched() is None


def test_a_ref_is_freed_once_a_modules_class_has_dropped_it(session, monkeypatch):
    script = run("f = lambda point: point.x")
    monkeypatch.setattr(Point, "weights", session.put(1), raising=False)
    watched = weakref.ref(Point.weights)
    assert warm(lambda: session.call(script["f"], Point(1))) == 1
    monkeypatch.undo()
    assert watched() is None


def test_a_dropped_class_frees_a_ref_that_it_got_later(session):
    script = run("class A: ...\nf = lambda x: 1")
    assert warm(lambda: session.call(script["f"], script["A"]())) == 1
    script["A"].weights = session.put(1)
    watched = weakref.ref(script["A"].weights)
    session.call(id, script.pop("A")).get()
    until(lambda: (gc.collect(), watched())[1] is None)


@pytest.mark.parametrize("large", [[*range(4000)], [*map(Point, range(40))]], ids=["tokens", "requests"])
def test_calls_too_large_for_a_start_leave_none_for_later_calls_to_try(session, large):
    script = run("f = lambda batch: len(batch)")
    for _ in range(2 * repeats.FIRST_TRY):
        assert session.call(script["f"], large).get() == len(large)
    assert not session._queue.encoder._sent.repeats[id(script["f"].__code__)].starts
    assert warm(lambda: session.call(script["f"], large[:2])) == 2
    assert session.call(script["f"], large).get() == len(large)
