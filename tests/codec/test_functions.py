"""A function means what it meant at the call, however often it has been sent before."""

import contextlib
import functools
import importlib
import operator
import os
import random
import sys
import textwrap

import cloudpickle
import numpy as np
import pytest

import oarlock
from tests.support import work
from tests.support.processes import Process, until


@pytest.fixture
def session():
    with oarlock.Session(2) as opened:
        yield opened


def settled(session, function):
    """Its result, from enough calls for the runtime to have started reusing it."""
    first, *others = [session.call(function).get(1) for _ in range(4)]
    assert others == [first] * 3
    return first


CHANGES = {
    "a global": ("x = 1\ndef f(): return x", "x = 2"),
    "a global's type": ("x = 1\ndef f(): return 1 + (type(x) is bool)", "x = True"),
    "a list in place": ("x = [1]\ndef f(): return x[0]", "x[0] = 2"),
    "a list in a tuple": ("x = ([1],)\ndef f(): return x[0][0]", "x[0][0] = 2"),
    "an array in place": ("import numpy\nx = numpy.ones(1)\ndef f(): return x[0]", "x += 1"),
    "a helper": ("def g(): return 1\ndef f(): return g()", "def g(): return 2"),
    "a helper's global": ("x = 1\ndef g(): return x\ndef f(): return g()", "x = 2"),
    "a global of inner code": ("x = 1\ndef f(): return [(lambda: x)() for _ in 'a'][0]", "x = 2"),
    "a shadowed builtin": ("def f(): return abs(1)", "abs = lambda _: 2"),
    "a deleted global": ("abs = lambda _: 1\ndef f(): return abs(2)", "del abs"),
    "a closure": (
        "def make():\n x = 1\n def change():\n  nonlocal x; x = 2\n return lambda: x, change\nf, g = make()",
        "g()",
    ),
    "a default": ("def f(x=1): return x", "f.__defaults__ = (2,)"),
    "a mutable default": ("def f(x=[1]): return x[0]", "f.__defaults__[0][0] = 2"),
    "a keyword default": ("def f(*, x=1): return x", "f.__kwdefaults__['x'] = 2"),
    "a new keyword default": (
        "def g(*, x): return x\ndef f():\n try: return g()\n except TypeError: return 1",
        "g.__kwdefaults__ = {'x': 2}",
    ),
    "a submodule that is imported later": (
        "import xmlrpc\ndef f():\n try: return bool(xmlrpc.server) + 1\n except AttributeError: return 1",
        "import xmlrpc.server",
    ),
    "its code": ("def f(): return 1", "f.__code__ = (lambda: 2).__code__"),
    "a new attribute": ("def f(): return getattr(f, 'x', 1)", "f.x = 2"),
    "a class attribute": ("class C: x = 1\ndef f(): return C.x", "C.x = 2"),
    "a bound object": ("class C:\n x = 1\n def get(self): return self.x\nc = C()\nf = c.get", "c.x = 2"),
    "a builtin's bound object": ("x = [0]\nf = x.__len__", "x.append(0)"),
    "a partial's argument": ("import functools\nx = [0]\nf = functools.partial(len, x)", "x.append(0)"),
}


def test_a_change_is_seen_by_the_next_call(session):
    stale = []
    for name, (before, change) in CHANGES.items():
        notebook = {"__name__": "__main__"}
        exec(before, notebook)
        assert settled(session, notebook["f"]) == 1, name
        exec(change, notebook)
        if session.call(notebook["f"]).get(1) != 2 or settled(session, notebook["f"]) != 2:
            stale.append(name)
    assert stale == []


def test_a_change_after_the_call_is_not_seen(session, gate):
    session.send(gate.wait)
    number, box, refs = 0, [0], []

    def read(argument):
        return number, argument[0]

    for number in range(10):
        box[0] = number
        refs += [session.call(read, box) for _ in range(3)]
    gate.open()
    assert [ref.get() for ref in refs] == [(n, n) for n in range(10) for _ in range(3)]


def test_workers_get_fresh_globals_each_time(session):
    kept = []
    for source in (
        "x = 0\ndef f():\n global x; x += 1; return x",
        "x = []\ndef f():\n x.append(0); return len(x)",
        "def f(x=[]):\n x.append(0); return len(x)",
        "def f():\n f.x = getattr(f, 'x', 0) + 1; return f.x",
        "def f():\n setattr(f, 'x', getattr(f, 'x', 0) + 1); return f.x",
        "def f():\n f.__dict__['x'] = getattr(f, 'x', 0) + 1; return f.x",
        "def f():\n vars(f)['x'] = getattr(f, 'x', 0) + 1; return f.x",
        "def f():\n globals()['x'] = x = globals().get('x', 0) + 1; return x",
        "def make(x):\n def f():\n  nonlocal x; x += 1; return x\n return f\nf = make(0)",
    ):
        notebook = {"__name__": "__main__"}
        exec(source, notebook)
        if [session.call(notebook["f"]).get() for _ in range(5)] != [1] * 5:
            kept.append(source)
    assert kept == []


def test_an_importable_modules_globals_persist_on_each_worker(session):
    kept = [session.on(1).call(work.Tracked) for _ in range(3)]
    assert session.call(work.Tracked.count).gather() == [0, len(kept)]


def test_a_module_that_workers_lack_can_be_sent_by_value(session, monkeypatch):
    module = type(sys)("sent_by_value")
    exec("x = 1\ndef f(): return x", module.__dict__)
    monkeypatch.setitem(sys.modules, module.__name__, module)
    for _ in range(3):
        with pytest.raises(oarlock.CommandError, match="py_modules"):
            session.call(module.f).get()
    cloudpickle.register_pickle_by_value(module)
    try:
        assert settled(session, module.f) == 1
        module.x = 2
        assert settled(session, module.f) == 2
    finally:
        cloudpickle.unregister_pickle_by_value(module)


@pytest.mark.parametrize("call", ["f", "C().f"])
@pytest.mark.parametrize(
    ("expression", "is_imported"),
    [
        ("xml.dom.minidom", True),
        ("(alias := xml).dom.minidom", True),
        ("(xml if sys else other).dom.minidom", True),
        ("xml.dom, other.minidom", False),
        ("xml, other.dom, other.minidom", False),
    ],
)
def test_a_submodule_is_imported_only_if_the_code_may_reach_it(session, call, expression, is_imported):
    source = f"""
import sys, types, xml.dom.minidom
other = types.SimpleNamespace(dom=1, minidom=2)
def f(self=None): return [{expression}, "xml.dom.minidom" in sys.modules][-1]
class C: f = f
"""
    exec(source, namespace := {"__name__": "__main__"})
    assert settled(session, eval(call, namespace)) == is_imported


def test_a_local_class_makes_a_stateful_object_and_comes_back_as_itself(session):
    class Counter:
        count = 0

        def add(self, step):
            self.count += step
            return self.count

    counter = session.call(Counter)
    assert [session.call(Counter.add, counter, 2).get() for _ in range(4)] == [2, 4, 6, 8]
    assert isinstance(counter.get(), Counter)


def test_fetching_an_instance_leaves_its_class_as_it_was(local):
    cell = {"__name__": "__main__"}
    exec("scale = 1\nclass Model:\n    uses = 0\n    def step(self): return scale", cell)
    model_class, step = cell["Model"], cell["Model"].step
    model = local.call(model_class)
    model_class.uses = 5
    assert type(model.get()) is model_class
    assert (model_class.uses, model_class.step) == (5, step)
    cell["scale"] = 2
    assert local.call(model_class.step, model).get() == model_class().step() == 2
    assert local.call(lambda fresh: fresh.step(), local.call(model_class)).get() == 2


def test_a_traceback_shows_the_file_and_line_of_a_function_sent_by_value(local):
    def divide(by):
        return 1 / by

    with pytest.raises(oarlock.CommandError, match=r'functions.py", line \d+, in divide\n +return 1 / by'):
        local.call(divide, 0).get()


def test_a_scripts_object_that_travels_only_by_name_gets_a_remedy(local, monkeypatch):
    script = sys.modules["__main__"]
    monkeypatch.setattr(script, "cached", None, raising=False)
    exec("cached = cache(lambda: 1)", {"__name__": "__main__", "cache": functools.cache}, vars(script))
    script.cached.__qualname__ = "cached"
    with pytest.raises(oarlock.CommandError, match="Move it to a module"):
        local.call(script.cached).get()


def test_thousands_of_functions_are_never_mixed_up(session):
    functions = [functools.partial(int, n) if n % 7 == 0 else (lambda n=n: n) for n in range(2500)]
    futures = [session.call(each).fetch() for _ in range(2) for each in functions for _ in range(2)]
    assert [future.result(60) for future in futures] == [n for n in range(2500) for _ in range(2)] * 2


def test_plain_arguments_keep_their_exact_types_and_values(session):
    class Number(int):
        pass

    values = [None, True, 1, 1.0, -0.0, 1 << 200, float("nan"), "", "é\udc80\0", b"", b"\0", (), Number(1)]
    for value in [*values, bytearray(b"a"), 1j, ...] * 2:
        result = session.call(max, [], default=value).get(), session.put(value).get()
        assert [(type(each), repr(each)) for each in result] == [(type(value), repr(value))] * 2


def test_functions_that_capture_large_values_do_not_pile_up(session):
    def capturing(blob):
        return lambda: len(blob)

    processes = [Process(os.getpid()), Process(session.members[0].pid)]
    before = [process.memory_bytes() for process in processes]
    for n in range(100):
        assert settled(session, capturing(bytes([n]) * (4 << 20))) == 4 << 20
    grown = [process.memory_bytes() - start for process, start in zip(processes, before, strict=True)]
    assert max(grown) < 100 << 20


def test_identity_holds_among_a_function_and_its_arguments(session):
    exec("xs = []\ndef g(): pass\ndef f(h, ys): return h is g, ys is xs", script := {"__name__": "__main__"})
    assert [session.call(script["f"], script["g"], script["xs"]).get() for _ in range(3)] == [
        (True, True)
    ] * 3


def test_a_sentinel_is_the_same_object_in_every_command(session):
    missing = object()
    held = session.put([missing])
    for _ in range(3):
        session.send(len, [object() for _ in range(1500)])
    assert session.call(lambda held: held[0] is missing, held).get()
    assert held.get()[0] is missing


def test_a_wrapper_that_equals_a_function_is_not_taken_for_it(session):
    class Doubled:
        __hash__, __eq__ = lambda _: hash(abs), lambda *_: True

        def __call__(self, x):
            return 2 * abs(x)

    assert [session.call(fn, -21).get() for fn in (abs, abs, Doubled())] == [21, 21, 42]


@pytest.mark.parametrize("draw", [random.random, random.gauss, np.random.rand, np.random.normal])
def test_a_librarys_random_state_stays_on_each_worker(session, draw):
    calls = [(draw,), (lambda: draw(),), (functools.partial(draw),), (operator.call, draw)]
    assert len({each for call in calls * 2 for each in session.call(*call).gather()}) == 16


def test_a_name_is_looked_up_on_the_worker_at_each_call(tmp_path, monkeypatch):
    (tmp_path / "patched_kernels.py").write_text(
        "version = 1\n"
        "def forward(): return 1\n"
        "class Model:\n"
        "    @classmethod\n"
        "    def make(cls): return version\n"
        "class Timed:\n"
        "    def __init__(self, f): __import__('functools').update_wrapper(self, f); self.calls = 0\n"
        "    def __call__(self): self.calls += 1; return self.calls\n"
        "@Timed\n"
        "def counted(): pass\n"
        "def patch():\n"
        "    global forward, version\n"
        "    forward, version = lambda: 2, 2\n"
    )
    monkeypatch.syspath_prepend(tmp_path)
    kernels = importlib.import_module("patched_kernels")
    forward = kernels.forward
    with oarlock.Session(1) as session:
        functions = [forward, lambda: forward(), kernels.Model.make]
        assert [session.call(fn).get() for fn in functions * 3] == [1] * 9
        session.send(kernels.patch)
        assert [session.call(fn).get() for fn in functions] == [2] * 3
        assert [session.call(kernels.counted).get() for _ in range(2)] == [1, 2]
        # Here the name now means something else, so the function travels as it is.
        kernels.patch()
        assert session.call(forward).get() == 1


@pytest.mark.parametrize(
    ("change", "expected"),
    [
        ("abs = str", ("-2", "math", None, {}, {})),
        ("import cmath as math", (2, "cmath", None, {}, {})),
        ("math = int", (2, "int", None, {}, {})),
        ("look.__doc__ = 'new'", (2, "math", "new", {}, {})),
        ("look.tag = 1", (2, "math", None, {"tag": 1}, {})),
        ("look.__annotations__['x'] = int", (2, "math", None, {}, {"x": int})),
    ],
)
def test_a_function_that_captured_nothing_is_looked_at_again_in_each_call(session, change, expected):
    script = {"__name__": "__main__"}
    source = """
        import math, sys
        def look():
            import gc
            me = next(each for each in gc.get_referrers(sys._getframe().f_globals) if callable(each))
            return abs(-2), math.__name__, me.__doc__, vars(me), me.__annotations__
    """
    exec(textwrap.dedent(source), script)
    for _ in range(4):
        assert session.call(script["look"]).get() == (2, "math", None, {}, {})
    exec(change, script)
    for _ in range(4):
        assert session.call(script["look"]).get() == expected


@pytest.mark.parametrize("how", ["by name", "as a global"])
def test_a_stream_waits_for_a_module_that_another_is_importing(how, gate, tmp_path, monkeypatch):
    (tmp_path / "slow_import.py").write_text(
        textwrap.dedent(f"""
            import os, tests.support.work
            def answer():
                return LAST
            if os.getpid() != {os.getpid()}:
                tests.support.work.Gate({str(tmp_path / "gate")!r}).wait()
            LAST = 42
        """)
    )
    monkeypatch.syspath_prepend(tmp_path)
    monkeypatch.delitem(sys.modules, "slow_import", raising=False)  # The other case's file.
    module = importlib.import_module("slow_import")
    function = module.answer if how == "by name" else eval("lambda: module.answer()", {"module": module})
    with oarlock.Session(1) as session:
        first = session.call(function)
        until(lambda: gate.reached)
        second = session.stream().call(function)
        with contextlib.suppress(TimeoutError):
            second.get(timeout_s=0.5)
        gate.open()
        assert (first.get(), second.get()) == (42, 42)
