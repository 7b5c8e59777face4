"""All code that works for a command reads the same variables, whichever streams made it and run beside it."""

import gc
import operator
import queue
import sys
import textwrap
import threading

import pytest

import oarlock
from tests.codec.scripts import run
from tests.codec.test_hints import living
from tests.codec.test_namespaces import Unpickled, waits
from tests.support import work
from tests.support.processes import until

SCRIPT = """
import asyncio, cmath, math
from concurrent.futures import ThreadPoolExecutor
TABLE, LIBRARY, COUNT = {"word": "old"}, math, 0
class Layer:
    def __init__(self): self.hook, self.counted = lambda: TABLE.get("word"), lambda: COUNT
    def word(self): return TABLE.get("word")
    def default(self, table=TABLE): return table.get("word")
    def library(self): return "old" if LIBRARY.__name__ == "math" else "new"
    def words(self):
        while True: yield TABLE.get("word")
    def all(self):
        with ThreadPoolExecutor(1) as pool:
            readers = self.hook, self.word, self.default, self.library
            return {each() for each in readers} | {pool.submit(each).result() for each in readers}
    def around(self, wait):
        before = self.all()
        wait()
        return before | self.all() | {TABLE.get("word")}
    async def later(self, wait):
        await asyncio.sleep(0)
        return self.around(wait)
    def count(self):
        SCOPE COUNT
        COUNT += 1
        return self.counted()
class Restored:
    def __init__(self, layer): self.layer = layer
    def __setstate__(self, state): self.seen = state["layer"].hook()
def change(pause=None):
    SCOPE TABLE, LIBRARY
    LIBRARY, TABLE = cmath, {"class": Layer, "pause": pause, "word": "new"}
    Layer.default.__defaults__ = (TABLE,)
    return TABLE
"""


@pytest.fixture(params=["global", "nonlocal"])
def script(request):
    source = SCRIPT.replace("SCOPE", request.param)
    if request.param == "global":
        return run(source)
    return run(f"def make():{textwrap.indent(source, '    ')}    return locals()")["make"]()


@pytest.fixture
def session():
    with oarlock.Session(1) as opened:
        yield opened


def open_stream(session):
    (stream := session.stream()).call(int).get()
    return stream


@pytest.mark.parametrize("how", ["named", "only a ref", "a method as a ref", "a coroutine as a ref"])
@pytest.mark.parametrize("runs_on_first", [True, False])
def test_a_running_command_keeps_its_variables_in_methods_closures_and_threads(
    session, script, gate, how, runs_on_first
):
    cls = script["Layer"]
    layer = session.call(cls)
    streams = [session, open_stream(session)]
    running, changing = streams if runs_on_first else streams[::-1]
    if how == "named":
        slow = running.call(cls.around, layer, gate.wait)
    elif how == "only a ref":
        slow = running.call(lambda layer, wait: layer.around(wait), layer, gate.wait)
    else:
        method = running.call(getattr, layer, "later" if "coroutine" in how else "around")
        slow = running.call(operator.call, method, running.put(gate.wait))
    until(lambda: gate.reached)
    script["change"]()
    assert changing.call(cls.all, layer).get() == {"new"}
    gate.open()
    assert slow.get() == {"old"}
    assert running.call(lambda layer: layer.all(), layer).get() == {"new"}


def test_a_generator_sees_what_another_stream_has_brought(session, script):
    other = open_stream(session)
    words = session.call(script["Layer"].words, None)
    assert session.call(next, words).get() == "old"
    script["change"]()
    assert other.call(lambda words, _: next(words), words, script["Layer"]).get() == "new"
    assert session.call(next, words).get() == "new"


def test_a_closure_that_is_made_during_the_first_overlap_follows_its_variable(session, gate):
    word = "first"

    class Layer:
        def __init__(self, wait=int):
            wait()
            self.hook = lambda: word

    layer = session.call(Layer, gate.wait)
    until(lambda: gate.reached)
    other, word = session.stream(), "second"
    other.call(id, Layer).get()
    gate.open()
    both = session.call(lambda layer: (queue.SimpleQueue(), queue.SimpleQueue()), layer)
    session.send(lambda both: both[0].put(0) or both[1].get(), both)
    other.call(lambda both: both[0].get(), both).get()
    word = "third"
    assert (
        other.call(lambda layer, both, _: (layer.hook(), both[1].put(0))[0], layer, both, Layer).get() == word
    )


def test_a_closure_sees_what_a_method_assigns_on_another_stream(session, script):
    other, layer = open_stream(session), session.call(script["Layer"])
    for stream in (other, session, other):
        assert stream.call(script["Layer"].count, layer).get() == 1
        assert [each.call(lambda layer: layer.count(), layer).get() for each in (session, other)] == [2, 3]


def test_an_older_closure_sees_the_values_of_the_command_that_is_being_unpickled(session, script):
    open_stream(session)
    layer = session.call(script["Layer"])
    script["change"]()
    restored = script["Restored"](layer)
    assert session.call(lambda _, restored: restored.seen, script["Layer"], restored).get() == "new"


def test_a_stream_that_opens_late_never_resumes_a_generator_on_a_half_filled_value(session, script, gate):
    words = session.call(script["Layer"].words, None)
    assert session.call(next, words).get() == "old"
    session.send(len, script["change"](Unpickled(gate.wait)))
    until(lambda: gate.reached)
    word = waits(session.stream().call(next, words))
    gate.open()
    assert word.get() == "new"


def test_a_stream_that_waits_to_open_is_as_patient_as_the_first(gate):
    script = run("TABLE = {}\nclass Layer:\n def table(self): return TABLE")
    with oarlock.Session(2, stall_timeout_s=1) as session:
        script["TABLE"].update(first=script["Layer"], then=Unpickled(lambda: oarlock.rank() and gate.wait()))
        with session.busy(60):
            session.send(len, script["TABLE"])
        until(lambda: gate.reached)
        total = session.stream().call(oarlock.allreduce, 1)
        with pytest.raises(TimeoutError):
            total.get(timeout_s=3)
        gate.open()
        assert total.gather() == [2, 2]


def test_closures_and_generators_that_commands_leave_behind_cost_no_search_of_the_heap(session, script):
    def count_searches():
        gc.disable()
        gc.searches, search = [], gc.get_referrers
        gc.get_referrers = lambda *objects: gc.searches.append(0) or search(*objects)

    other, cls = open_stream(session), script["Layer"]
    for stream in (session, other):  # A cell's first overlap may cost one.
        stream.call(cls).get()
    session.send(count_searches)
    session.sync()
    kept = [each.call(*call) for each in (session, other) * 5 for call in [(cls,), (cls.words, None)]]
    assert session.call(lambda _: len(gc.searches), kept).get() == 0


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


def test_a_method_that_replaces_another_has_its_variables_before_anybody_can_call_it(session, gate):
    script = run(REPLACED)
    model, serving = session.call(script["Model"]), open_stream(session)
    script["NEW"], script["Model"].step = [0], script["version"](5)
    session.send(id, [Unpickled(gate.wait), script["Model"]])
    until(lambda: gate.reached)
    assert serving.call(lambda model: model.step(), model).get() == 5
    gate.open()


def test_a_method_can_be_replaced_again_and_again_while_another_stream_calls_it(session):
    script = run(REPLACED, NEW=[0])
    model, serving = session.call(script["Model"]), open_stream(session)
    session.send(sys.setswitchinterval, 1e-5)
    served = serving.call(script["serve"], model, 150)
    for number in range(1, 151):
        script["Model"].step = script["version"](number)
        session.call(id, script["Model"]).get()
    assert served.get() is None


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
        for GAIN, stream in ((2, s), (3, s.stream())):
            assert stream.call(lambda layer, _: layer.hook(), layer, Layer).get() == GAIN
        """,
        s=session,
    )


LOAD = """
    import time
    FIRST = [0]
    def make():
        second = [0]
        class Layer:
            hooks = ()
            def read(self):
                seen = {FIRST[0], second[0], *(hook() for hook in self.hooks)}
                self.hooks = [*self.hooks[-2:], lambda: second[0]]
                time.sleep(0)
                return seen | {FIRST[0], second[0]}
        def change(number):
            global FIRST
            nonlocal second
            FIRST, second = [number], [number]
        return Layer, change
"""


def test_under_load_each_command_reads_the_variables_of_just_one(session):
    cls, change = run(LOAD)["make"]()
    session.send(sys.setswitchinterval, 1e-5)
    streams = [(stream, stream.call(cls)) for stream in (session, *(session.stream() for _ in range(3)))]
    named, by_ref = [], []
    for number in range(4000):
        change(number)
        stream, layer = streams[number % 2]
        named.append(stream.call(cls.read, layer))
        stream, layer = streams[number % 4]
        by_ref.append(stream.call(lambda layer: layer.read(), layer))
    assert [ref.get() for ref in named] == [{number} for number in range(4000)]
    assert {len(ref.get()) for ref in by_ref} == {1}


def test_a_thread_that_unpickling_starts_sees_the_commands_values(session):
    script = run("""
        from concurrent.futures import ThreadPoolExecutor
        WORD = ["old"]
        class Restored:
            def __getstate__(self): return 1
            def word(self): return WORD[0]
            def __setstate__(self, _):
                with ThreadPoolExecutor(1) as pool:
                    self.seen = pool.submit(self.word).result()
    """)
    session.send(script["Restored"])
    open_stream(session)
    script["WORD"] = ["new"]
    assert session.call(getattr, script["Restored"](), "seen").get() == "new"


def test_a_thread_from_an_earlier_command_does_not_see_a_half_filled_value(session, script, gate):
    def start(layer):
        asked, answers = queue.SimpleQueue(), queue.SimpleQueue()
        threading.Thread(target=lambda: answers.put(asked.get() or layer.word()), daemon=True).start()
        return lambda: asked.put(None) or answers.get()

    other, ask = open_stream(session), session.call(start, session.call(script["Layer"]))
    session.send(len, script["change"](Unpickled(gate.wait)))
    until(lambda: gate.reached)
    assert other.call(ask).get() == "old"
    gate.open()


def test_a_long_command_does_not_keep_the_closures_of_classes_that_come_and_go_beside_it(session, gate):
    def request():
        held = session.call(work.Tracked)

        class Job:
            def run(self):
                return id(held)

        for _ in range(2):
            session.call(Job().run).get()

    open_stream(session).send(gate.wait)
    until(lambda: gate.reached)
    for _ in range(5):
        request()
    try:
        until(lambda: not living(session))
    finally:
        gate.open()
