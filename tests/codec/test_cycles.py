"""What a call captured is freed with its command, unless something can still use it."""

import pytest

import oarlock
from tests.codec.scripts import run

SCRIPT = """
import functools, gc, numpy, threading, weakref

def first():
    return weights[0]

def recursive(own):
    def walk(depth=2):
        return walk(depth - 1) if depth else own[0]
    return walk

async def awaited():
    return first()

def in_a_thread(go, results):
    (thread := threading.Thread(target=lambda: go.wait() and results.append(first()))).start()
    return thread

s.send(gc.disable)
weights, table = s.call(numpy.ones, 4), {"first": [functools.partial(first)]}
watch = s.call(weakref.ref, weights)
"""


@pytest.fixture(scope="module")
def session():
    with oarlock.Session(1) as session:
        yield session


@pytest.mark.parametrize(
    "call",
    [
        "lambda: first()",
        "lambda: table['first'][0]()",
        "lambda fn: fn(), lambda: first()",
        "lambda: first() / ''",
        "recursive(weights)",
        "awaited",
        "lambda fn: recursive and fn(), lambda: weights[0]",
    ],
)
def test_a_dropped_value_that_a_helper_function_has_read_is_freed_at_once(session, call):
    script = run(f"{SCRIPT}\ns.call({call}).fetch().exception()\nweights = None\ngc.collect()", s=session)
    session.sync()
    assert session.call(lambda watch: watch() is None, script["watch"]).get()


def test_so_is_a_copy_of_a_large_array(session):
    source = "weights = numpy.ones(1 << 16)\nwatch = s.call(lambda: first() and weakref.ref(weights))"
    assert session.call(lambda watch: watch() is None, run(SCRIPT + source, s=session)["watch"]).get()


@pytest.mark.parametrize(
    ("kept", "use"),
    [
        ("first", "kept()"),
        ("lambda: first()", "kept()"),
        ("table", "kept['first'][0]()"),
        ("[table, *range(100)]", "kept[0]['first'][0]()"),
        ("(first() for _ in 'a')", "next(kept)"),
        ("first.__globals__", "kept['first']()"),
        ("(walk.__closure__, first())", "kept[0][1].cell_contents()"),
        ("weakref.ref(first)", "kept()()"),
    ],
)
def test_what_outlives_its_command_keeps_its_variables(session, kept, use):
    source = f"walk = recursive(weights)\nanswer = s.call(lambda kept: {use}, s.call(lambda: {kept})).get()"
    assert run(SCRIPT + source, s=session)["answer"] == 1


def test_a_thread_that_outlives_its_command_keeps_its_variables(session):
    script = run(SCRIPT + "go = s.call(threading.Event)", s=session)
    thread = session.call(script["in_a_thread"], script["go"], results := session.call(list))
    session.send(lambda go, thread: go.set() or thread.join(), script["go"], thread)
    assert results.get() == [1]


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="the cycle was in use as its command ended")
def test_a_dropped_function_that_has_a_helper_frees_what_it_read(session):
    script = run(f"{SCRIPT}\ns.call(callable, s.call(lambda: first)).get()\nweights = None", s=session)
    session.sync()
    assert session.call(lambda watch: watch() is None, script["watch"]).get()
