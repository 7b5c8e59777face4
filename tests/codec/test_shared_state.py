"""What streams share is fixed once they overlap, so a command sees one version of it on every rank."""

import asyncio
import contextlib
import gc
import importlib
import itertools
import random
import sys
import textwrap
import threading
import time
from concurrent.futures import ThreadPoolExecutor

import numpy as np
import pytest

import oarlock
from tests.codec.scripts import run
from tests.codec.test_namespaces import Unpickled
from tests.commands.test_interrupt_sweeps import sweep
from tests.support.held_back import held_back
from tests.support.processes import until

VERSIONS = """
import time
CONSTANT = HELPED = ASSIGNED = 0
TABLE = {"version": 0}
def helper(): return HELPED
def make(cell):
    class Model:
        attribute = 0
        def method(self): return 0
        def read(self, *, default=0):
            return [self.attribute, self.method(), CONSTANT, helper(), cell, default]
    def set_cell(version):
        nonlocal cell
        cell = version
    return Model, set_cell
Model, set_cell = make(0)
class Mutable:
    def read(self): return [TABLE["version"], ASSIGNED]
    def alter(self, version):
        global ASSIGNED
        time.sleep(0.001 * oarlock.rank())
        TABLE["version"] = ASSIGNED = version
CHANGES = [
    lambda version: setattr(Model, "attribute", version),
    lambda version: setattr(Model, "method", lambda self: version),
    lambda version: globals().update(CONSTANT=version),
    lambda version: globals().update(HELPED=version),
    lambda version: setattr(Model.read, "__kwdefaults__", {"default": version}),
    lambda version: TABLE.update(version=version),
    set_cell,
]
def step(objects, *named):
    before = np.array([value for each in objects for value in each.read()])
    total = oarlock.allreduce(before)
    after = np.array([value for each in objects for value in each.read()])
    return {tuple(each.tolist()) for each in (total, oarlock.size() * before, oarlock.size() * after)}
"""


def traffic(script, streams, objects, seed):
    """Makes random changes, and yields calls as a target, its method's name and the arguments."""
    chance = random.Random(seed)
    for _ in range(60):
        stream, rank = chance.choice(streams), chance.randrange(3)
        cls = script["Mutable" if chance.random() < 0.15 else "Model"]
        yield stream.on(rank), "send", time.sleep, chance.random() * 0.004
        yield stream, "call", script["step"], objects, *[cls] * chance.randrange(2)
        chance.choice(script["CHANGES"])(chance.randrange(4))
        other = chance.choice(streams)
        yield chance.choice(
            [
                (other, "send", cls),
                (other.on(rank), "send", cls),
                (other, "put", cls()),
                (other, "scatter", [cls()] * 3),
                (other.on([0, 1]), "send", id, [cls, np.zeros(150_000)]),
                (other, "send", script["Mutable"].alter, None, chance.randrange(4)),
            ]
        )


@pytest.mark.parametrize("callers", ["one thread", "threads", "tasks"])
@pytest.mark.parametrize("seed", range(2))
@pytest.mark.parametrize("has_streams", [False, True])
def test_every_sum_is_of_one_version_whatever_other_callers_change(has_streams, callers, seed):
    refusal = contextlib.suppress(*[oarlock.Refused] * has_streams)

    def open_streams_later(calls):
        """So that they open amid changes."""
        for index, call in enumerate(calls):
            if has_streams and index == 90:
                streams.append(session.stream())
            yield call

    def issue(calls):
        refs = []
        for target, name, *args in calls:
            with refusal:
                refs.append((name, getattr(target, name)(*args)))
        return [ref for name, ref in refs if name == "call"]

    async def issue_from_task(calls):
        refs = []
        for target, name, *args in calls:
            with refusal:
                refs.append((name, await getattr(target.aio, name)(*args)))
            await asyncio.sleep(0)
        return [ref for name, ref in refs if name == "call"]

    async def issue_from_tasks():
        return await asyncio.gather(*map(issue_from_task, plans))

    script = run(VERSIONS)
    with oarlock.Session(3) as session, ThreadPoolExecutor(3) as pool:
        objects = session.put([script["Model"](), script["Mutable"]()])
        streams = [session]
        plans = [open_streams_later(traffic(script, streams, objects, 3 * seed + each)) for each in range(3)]
        if callers == "tasks":
            issued = asyncio.run(issue_from_tasks())
        else:
            issued = list((pool.map if callers == "threads" else map)(issue, plans))
        sums = [set.union(*ref.gather()) for refs in issued for ref in refs]
    assert [each for each in sums if len(each) > 1] == []
    assert len(set.union(*sums)) > (5 if has_streams else 20)


def test_a_class_that_changes_while_a_call_is_captured_gives_all_ranks_one_version():
    class Meanwhile:
        def __reduce__(self):
            script["Model"].attribute = script["CONSTANT"] = 1
            return int, ()

    script = run(VERSIONS)
    with oarlock.Session(2) as session:
        model = session.call(script["Model"])
        session.on(0).send(id, [script["Model"], Meanwhile()])
        first, second = session.call(lambda model: model.read(), model).gather()
    assert first == second


@pytest.mark.parametrize("change", [0, 2])
def test_ctrl_c_never_lets_a_change_reach_only_some_ranks(change):
    source = """
        from tests.codec.test_shared_state import VERSIONS, run
        script, stride = run(VERSIONS), 5 if int(sys.argv[1]) else 41
        with oarlock.Session(2) as session:
            objects = session.put([script["Model"]()])
            for turn in rounds():
                steps = []
                script["CHANGES"][int(sys.argv[1])](turn)
                for issue in (interrupted, lambda call: call()):
                    session.on(1).send(time.sleep, 0.003)
                    steps.append(session.call(script["step"], objects))
                    issue(lambda: session.send(script["Model"]))
                steps.append(session.call(script["step"], objects))
                (_,), (_,), (last,) = (set.union(*each.gather(20)) for each in steps)
                assert max(last) == 2 * turn
    """
    sweep(source, change)


@pytest.mark.parametrize("change", [0, 2])
def test_ctrl_c_never_lets_a_change_pass_beside_another_stream(change):
    source = """
        from tests.codec.test_shared_state import VERSIONS, run
        import contextlib
        script, stride = run(VERSIONS), 5 if int(sys.argv[1]) else 41
        with oarlock.Session(2) as session:
            other, objects = session.stream(), session.put([script["Model"]()])
            def change():
                with contextlib.suppress(oarlock.Refused):
                    other.send(script["Model"])
            for turn in rounds():
                script["CHANGES"][int(sys.argv[1])](turn + 1)
                interrupted(change), change()
                assert other.call(script["step"], objects).gather(20) == [{(0,) * 6}] * 2
    """
    sweep(source, change)


@pytest.mark.parametrize("change", range(7))
def test_a_stream_that_opens_late_waits_for_the_first_streams_changes(change):
    script = run(VERSIONS)
    classes = script["Model"], script["Mutable"]
    with oarlock.Session(2) as session:
        objects = session.put([cls() for cls in classes])
        session.sync()
        session.on(1).send(time.sleep, 0.3)
        script["CHANGES"][change](1)
        session.send(classes[change == 5])
        (total,) = set.union(*session.stream().call(script["step"], objects).gather())
        assert max(total) == 2


WORDS = """
TABLE, WORD = {}, "old"
class Layer:
    def __init__(self): self.nested = lambda: TABLE.get("word")
    def words(self, table=TABLE, *, same=TABLE):
        while True: yield {self.nested(), table.get("word"), same.get("word"), WORD}
class Restored:
    def __getstate__(self): return 1
    def __setstate__(self, _): self.seen = WORD, TABLE["word"]
def change(word, extra=None):
    SCOPE WORD
    WORD = word
    TABLE.update(cls=Layer, extra=extra, word=word)
change("old")
"""


@pytest.fixture(params=["global", "nonlocal"])
def script(request):
    source = WORDS.replace("SCOPE", request.param)
    if request.param == "global":
        return run(source)
    return run(f"def make():{textwrap.indent(source, '    ')}    return locals()")["make"]()


@pytest.fixture(scope="module")
def session():
    with oarlock.Session(1) as session:
        yield session


def test_a_command_that_cannot_be_unpickled_leaves_no_variable_half_filled(session, script):
    layer = session.call(script["Layer"])
    script["change"]("new", Unpickled(len))
    with pytest.raises(oarlock.CommandError, match="takes exactly one argument"):
        session.call(len, script["TABLE"]).get()
    assert session.call(lambda layer: next(layer.words()), layer).get() == {"old"}


def test_a_method_that_runs_during_unpickling_sees_its_commands_values(session, script):
    for word in "ab":
        script["change"](word)
        assert session.call(getattr, script["Restored"](), "seen").get() == (word, word)


def test_a_generator_reads_the_closure_of_the_command_that_resumes_it(session):
    word = "old"

    class Model:
        def words(self):
            while True:
                yield word

    session.call(next, words := session.call(Model().words)).get()
    word = "new"
    assert session.call(lambda words, _: next(words), words, Model).get() == "new"


def test_each_command_has_its_own_attributes_of_a_function_that_a_class_holds(session, gate):
    script = run("""
        def gain(wait=int): return wait() or gain.value
        class Tools:
            first = staticmethod(gain)
        gain.value = 1
    """)
    session.send(script["Tools"])
    slow = session.call(script["gain"], gate.wait)
    until(lambda: gate.reached)
    script["gain"].value = 2
    later = held_back(session.call, script["gain"])
    gate.open()
    assert (slow.get(), later.result()) == (1, [2])


def sum_beside_a_command_that_names(cls, model, session, other):
    """Rank 0 adds its value before that command. Without a barrier, rank 1 adds its own after."""
    session.on(1).send(time.sleep, 0.3)
    total = session.call(lambda model: oarlock.allreduce(model.scale()).item(), model)
    time.sleep(0.1)
    other.call(id, cls).gather()
    return total.get()


class Installed:
    """Loads as 100, once there is a file."""

    def __init__(self, path):
        self.path = path

    def __reduce__(self):
        return int, (Unpickled(self.path.read_text),)


@pytest.mark.parametrize("change", ["Model.library = plugin", "library = plugin"])
def test_a_change_that_no_worker_could_load_is_still_a_change_once_they_can(change, tmp_path, monkeypatch):
    name = f"plugin_{len(change)}"
    (file := tmp_path / f"{name}.py").write_text("e = 100")
    monkeypatch.syspath_prepend(tmp_path)
    script = run(f"""
        import math as library, {name} as plugin
        class Model:
            library = library
            def scale(self): return int(max(self.library.e, library.e))
    """)
    hidden, cls = file.rename(tmp_path / "hidden"), script["Model"]
    with oarlock.Session(2) as session:
        model = session.call(cls)
        exec(change, script)
        with pytest.raises(oarlock.CommandError, match=name):
            session.call(id, cls).gather()
        hidden.rename(file)
        session.call(importlib.invalidate_caches).gather()
        assert sum_beside_a_command_that_names(cls, model, session, session) == 4
        assert sum_beside_a_command_that_names(cls, model, session, session) == 200
    del sys.modules[name]


def test_a_change_that_no_worker_could_load_is_not_tried_again_beside_another_stream(tmp_path, gate):
    cls = run("class Model:\n gain = 1\n def scale(self): return self.gain")["Model"]
    with oarlock.Session(2) as session:
        model = session.call(cls)
        session.send(gate.wait)
        cls.gain = Installed(tmp_path / "gain")
        first, other = session.call(id, cls), session.stream()
        again = held_back(other.call, id, cls)
        gate.open()
        with pytest.raises(oarlock.Refused, match="could not load a change of 'Model'"):
            again.result()
        with pytest.raises(oarlock.CommandError, match="FileNotFoundError"):
            first.gather()
        assert other.call(lambda model: model.scale(), model).gather() == [1, 1]


@pytest.mark.parametrize("method", ["lambda self: NEW", "lambda self, *, new=1: new"])
def test_a_new_methods_variable_is_a_change_though_its_first_call_failed(method):
    script = run("class Model:\n def scale(self): return 0", NEW=1)
    cls = script["Model"]
    with oarlock.Session(2) as session:
        model = session.call(cls)
        cls.scale = eval(method, script)
        with pytest.raises(TypeError, match="cannot pickle"):
            session.call(cls.scale, threading.Lock())
        script["NEW"] = 100
        (cls.scale.__kwdefaults__ or {}).update(new=100)
        with pytest.raises(oarlock.Refused, match="fixed once"):
            session.stream().send(cls)
        assert session.call(lambda model: model.scale(), model).gather() == [1, 1]


@pytest.mark.parametrize("decorator", ["", "@functools.wraps(lambda: 0)"])
def test_an_attribute_that_workers_give_a_helper_stays(decorator):
    cls = run(f"""
        {decorator}
        def helper(): pass
        class Model:
            def __init__(self): helper.gain = 100
            def scale(self): return getattr(helper, "gain", 1)
    """)["Model"]
    with oarlock.Session(2) as session:
        (model := session.call(cls)).gather()
        assert sum_beside_a_command_that_names(cls, model, session, session.stream()) == 200


def test_objects_keep_their_closures_when_later_classes_take_the_memory_of_their_own(session):
    def job(number):
        class Job:
            def value(self):
                return number

        return session.call(eval("lambda cls: cls()", {}), Job)

    jobs = [(job(number), gc.collect())[0] for number in range(20)]
    assert session.call(lambda: [each.value() for each in jobs]).get() == list(range(20))


def test_a_stream_that_opens_late_is_as_patient_with_a_change_as_the_first(gate):
    script = run("TABLE = {}\nclass Layer:\n def table(self): return TABLE")
    with oarlock.Session(2, stall_timeout_s=1) as session:
        session.send(script["Layer"])
        script["TABLE"].update(first=script["Layer"], then=Unpickled(lambda: oarlock.rank() and gate.wait()))
        with session.busy(60):
            session.send(len, script["TABLE"])
        until(lambda: gate.reached)
        total = held_back(session.stream().call, oarlock.allreduce, 1)
        with pytest.raises(TimeoutError):
            total.result(3)
        gate.open()
        assert total.result() == [2, 2]


def test_a_thread_from_an_earlier_command_does_not_see_a_half_filled_value():
    script = run("""
        from concurrent.futures import ThreadPoolExecutor
        class Layer:
            def start(self): Layer.pool = ThreadPoolExecutor(1)
            def word(self): return TABLE.get("word")
            def ask_the_thread(self): return self.pool.submit(self.word).result()
        TABLE = {"class": Layer, "seen": None, "word": "same"}
    """)
    with oarlock.Session(1) as session:
        session.send(script["Layer"]().start)
        script["TABLE"]["seen"] = Unpickled(script["Layer"]().ask_the_thread)
        assert session.call(dict.get, script["TABLE"], "seen").get() == "same"


FIXES = {
    "a second stream": lambda session: session.stream(),
    "a depth": lambda session: session.stream(depth=1),
}
ROUTES = {
    "call": lambda stream, cls: stream.call(cls),
    "some ranks": lambda stream, cls: stream.on(1).send(cls),
    "put": lambda stream, cls: stream.put(cls()),
    "scatter": lambda stream, cls: stream.scatter([cls(), 0]),
    "a push": lambda stream, cls: stream.send(id, [cls, np.zeros(1 << 20)]),
    "aio": lambda stream, cls: asyncio.run(stream.aio.call(cls)),
    "an aio push": lambda stream, cls: asyncio.run(stream.aio.send(id, [cls, np.zeros(1 << 20)])),
}


@pytest.mark.parametrize("fix", FIXES)
def test_each_change_is_refused_once_state_is_fixed_and_the_session_lives(fix):
    with oarlock.Session(2) as session:
        other = FIXES[fix](session)
        for change, route, stream in itertools.product(range(7), ROUTES.values(), (session, other)):
            script = run(VERSIONS)
            cls = script["Mutable" if change == 5 else "Model"]
            objects = session.put([cls()])
            script["CHANGES"][change](1)
            with pytest.raises(oarlock.Refused, match=r"fixed once a session has.*to a module"):
                route(stream, cls)
            (total,) = set.union(*stream.call(script["step"], objects).gather())
            assert not any(total)


@pytest.mark.parametrize("route", ROUTES)
@pytest.mark.parametrize("fix", FIXES)
def test_a_mutable_variable_arrives_once_and_constants_any_number_of_times(fix, route):
    script = run(VERSIONS)
    with oarlock.Session(2) as session:
        other = FIXES[fix](session)
        for stream in [session, other] * 20:
            ROUTES[route](stream, script["Model"])
        ROUTES[route](other, script["Mutable"])
        with pytest.raises(oarlock.Refused, match="fresh copy of the mutable variable"):
            ROUTES[route](other, script["Mutable"])
        session.sync()


def test_a_depth_of_the_sessions_own_fixes_it_too_and_so_a_withdrawal_loses_no_change(gate):
    script = run(VERSIONS)
    with oarlock.Session(2, depth=1) as session:
        session.send(gate.wait)
        assert session.call(script["Model"]).fetch().cancel()
        gate.open()
        objects = session.put([script["Model"]()])
        script["CONSTANT"] = 1
        with pytest.raises(oarlock.Refused, match="'CONSTANT'"):
            session.send(script["Model"])
        assert session.call(script["step"], objects).get() == {(0,) * 6}


@pytest.mark.parametrize("depth", [None, 1])
def test_a_steps_fresh_copy_is_refused_if_a_second_stream_opens_before_it_is_issued(depth):
    table = [0]

    class Model:
        def read(self):
            return table[0]

    with oarlock.Session(2) as session:
        model, table[0] = session.call(Model), 1
        with pytest.raises(oarlock.Refused, match="'table'"), session.step():
            session.send(Model)
            session.stream(depth)
        assert session.call(lambda model: model.read(), model).gather(60) == [0, 0]


@pytest.mark.parametrize("use", ["TABLE.append(0)", "helper()", "global TABLE; TABLE = 0"])
def test_the_refusal_names_each_kind_of_mutable_variable(use):
    source = (
        f"TABLE = {0 if 'global' in use else []}\ndef helper(): TABLE\nclass Model:\n def step(self): {use}"
    )
    step = run(source)["Model"].step
    with oarlock.Session(1) as session:
        session.call(step, None).get()
        for stream in (session.stream(), session) * 3:
            with pytest.raises(oarlock.Refused, match=f"'{'helper' if 'helper' in use else 'TABLE'}'"):
                stream.send(step, None)
