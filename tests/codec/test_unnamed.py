"""What a worker can import is its own, even if the object does not know its name."""

import functools
import importlib
import os
import sys
import textwrap

import pytest

import oarlock

SOURCE = """
    import functools, unnamed_factory
    ROWS = []
    foreign = unnamed_factory.sizer(ROWS)
    bound = functools.partial(len, ROWS)
    def traced(function):
        def wrapper(*args): return function(*args)
        return wrapper
    class Retried:
        def __init__(self, function): self.function = function
        def __call__(self): return self.function()
    def counter(extra=0): return lambda: len(ROWS) + extra
    def add(): ROWS.append(0)
    @traced
    @traced
    def decorated(): return len(ROWS)
    @Retried
    def in_an_object(): return len(ROWS)
    class Table:
        @traced
        def size(): return len(ROWS)
    hook = None
    bare = lambda: len(ROWS)
    def plain(): return lambda: len(ROWS)
    made = plain()
    replaced = counter(1)
    clipped = functools.partial(min, 6, 9)
    chosen = counter()
    def choose(extra):
        global chosen
        chosen = counter(extra)
    BY_NAME = {"half": lambda x: x / 2, "twice": lambda x: x * 2}
    act = BY_NAME.get("half")
    def scaled(function, by): return lambda *args: function(*args) * by[0]
    def two(): return 2
    def plus(extras): return lambda: len(ROWS) + extras["n"]
    with_a_table = plus({"n": 20})
    with_rows = functools.partial(lambda rows, extra: len(rows) + extra, ROWS, 30)
    def once(make):
        made, lock = [], __import__("threading").Lock()
        def get():
            with lock:
                made[:] = made or [make()]
                return made[0]
        return get
    GUARD, OTHER_ROWS = __import__("threading").Lock(), [0] * 5
    locked = functools.partial(lambda lock: lock.locked(), GUARD)
    CHOSEN = ROWS
    def ranked(function):
        rank = __import__("os").environ.get("RANK")
        return lambda: function(rank)
    @ranked
    def own_rank(rank): return rank
    @once
    class Log(list): pass
    @traced
    def three(): return 3
"""


@pytest.fixture
def module(tmp_path, monkeypatch):
    (tmp_path / "unnamed_rows.py").write_text(textwrap.dedent(SOURCE))
    (tmp_path / "unnamed_factory.py").write_text("def sizer(rows): return lambda: len(rows)")
    monkeypatch.syspath_prepend(tmp_path)
    yield importlib.import_module("unnamed_rows")
    del sys.modules["unnamed_rows"], sys.modules["unnamed_factory"]


def test_a_modules_function_uses_the_workers_globals_however_it_was_made(module):
    functions = module.decorated, module.in_an_object, module.Table.size, module.bare, module.made
    functions += module.foreign, module.bound
    with oarlock.Session(1) as session:
        session.send(module.add)
        assert [session.call(each).get() for each in functions * 2] == [1] * 14
        assert session.call(lambda: [each() for each in functions]).get() == [1] * 7


def test_a_function_that_the_program_has_put_in_a_module_travels_by_value(module):
    module.choose(5)
    module.hook, module.replaced = module.counter(7), module.counter(8)
    module.clipped = functools.partial(min, 2, 9)
    functions = module.chosen, module.hook, module.replaced, module.clipped
    with oarlock.Session(1) as session:
        assert [session.call(each).get() for each in functions] == [5, 7, 8, 2]


def test_a_modules_function_from_a_factory_with_a_setting_uses_the_workers_globals(module):
    functions = module.replaced, module.with_a_table, module.with_rows
    with oarlock.Session(1) as session:
        session.send(module.add)
        assert [session.call(each).get() for each in functions] == [2, 21, 31]
        assert session.call(lambda own: own is module.replaced, module.replaced).get()

        class Holder:
            size = staticmethod(module.replaced)

        assert session.call(lambda: Holder.size()).get() == 2


def test_another_function_of_the_module_in_the_same_call_still_has_copies_of_its_globals(module):
    with oarlock.Session(1) as session:
        session.send(module.add)
        for functions in ([module.replaced, module.counter(0)], [module.counter(0), module.replaced]):
            assert session.call(lambda each: sorted(one() for one in each), functions).get() == [0, 2]


def test_a_global_that_a_modules_function_holds_does_not_travel(module):
    with oarlock.Session(1) as session:
        session.call(lambda: module.GUARD.acquire()).get()
        assert session.call(module.locked).get()


def test_a_global_that_only_the_controller_has_assigned_is_not_taken_for_the_workers(module):
    module.CHOSEN = module.OTHER_ROWS
    module.bound = functools.partial(len, module.CHOSEN)
    with oarlock.Session(1) as session:
        with pytest.raises(oarlock.CommandError, match="Assign it here too"):
            session.call(module.bound).get()
        session.send(lambda: setattr(module, "CHOSEN", module.OTHER_ROWS))
        assert session.call(module.bound).get() == 5


def test_a_decorators_state_is_the_workers_own(module):
    log = module.Log
    with oarlock.Session(1) as session:
        assert [session.call(lambda: log().append(0) or len(log())).get() for _ in range(2)] == [1, 2]


def test_a_constant_that_a_decorator_read_at_import_is_each_workers_own(module):
    with oarlock.Session(2) as session:
        assert session.call(module.own_rank).gather() == ["0", "1"]


def test_a_function_that_has_taken_anothers_place_in_its_module_arrives_as_itself(module):
    module.act = module.BY_NAME["twice"]
    with oarlock.Session(1) as session:
        assert session.call(lambda act: act(4), module.BY_NAME["twice"]).get() == 8


@pytest.mark.parametrize(("name", "by"), [("two", (10,)), ("two", [10]), ("three", (10,))])
def test_a_wrapper_that_the_program_has_put_in_a_module_arrives(module, name, by):
    setattr(module, name, wrapper := module.scaled(getattr(module, name), by))
    with oarlock.Session(1) as session:
        assert session.call(wrapper).get() == wrapper()


def test_a_wrapper_with_state_around_a_decorated_function_must_be_on_the_workers_too(module):
    def wrap():
        module.three = module.scaled(module.three, [10])

    wrap()
    with oarlock.Session(1) as session:
        with pytest.raises(oarlock.CommandError, match="Wrap it in both"):
            session.call(module.three).get()
        session.send(wrap)
        assert session.call(module.three).get() == 30


def test_the_environment_is_each_workers_own():
    text, raw = os.environ, os.environb
    with oarlock.Session(2) as session:
        assert session.call(lambda: (text.get("RANK"), raw.get(b"RANK"))).gather() == [
            ("0", b"0"),
            ("1", b"1"),
        ]


def test_a_reloaded_modules_functions_are_found_again(module):
    with oarlock.Session(1) as session:
        session.send(module.add)
        for _ in range(3):
            assert [session.call(each).get() for each in (module.bare, module.foreign, module.bound)] == [
                1
            ] * 3
            importlib.reload(module)
