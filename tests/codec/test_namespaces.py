"""A command's methods read the variables that it captured."""

import gc
import sys
from concurrent.futures import ThreadPoolExecutor

import pytest

import oarlock
from tests.codec.scripts import run
from tests.support.processes import until

SCRIPT = """
    import asyncio
    SCALE, SCRATCH, CALLS = 1, [], 0
    def relu(x): return max(x, 0)
    def descend(depth): return Layer().descend(depth - 1) if depth else SCALE
    class Layer:
        def read(self, activation, wait=int):
            SCRATCH.append(len(SCRATCH))
            wait()
            return activation is relu, SCALE, SCRATCH
        async def read_later(self, activation, wait):
            await asyncio.sleep(0)
            return self.read(activation, wait)
        def descend(self, depth): return descend(depth)
        def count(self):
            global CALLS
            CALLS += 1
            globals()["SCALE"] = 7
            return CALLS, SCALE
    def rescale(layer):
        global SCALE
        SCALE = 9
        return Layer.descend(layer, 0), layer.read(relu)[1]
"""


class Unpickled:
    """Calls a function as it is unpickled."""

    def __init__(self, function):
        self.function = function

    def __reduce__(self):
        return self.function, ()


@pytest.fixture(scope="module")
def session():
    with oarlock.Session(2) as opened:
        yield opened


LOCAL = """
    import asyncio, functools, inspect
    def traced(function):
        @functools.wraps(function)
        def wrapper(*args, **kwargs): return function(*args, **kwargs)
        return wrapper
    def make():
        scale, calls = 1, 0
        def relu(x): return max(x, 0)
        class Base:
            def scale(self): return scale
        class Layer(Base):
            def read(self, activation, wait=int, scratch=[], *, same=relu):
                nonlocal calls
                calls += 1
                scratch.append(len(scratch))
                wait()
                return activation is relu is same is self.act, super().scale(), scratch, self.calls()
            async def read_later(self, activation, wait):
                wait()
                await asyncio.sleep(0)
                return self.read(activation) if activation is relu else None
            @traced
            def read_traced(self, activation, wait):
                wait()
                return self.read(activation) if activation is relu else None
            @property
            def act(self): return relu
            def calls(self): return calls
        def set_scale(value):
            nonlocal scale
            scale = value
        return Layer, relu, set_scale
    def describe(cls):
        return list(inspect.signature(cls.read).parameters), inspect.iscoroutinefunction(cls.read_later)
"""


@pytest.mark.parametrize("method", ["read", "read_later", "read_traced"])
def test_a_later_call_does_not_replace_the_closure_or_defaults_of_a_running_method(session, gate, method):
    cls, relu, set_scale = run(LOCAL)["make"]()
    layer = session.call(cls)
    slow = session.on(0).call(getattr(cls, method), layer, relu, gate.wait)
    until(lambda: gate.reached)
    set_scale(2)
    later = session.call(cls.read, layer, relu)
    session.on(1).call(int).get()
    gate.open()
    assert later.gather() == [(True, 2, [0], 1)] * 2
    assert slow.get() == (True, 1, [0], 1)
    assert session.call(lambda layer: (layer.scale(), layer.calls()), layer).gather() == [(2, 1)] * 2


def test_a_method_can_be_inspected_changed_and_returned(session):
    script = run(LOCAL)
    cls, relu, _ = script["make"]()
    for cls.extra in range(4):
        assert session.call(script["describe"], cls).get() == script["describe"](cls)
        assert session.call(cls().read, relu).get() == (True, 1, [0], 1)
        assert session.call(lambda cls: cls.calls, cls).get()(None) == 0
        assert type(session.call(cls).get()) is cls


def test_a_stream_that_opens_while_a_command_runs_sees_its_globals(gate):
    script = run("""
        WORD = "old"
        def helper(): return WORD
        class Layer:
            def word(self, wait=int): return wait() or helper()
    """)
    with oarlock.Session(1) as session:
        layer = session.call(script["Layer"])
        script["WORD"] = "new"
        slow = session.call(script["Layer"].word, layer, gate.wait)
        until(lambda: gate.reached)
        assert session.stream().call(lambda layer: layer.word(), layer).get() == "new"
        gate.open()
        assert slow.get() == "new"


def test_assignments_to_globals_are_seen(session):
    script = run(SCRIPT)
    cls = script["Layer"]
    layer = session.call(cls)
    layer.get()
    assert session.call(script["rescale"], layer).get()[1] == 9
    script = run(SCRIPT)
    for _ in range(2):
        assert session.call(script["Layer"].count, None).get() == (1, 7)


def test_a_subset_restores_a_global_that_a_call_for_all_changed(session):
    script = run("""
        SCALE = 1
        class Layer:
            def scale(self): return SCALE
    """)
    scale, layer = script["Layer"].scale, session.call(script["Layer"])
    for script["SCALE"], target in ((1, session.on(0)), (2, session), (1, session.on(0))):
        target.call(scale, layer).gather()
        session.sync()
    assert session.call(lambda layer: layer.scale(), layer).gather() == [1, 1]


def test_two_local_classes_share_a_variable_of_the_function_that_made_them(session):
    writer, reader = run("""
        def make(count):
            class Writer:
                def add(self):
                    nonlocal count
                    count += 1
            class Reader:
                def read(self): return count
            return Writer, Reader
    """)["make"](5)
    for _ in range(2):
        pair = session.call(lambda *classes: [cls() for cls in classes], writer, reader)
        for expected in (6, 7):
            assert session.call(lambda pair: pair[0].add() or pair[1].read(), pair).gather() == [expected] * 2


def test_a_builtin_is_no_longer_hidden_once_the_script_deletes_its_global(session):
    script = run("""
        class Layer:
            def size(self): return abs(-2)
    """)
    cls = script["Layer"]
    for cls.version in range(2):
        script["abs"] = str
        assert session.call(cls.size, None).get() == "-2"
        del script["abs"]
        cls.version += 10
        assert session.call(cls.size, None).get() == 2


def test_a_method_whose_code_is_replaced_in_place_runs_the_new_code(session):
    cls = run("""
        class Layer:
            def size(self, seen=[]): return 0
    """)["Layer"]
    for number in range(5):
        cls.size.__code__ = eval(f"lambda self, seen: {number}").__code__
        assert session.call(cls.size, None).get() == number


def test_code_that_is_replaced_inside_a_descriptor_runs_too(session):
    cls = run("""
        class Layer:
            static, bound = staticmethod(lambda _=0: 0), classmethod(lambda _: 0)
            size, cached = property(lambda _: 0), functools.cached_property(lambda _: 0)
    """)["Layer"]
    inside = cls.static, cls.bound.__func__, cls.size.fget, cls.cached.func
    for count, function in enumerate(inside):
        for changed in (count, count + 1):
            got = session.call(
                lambda each: [each.static(), each.bound(), each.size, each.cached], cls()
            ).get()
            assert got == [1] * changed + [0] * (4 - changed)
            function.__code__ = (lambda _: 1).__code__


REPLACED = """
    class Model:
        def step(self): return 0
    def version(number):
        class Helper:
            def value(self): return number
        def step(self, zero=[0], *, none=[]): return Helper().value() + zero[0] + len(none) + NEW[0]
        return step
    def serve(model, last):
        while model.step() != last: pass
"""


def test_a_method_can_be_replaced_again_and_again_while_a_thread_calls_it():
    script = run(REPLACED, NEW=[0])
    with oarlock.Session(1) as session:
        model, pool = session.call(script["Model"]), session.call(ThreadPoolExecutor)
        session.send(sys.setswitchinterval, 1e-5)
        served = session.call(lambda pool, *job: pool.submit(*job), pool, script["serve"], model, 150)
        for number in range(1, 151):
            script["Model"].step = script["version"](number)
            session.call(id, script["Model"]).get()
        assert session.call(lambda served: served.result(), served).get() is None


def test_a_method_is_not_freed_while_its_class_still_offers_it(session):
    """The interpreter runs the callbacks of the old method's weak references before it clears its caches."""
    script = run("""
        import weakref
        class Model:
            def step(self): return 1
        def watch(model):
            seen = model.seen = [model.step()]
            model.watcher = weakref.ref(type(model).step, lambda _: seen.append(model.step()))
    """)
    model = session.call(script["Model"])
    session.send(script["watch"], model)
    script["Model"].step = lambda self: 2
    assert session.call(lambda model, _: model.seen, model, script["Model"]).get() == [1, 2]


def test_a_closure_that_a_decorated_method_made_sees_later_changes(session):
    run(
        """
        def traced(function):
            @functools.wraps(function)
            def wrapper(*args): return function(*args)
            return wrapper
        class Layer:
            @traced
            @traced
            def __init__(self): self.hook = lambda: GAIN
        GAIN = 1
        layer = s.call(Layer)
        for GAIN in (2, 3):
            assert s.call(lambda layer, _: layer.hook(), layer, Layer).get() == GAIN
        """,
        s=session,
    )


@pytest.mark.parametrize("streams", [1, 2])
def test_a_new_class_shares_no_cell_with_a_dead_one_whose_address_it_took(streams):
    def make(number):
        class Model:
            def value(self):
                return number

        return Model

    with oarlock.Session(1) as session:
        for _ in range(streams - 1):
            session.stream()
        builders, models = [run("def build(cls): return cls()")["build"] for _ in range(30)], []
        for number, build in enumerate(builders):
            models.append(session.call(build, make(number)))
            gc.collect()
        assert session.call(lambda *models: [each.value() for each in models], *models).get() == [*range(30)]
