"""A function means what it meant at the call, however often it has been sent before."""

import functools
import os
import sys

import cloudpickle
import pytest
import rig_work as work
from rig_processes import Process

import oarlock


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
        with pytest.raises(oarlock.CommandError, match="register_pickle_by_value"):
            session.call(module.f).get()
    cloudpickle.register_pickle_by_value(module)
    try:
        assert settled(session, module.f) == 1
        module.x = 2
        assert settled(session, module.f) == 2
    finally:
        cloudpickle.unregister_pickle_by_value(module)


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
