"""Streams that change nothing overlap, so a lasting loop on one of them holds up no other."""

import sys
import time

import pytest

import oarlock
from tests.codec.scripts import run
from tests.codec.test_hints import living
from tests.support import work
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
    "start", ["by its method", "by a ref alone", "before the stream opens", "after a change"]
)
def test_ordinary_commands_run_beside_a_loop_that_the_last_of_them_stops(session, start):
    script = run(ORDINARY, session=session)
    cls, request = script["Model"], script["Request"]([0])
    model = session.call(cls)
    if start == "before the stream opens":
        loop, other = session.call(cls.loop, model), session.stream()
    else:
        if start == "after a change":
            script["SHAPE"], cls.sizes = (), []
            session.send(cls)
        other = session.stream()
        loop = session.call((lambda model: model.loop()) if "ref" in start else cls.loop, model)
    for target in (other, other.on(1), session.stream()):
        assert target.call(cls.step, model, request).get() == 10
        assert target.call(cls.step, model, target.put(request)).get() == 10
        assert target.call(script["step_and_scale"], model).get() == 20
        assert target.call(cls.is_own, model, script["scaled"], script["CONFIG"]).get()
    assert other.call(cls.step, other.scatter([cls(), cls()]), request).gather() == [10, 10]
    other.send(cls.stop, model)
    assert loop.gather() == [None, None]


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


def loop_with_progress(stop, ranks=None):
    while not (oarlock.group(ranks) if ranks else oarlock).allreduce(len(stop)):
        pass


def test_a_barrier_behind_a_loop_that_only_a_later_command_stops_names_both():
    with oarlock.Session(3, command_timeout_s=2) as session:
        other, stop = session.stream(), session.put([])
        loop = other.call(loop_with_progress, stop)
        with session.exclusive():
            stopping = session.call(list.append, stop, 1)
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


READER = "SCALE = {}\nclass Model:\n def scale(self): return SCALE\n def run(self, f, *args): return f(*args)"


def test_the_first_copy_of_a_mutable_variable_holds_up_no_other_stream(session):
    model, stop = run(READER.format([]))["Model"](), session.put([])
    loop = session.stream().call(model.run, loop_with_progress, stop)
    session.send(list.append, stop, 1)
    assert loop.gather() == [None, None]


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
