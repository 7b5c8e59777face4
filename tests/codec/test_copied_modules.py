"""A module that travels by value is refused wherever it could keep state, which workers would forget."""

import sys
import textwrap

import cloudpickle
import pytest

import oarlock
from tests.codec.scripts import run

STATEFUL = {
    "a global": "N = 1\ndef f():\n global N\n N += 1",
    "a new global": "def f():\n global N\n N = 1",
    "globals()": "def f(): globals()['N'] = 1",
    "a helper's global": "def g():\n global N\n N = 1\ndef f(): g()",
    "a method's global": "class f:\n def __init__(self):\n  global N\n  N = 1",
    "a cache": "CACHE = {}\ndef f(): CACHE[1] = 1",
    "a method's cache": "CACHE = []\nclass f:\n def __init__(self): CACHE.append(1)",
    "an array in a tuple": "import numpy\nSUMS = 1, numpy.zeros(1)\ndef f(): SUMS[1][0] += 1",
    "a bound method": "import itertools\nnew = itertools.count().__next__\ndef f(): return new()",
    "a default": "def f(seen=[]): seen.append(1)",
    "an attribute": "def f(): f.calls += 1\nf.calls = 0",
    "a new attribute": "def f():\n if not hasattr(f, 'model'): f.model = 1",
    "a dispatch table": "import functools\ng = functools.singledispatch(id)\ndef f(): g.register(int, abs)",
    "a cached property": "import dataclasses, functools\n@dataclasses.dataclass(frozen=True)\n"
    "class C: seen = functools.cached_property(lambda _: [])\nc = C()\ndef f(): c.seen.append(1)",
    "a cell": "def make(n):\n def f():\n  nonlocal n\n  n += 1\n return f\nf = make(0)",
    "a decorator's table": "def memo(g, seen): return lambda: seen.setdefault(1, g())\nf = memo(int, {})",
}


@pytest.fixture(scope="module")
def session():
    with oarlock.Session(1) as opened:
        yield opened


@pytest.fixture
def module(monkeypatch):
    monkeypatch.setitem(sys.modules, "layout", module := type(sys)("layout"))
    cloudpickle.register_pickle_by_value(module)
    yield module
    cloudpickle.unregister_pickle_by_value(module)


@pytest.mark.parametrize("case", STATEFUL)
def test_a_module_that_could_keep_state_is_refused(session, module, case):
    exec(STATEFUL[case], vars(module))
    for function in (module.f, run("def f(): layout.f()", layout=module)["f"]) * 2:
        with pytest.raises(TypeError, match=r"module layout cannot be sent by value.*py_modules"):
            session.call(function)


def test_a_command_cannot_assign_to_the_module(session, module):
    with pytest.raises(oarlock.CommandError, match=r"assigns WAYS.*py_modules"):
        session.call(run("def f(): layout.WAYS = 2", layout=module)["f"]).get()


@pytest.mark.parametrize("source", ["def f(): return CACHE", "class f:\n def __new__(cls): return CACHE"])
def test_state_that_the_controller_adds_later_is_refused(session, module, source):
    exec(f"CACHE = None\n{source}", vars(module))
    assert [session.call(module.f).get() for _ in range(3)] == [None] * 3
    module.CACHE = {}
    with pytest.raises(TypeError, match=r"CACHE.*py_modules"):
        session.call(module.f)


def test_a_module_of_code_and_constants_travels_and_its_classes_keep_their_state(session, module):
    source = """
        from __future__ import annotations
        import contextlib, dataclasses, functools, logging, pathlib, re, typing, numpy as np
        from math import sqrt
        from numpy import tanh
        __all__ = ["f"]
        @dataclasses.dataclass(frozen=True)
        class Shape:
            sizes: tuple = dataclasses.field(default_factory=tuple)
        class Counter:
            seen = []
        FIXED = Shape((1, 2)), np.dtype("f4"), pathlib.Path("/"), re.compile("a"), logging.getLogger("layout")
        root, T = functools.partial(sqrt, 4), typing.TypeVar("T")
        @contextlib.contextmanager
        def counted(): yield Counter.seen.append(T)
        def scaler(weights): return lambda: weights * 2
        def f(shape=Shape()):
            with counted(): return len(Counter.seen), len(FIXED), root() + tanh(0)
    """
    exec(textwrap.dedent(source), vars(module))
    assert session.call(module.f).get() == (1, 5, 2)
    through_the_module = run("def f(): return layout.f()", layout=module)["f"]
    assert session.call(through_the_module).get() == (2, 5, 2)
    assert session.put(through_the_module).get()() == (1, 5, 2)
    assert session.call(module.scaler([1])).get() == [1, 1]


@pytest.mark.parametrize(
    "source",
    [
        "def f(): setattr(f, 'last', 1)",
        "def f(): vars(f)['last'] = 1",
        "def note(owner): owner.last = 1\ndef g(): pass\ndef f(): note(g)",
        "async def f(): setattr(f, 'last', 1)",
    ],
)
def test_a_command_fails_if_it_leaves_state_on_one_of_the_modules_functions(session, module, source):
    exec(source, vars(module))
    with pytest.raises(oarlock.CommandError, match=r"the attribute last.*py_modules"):
        session.call(module.f).get()
