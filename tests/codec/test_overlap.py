"""Streams that change nothing overlap, so a lasting loop on one of them holds up no other."""

import asyncio
import contextlib
import sys
import time
from concurrent.futures import ThreadPoolExecutor
from functools import partial

import pytest

import oarlock
from oarlock._controller.commands import sequencer, shared_state
from tests.codec.scripts import run
from tests.codec.test_hints import living
from tests.support import work
from tests.support.held_back import held_back
from tests.support.processes import until

ORDINARY = """
    import logging, math, pathlib, re, time
    from random import random
    @dataclass(frozen=True)
    class Config:
        width: int = 4
    @dataclass
    class Request:
        tokens: list = field(default_factory=list)
    class Mode(enum.Enum):
        FAST = 1
    Pair = collections.namedtuple("Pair", "a b")
    SCALE, SHAPE, KIND, CONFIG = 2, (1, 0.5), np.dtype("f4"), Config()
    LOG, WEIGHTS = logging.getLogger("model"), session.put([3])
    OTHERS = re.compile("a"), pathlib.Path("."), Pair(1, 2), frozenset("ab"), Mode.FAST
    OTHERS += np.float32(1), object()
    def even(n): return not n or odd(n - 1)
    def odd(n): return bool(n) and even(n - 1)
    def scaled(x, by=1, *, kind=int): return kind(math.fabs(x) * SCALE * by)
    @contextlib.contextmanager
    def logged():
        yield LOG.debug("%s", (SHAPE, KIND, OTHERS, random()))
    def traced(function):
        @functools.wraps(function)
        def wrapper(*args): return function(*args)
        return wrapper
    class Model:
        is_stopped, sizes = False, [1]
        @traced
        def step(self, request, scale=scaled):
            with logged():
                return scale(len(Request(request.tokens).tokens)) + even(2) + CONFIG.width + WEIGHTS[0]
        def is_own(self, function, config): return function is scaled and config is CONFIG
        def loop(self):
            while not self.is_stopped: time.sleep(0.001 * self.step(Request()))
        def stop(self): self.is_stopped = True
    def step_and_scale(model): return scaled(Model.step(model, Request([0])))
"""


@pytest.fixture
def session():
    with oarlock.Session(2, command_timeout_s=20) as opened:
        yield opened


@pytest.mark.parametrize(
    "start", ["by its method", "by a ref alone", "before the stream opens", "with a change"]
)
def test_ordinary_commands_run_beside_a_loop_that_the_last_of_them_stops(session, caplog, start):
    script = run(ORDINARY, session=session)
    cls, request = script["Model"], script["Request"]([0])
    model = session.call(cls)
    if start == "before the stream opens":
        loop, other = session.call(cls.loop, model), session.stream()
    else:
        other = session.stream()
        if start == "with a change":
            session.sync()
            script["SHAPE"], cls.sizes = (), []
        loop = session.call((lambda model: model.loop()) if "ref" in start else cls.loop, model)
    for target in (other, other.on(1), session.stream()):
        assert target.call(cls.step, model, request).get() == 10
        assert target.call(cls.step, model, target.put(request)).get() == 10
        assert target.call(script["step_and_scale"], model).get() == 20
        assert target.call(cls.is_own, model, script["scaled"], script["CONFIG"]).get()
    assert other.call(cls.step, other.scatter([cls(), cls()]), request).gather() == [10, 10]
    other.send(cls.stop, model)
    assert loop.gather() == [None, None]
    assert start == "with a change" or "overlap" not in caplog.text


def test_a_new_class_behind_one_streams_backlog_holds_up_no_other(session, gate):
    script, late = run(ORDINARY, session=session), session.stream()
    late.send(gate.wait)
    late.send(script["Model"])
    assert session.call(script["Model"]().step, script["Request"]()).get() == 8
    gate.open()


def test_no_stream_meets_a_helper_that_another_is_still_unpickling(session):
    script = run("""
        import sys
        def descend(depth): return Layer().descend(depth - 1) if depth else 1
        class Layer:
            def __init__(self): sys.setswitchinterval(1e-6)
            def descend(self, depth): return descend(depth)
    """)
    layer, streams = session.call(script["Layer"]), [session.stream() for _ in range(4)]
    for _ in range(500):
        session.send(lambda layer: layer.descend(30), layer)
        for stream in streams:
            stream.send(script["descend"], 30)
    assert {stream.call(script["descend"], 30).get() for stream in streams} == {1}
    session.sync()


@pytest.mark.parametrize("use", ["TABLE.append(0)", "helper()", "global TABLE; TABLE = 0"])
def test_the_log_says_once_why_commands_stop_overlapping(session, caplog, use):
    source = (
        f"TABLE = {0 if 'global' in use else []}\ndef helper(): TABLE\nclass Model:\n def step(self): {use}"
    )
    step = run(source)["Model"].step
    session.call(step, None).get()
    assert not caplog.records
    for stream in (session.stream(), session) * 3:
        stream.call(step, None).get()
    (message,) = caplog.messages
    assert ("'helper'" if "helper" in use else "'TABLE'") in message and "to a module" in message


def loop_with_progress(stop, ranks=None):
    while not (oarlock.group(ranks) if ranks else oarlock).allreduce(len(stop)):
        pass


@pytest.mark.parametrize("barrier", ["exclusive", "a change"])
def test_a_barrier_behind_a_loop_that_only_a_later_command_stops_names_both(barrier):
    """No caller waits for a loop on only some ranks, so a change gets behind it."""
    cls = run("class Model: scale = 1")["Model"]
    with oarlock.Session(3, command_timeout_s=2) as session:
        other, stop = session.stream(), session.put([])
        session.call(cls).get()
        if barrier == "exclusive":
            loop = other.call(loop_with_progress, stop)
            with session.exclusive():
                stopping = session.call(list.append, stop, 1)
        else:
            loop = other.on([0, 1]).call(loop_with_progress, stop, [0, 1])
            cls.scale = 2
            stopping = session.call(list.append, stop, cls)
        with pytest.raises(
            oarlock.WorkerStuck, match=f"command {loop.command} of stream 1 did not end"
        ) as raised:
            stopping.get(timeout_s=30)
    assert f"could not start command {stopping.command} of stream 0" in str(raised.value)


def test_a_barrier_waits_out_a_backlog_that_is_longer_than_the_timeout():
    with oarlock.Session(1, command_timeout_s=2) as session:
        other = session.stream()
        for _ in range(30):
            other.send(time.sleep, 0.1)
        with session.exclusive():
            assert session.call(int).get() == 0


@pytest.fixture
def impatient(monkeypatch):
    """Call it once all commands that should end have."""
    return partial(monkeypatch.setattr, shared_state, "LASTING_S", 0.3)


READER = "SCALE = {}\nclass Model:\n def scale(self): return SCALE\n def run(self, f, *args): return f(*args)"


@pytest.mark.parametrize("caller", ["thread", "task"])
@pytest.mark.parametrize("new", [2, [2]])
def test_a_change_behind_a_new_loop_is_refused_and_the_session_lives(session, impatient, new, caller):
    script = run(READER.format(1))
    other, stop, model = session.stream(), session.put([]), session.call(cls := script["Model"])
    other.call(id, stop).gather()
    impatient()
    loop, script["SCALE"] = other.call(loop_with_progress, stop), new
    with pytest.raises(oarlock.Refused, match=f"change of 'SCALE'.* command {loop.command} of stream 1"):
        session.send(cls) if caller == "thread" else asyncio.run(session.aio.send(cls))
    assert session.call(lambda model: model.scale(), model).gather() == [1, 1]
    session.send(list.append, stop, 1)
    loop.gather()
    assert session.call(cls.scale, model).gather() == [new, new]


def test_a_change_behind_an_old_command_on_some_ranks_is_refused(session, gate, monkeypatch):
    script = run(READER.format(1))
    other, model = session.stream(), session.call(cls := script["Model"])
    slow = other.on(0).call(gate.wait)
    until(lambda: session._streams.shared._running.get(1, [0])[0] == slow.command)
    monkeypatch.setattr(shared_state, "LASTING_S", 0)
    script["SCALE"] = 2
    with pytest.raises(oarlock.Refused, match=f"change of 'SCALE'.* command {slow.command} of stream 1"):
        session.send(cls)
    gate.open()
    slow.get()
    session.sync()
    assert session.call(cls.scale, model).gather() == [2, 2]


def test_a_change_that_waits_for_a_loop_does_not_hold_back_the_command_that_stops_it(session):
    script = run(READER.format(1))
    stop, model = session.put([]), session.call(script["Model"])
    session.stream().send(loop_with_progress, stop)
    script["SCALE"] = 2
    scales = held_back(session.call, script["Model"].scale, model)
    session.send(list.append, stop, 1)
    assert scales.result() == [2, 2]


def test_a_call_behind_a_lasting_command_that_runs_alone_is_refused_unless_it_means_to_wait(
    session, gate, impatient
):
    def patiently(*arguments):
        with session.busy(60):
            return third.call(*arguments)

    def after_a_free(*arguments):
        spare.clear()
        return session.call(*arguments)

    spare = [session.call(int)]
    cls, other, third = run(READER.format([]))["Model"], session.stream(), session.stream()
    slow = other.call(cls.run, session.call(cls), gate.wait)
    until(lambda: session._streams.shared._running.get(1, [0])[0] == slow.command)
    impatient()
    with pytest.raises(oarlock.Refused, match=f"'SCALE'.* command {slow.command} of stream 1.* a module"):
        session.call(int)
    later = [held_back(after_a_free, bool, slow), held_back(patiently, bool)]
    gate.open()
    assert [each.result() for each in later] == [[False, False]] * 2


def test_the_first_copy_of_a_mutable_variable_holds_up_no_other_stream(session):
    model, stop = run(READER.format([]))["Model"](), session.put([])
    loop = session.stream().call(model.run, loop_with_progress, stop)
    session.send(list.append, stop, 1)
    assert loop.gather() == [None, None]


def test_a_change_does_not_wait_for_a_stage_whose_partner_comes_later(session):
    cls, streams = run(READER.format([]))["Model"], [session.stream(), session.stream()]
    model = session.call(cls)
    for stream in streams:
        stream.on(0).send(cls.run, model, lambda: oarlock.send(bytes(8 << 20), to=1, tag=1))
    received = [stream.on(1).call(cls.run, model, lambda: len(oarlock.recv(0, tag=1))) for stream in streams]
    assert [each.get() for each in received] == [8 << 20] * 2


def sum_with_a_change_between_two_stages(session, step):
    """The sum needs the sender, which is blocked until the second stage runs."""
    script, pipeline = run(READER.format(1)), session.stream()
    model = session.call(cls := script["Model"])
    script["SCALE"] = 2
    with step(pipeline):
        pipeline.on(0).send(lambda: oarlock.send(bytes(8 << 20), to=1))
        total = held_back(session.call, lambda: oarlock.allreduce(cls.scale(model)))
        received = pipeline.on(1).call(lambda: len(oarlock.recv(0)))
    return received.get(), total.result()


def test_a_change_waits_for_another_streams_half_issued_step(session, monkeypatch):
    monkeypatch.setattr(sequencer, "STEP_PATIENCE_S", 60)
    assert sum_with_a_change_between_two_stages(session, oarlock.Stream.step) == (8 << 20, [4, 4])


def test_a_half_issued_step_may_wait_for_another_threads_change(session):
    cls, pipeline = run(READER.format([]))["Model"], session.stream()
    session.send(cls)
    with ThreadPoolExecutor(1) as pool, pipeline.step():
        pipeline.on(0).send(int)
        assert pool.submit(session.call, cls().scale).result(30).get() == []


def test_a_change_on_an_event_loop_does_not_wait_for_another_tasks_step(session, monkeypatch):
    async def step(resumed):
        async with pipeline.step():
            pipeline.on(0).send(int)
            await resumed.wait()

    async def change():
        stepping = asyncio.create_task(step(resumed := asyncio.Event()))
        await asyncio.sleep(0)
        scale = session.call(cls().scale).get()
        resumed.set()
        await stepping
        return scale

    monkeypatch.setattr(sequencer, "STEP_PATIENCE_S", float("inf"))
    cls, pipeline = run(READER.format([]))["Model"], session.stream()
    session.send(cls)
    assert asyncio.run(change()) == []


@pytest.mark.xfail(strict=True, raises=oarlock.WorkerStuck, reason="nothing says that a stage is yet to come")
def test_a_change_may_come_between_stages_that_are_in_no_step():
    with oarlock.Session(2, stall_timeout_s=2) as session:
        assert sum_with_a_change_between_two_stages(session, contextlib.nullcontext) == (8 << 20, [4, 4])


def test_a_librarys_own_folder_and_a_look_at_annotations_wait_for_no_loop(session, monkeypatch, tmp_path):
    cls, stop = run(READER.format(1))["Model"], session.put([])
    loop = session.stream().call(cls().run, loop_with_progress, stop)
    (vendored := tmp_path / "site-packages/library/vendored").mkdir(parents=True)
    monkeypatch.setattr(sys, "path", [*sys.path, str(vendored)])
    assert not cls.__annotations__
    session.send(list.append, stop, cls)
    loop.gather()
    assert str(vendored) in session.call(lambda: sys.path).get()


def test_a_long_command_does_not_keep_the_closures_of_classes_that_come_and_go_beside_it(session, gate):
    def request():
        held = session.call(work.Tracked)

        class Job:
            def run(self):
                return id(held)

        for _ in range(2):
            session.call(Job().run).get()

    session.stream().send(gate.wait)
    until(lambda: gate.reached)
    for _ in range(5):
        request()
    try:
        until(lambda: not living(session))
    finally:
        gate.open()


@pytest.mark.xfail(strict=True, raises=oarlock.Refused, reason="a slow command cannot be told from a loop")
def test_a_change_waits_for_a_command_that_is_only_slow(session, impatient):
    cls = run(READER.format([]))["Model"]
    impatient()
    session.stream().send(cls().run, time.sleep, 2)
    session.send(cls)


@pytest.mark.xfail(strict=True, raises=pytest.fail.Exception, reason="it may be a pipeline's stage")
def test_a_change_behind_a_new_loop_on_some_ranks_is_refused(session, gate):
    cls = run(READER.format([]))["Model"]
    session.send(cls)
    session.stream().on(0).send(gate.wait)
    try:
        with pytest.raises(oarlock.Refused):
            session.send(cls)
    finally:
        gate.open()
