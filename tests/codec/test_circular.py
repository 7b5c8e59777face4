"""A variable that holds a class whose methods use it is stored only once it is whole."""

import sys

import pytest

import oarlock
from tests.codec.scripts import run
from tests.codec.test_namespaces import Unpickled
from tests.codec.test_repeats import warm

RESTORED = """
    VERSION = 0
    class Layer:
        def __init__(self): self.seen = None
        def table(self): return TABLE
        def __setstate__(self, _): self.TABLE, self.seen = "only an attribute", VERSION
    class Reader(Layer):
        def __setstate__(self, _):
            try: self.seen = self.table()["version"]
            except RuntimeError: self.seen = "caught"
    TABLE = {"layer": Layer(), "version": 0}
"""


@pytest.fixture(scope="module")
def session():
    with oarlock.Session(2) as opened:
        yield opened


@pytest.mark.parametrize("method", ["word(self): return table", "word(self, own=table): return own"])
@pytest.mark.parametrize("first", ["table", "class"])
def test_an_earlier_thread_sees_a_whole_closure_or_default(session, method, first):
    script = run(f"""
        from concurrent.futures import ThreadPoolExecutor
        def make():
            table = dict()
            class Layer:
                def start(self): Layer.pool = ThreadPoolExecutor(1)
                def {method}.get("word")
                def ask_the_thread(self): return self.pool.submit(self.word).result()
            class Other(Layer): pass
            table.update(other=Other, seen=None, word="same")
            return Layer, table
    """)
    layer, table = script["make"]()
    session.send(layer().start)
    table["seen"] = Unpickled(layer().ask_the_thread)
    named = table if first == "table" else layer
    assert session.call(lambda _, table: table["seen"], named, table).gather() == ["same"] * 2


@pytest.mark.parametrize("ranks", [[0, 1], [0]])
@pytest.mark.parametrize("first", ["TABLE", "TABLE['layer']", "Layer"])
def test_an_object_inside_it_is_restored_with_its_own_calls_variables(session, first, ranks):
    script = run(RESTORED)
    layer = session.call(script["Layer"])
    script["VERSION"] = 1
    session.on(ranks).send(id, eval(first, script))
    assert session.call(lambda layer: layer.table()["layer"].seen, layer).gather() == [1, 1]


def test_only_an_object_outside_it_may_read_it_while_being_restored(session):
    script, tracer = run(RESTORED), session.call(lambda: id(sys.gettrace())).get()
    for version in (0, 1):
        script["TABLE"]["version"] = version
        assert session.call(getattr, script["Reader"](), "seen").get() == version
    script["TABLE"]["reader"] = script["Reader"]()
    with pytest.raises(oarlock.CommandError, match=r"Layer.table .* 'TABLE'.* Move its class to a module"):
        session.call(len, script["TABLE"]).get()
    assert session.call(lambda: id(sys.gettrace())).get() == tracer


def test_a_repeated_call_with_a_registry_of_classes_is_not_pickled_whole(session):
    script = run("""
        class Base:
            def names(self): return list(REGISTRY)
        class Other(Base): pass
        REGISTRY = {"base": Base, "other": Other}
        def names(): return Base().names()
    """)
    assert warm(lambda: session.call(script["names"])) == ["base", "other"]


def test_a_table_of_functions_that_do_not_use_it_is_not_circular(session):
    script = run("""
        CALLS, ACTIONS = 0, {"double": lambda x: 2 * x + CALLS}
        class Layer:
            def __getstate__(self): return "double"
            def __setstate__(self, name): self.action = ACTIONS[name]
            def is_first(self): return self is LAYERS[CALLS - 1]
        LAYERS = [Layer()]
        def step():
            global CALLS
            CALLS += 1
            return LAYERS[0].action(3), LAYERS[0].is_first(), list(ACTIONS)
    """)
    assert session.call(script["step"]).get() == (7, True, ["double"])


@pytest.mark.parametrize("scope", ["global default", "pass"])
@pytest.mark.parametrize("other_names", [0, 300])  # Past 255, an instruction has a prefix.
def test_a_hook_is_refused_only_if_it_reaches_the_variable(session, scope, other_names):
    script = run(f"""
        def make():
            {scope}
            class Config:
                def __init__(self, size=None):
                    if size == "never": return [{", ".join(f"self.a{n}" for n in range(other_names))}]
                    self.size = default.size if size is None else size
                def __reduce__(self): return Config, (self.size,)
            default = Config(4)
            return default
    """)
    default = script["make"]()
    for default.size in (5, 6):
        assert session.call(lambda default: type(default)().size, default).gather() == [default.size] * 2
    default.size = None
    with pytest.raises(oarlock.CommandError, match="uses 'default', which is not whole"):
        session.call(id, default).get()


@pytest.mark.parametrize("make", ["helper", "Options"])
def test_a_new_constant_that_names_its_class_is_never_seen_unfilled(session, make):
    script = run("""
        import sys
        class Model:
            def watch(self):
                self.seen = set()
                sys.setprofile(self.look)  # At each call and return, as a thread might.
            def look(self, *_):
                try: self.seen.add(current())
                except NameError as error: self.seen.add(str(error))
        def helper(size): return lambda: Model and size
        @dataclass(frozen=True)
        class Options:
            size: int = -1
            model: type = Model
            def __call__(self): return self.size
    """)
    script["current"] = script[make](0)
    session.send(script["Model"].watch, model := session.call(script["Model"]))
    for size in range(1, 5):
        script["current"] = script[make](size)
        session.send(id, script["current"])
    assert session.call(lambda model: sys.setprofile(None) or model.seen, model).get() == {*range(5)}
