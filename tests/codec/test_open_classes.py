"""Bugs in a script's classes that are still open. The README's known issues list them."""

import pytest

import oarlock
from tests.codec.scripts import run
from tests.support.processes import until


@pytest.fixture
def session():
    with oarlock.Session(1) as opened:
        yield opened


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="a generator's frame holds one stream's cell")
def test_a_generator_reads_the_closure_of_the_command_that_resumes_it(session, gate):
    word = "old"

    class Model:
        def words(self):
            while True:
                yield word

    other, words = session.stream(), session.call(Model().words)
    other.call(next, words).get()
    session.send(gate.wait)
    until(lambda: gate.reached)
    word = "new"
    got = other.call(lambda words, _: next(words), words, Model).get()
    gate.open()
    assert got == "new"


@pytest.mark.xfail(
    strict=True, raises=AssertionError, reason="a function that a class holds has one __dict__"
)
def test_overlapping_commands_each_have_their_own_attributes_of_a_function_that_a_class_holds(session, gate):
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
    session.stream().call(script["gain"]).get()
    gate.open()
    assert slow.get() == 1


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="the method's code forwards any arguments")
def test_a_second_stream_leaves_the_parameters_in_a_methods_code(session):
    session.stream().call(int).get()
    run(
        """
        class Model:
            def step(self, x, sizes=[1]): pass
        assert s.call(lambda: Model.step.__code__.co_argcount).get() == 3
        """,
        s=session,
    )
