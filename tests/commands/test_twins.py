"""Each program is wrong if `n` is a weight, and right if it is a count. No rule can tell which it is."""

import pytest

import oarlock
from tests.collectives.test_revoked_messages import outcome
from tests.collectives.test_unseen_errors import fail_on, quiet, see
from tests.support.steps import InSteps, slow_step


def store(state, n, bad_ranks=()):
    fail_on(bad_ranks)
    state["n"] = n


def total(state):
    return oarlock.allreduce(state["n"]).item()


@pytest.fixture
def session():
    with quiet(2) as session:
        yield session


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="it makes the same calls as a handled request")
@pytest.mark.parametrize("is_step", [False, True])
def test_a_program_that_goes_on_after_a_failed_change_mixes_nothing(session, is_step):
    see((InSteps(session) if is_step else session).call(store, state := session.put({"n": 1}), 100, [1]))
    assert outcome(session.call(total, state)) != 101


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="it raises just as a mistake on all does")
def test_a_call_that_fails_alike_at_different_layers_mixes_nothing(session):
    def store_layers(state, layers):
        for text in layers:
            state["n"] = int(text)

    state, _ = session.put({"n": 1}), session.stream()
    see(session.call(store_layers, state, session.scatter([["100", "x"], ["x", "x"]])))
    assert outcome(session.call(total, state)) != 101


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="nothing shows where such a request ends")
def test_no_swap_comes_between_two_calls_that_are_in_no_block(session):
    first = session.call(dict.get, state := session.put({"n": 1}), "n")
    with session.exclusive():
        session.send(store, state, 100)
    assert outcome(session.call(lambda state, first: first + state["n"], state, first)) != 101


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="the tag says that they are one request")
def test_requests_that_share_a_tag_get_no_first_value_of_anothers(session):
    def first_stage(request):
        return request == 1 or oarlock.send(request, 1, tag=7)

    session.on(0).send(first_stage, 1)
    answer = session.on(1).call(oarlock.recv, 0, tag=7)
    session.on(0).send(first_stage, 2)
    assert outcome(answer) != 2


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="nothing shows what a function writes")
def test_another_streams_write_comes_between_no_stages(session):
    state, other = session.put({"n": 1}), session.stream()
    with slow_step():
        session.on(0).call(lambda state: oarlock.send(state["n"], 1), state).get()
        InSteps(other).call(store, state, 100).get()
        answer = session.on(1).call(lambda state: oarlock.recv(0) + state["n"], state)
    assert outcome(answer) != 101
