"""Outside a step, a value goes only to the command that sent it, unless a rising tag names its request."""

import asyncio
import contextlib
from concurrent.futures import ThreadPoolExecutor

import numpy as np
import pytest

import oarlock
from oarlock._collectives.context import current
from tests.collectives.test_revoked_messages import REFUSED, failing_session, outcome
from tests.support.sessions import open_session

FORMS = {"pickled": int, "by a route": np.array}


def receive(tag=0):
    return int(oarlock.recv(0, tag=tag))


def exchange(x, tag=0):
    return receive(tag) if oarlock.rank() else oarlock.send(x, 1, tag=tag)


@pytest.mark.parametrize("form", FORMS)
@pytest.mark.parametrize("skipped", ["send", "recv"])
@pytest.mark.parametrize("tag", [0, 7])
def test_a_call_that_is_skipped_outside_any_step_shifts_nothing(tag, skipped, form):
    with failing_session(2) as session:
        for x in 1, 2:
            assert session.call(exchange, FORMS[form](x), tag).get(1) == x
        if skipped == "recv":
            session.on(0).send(exchange, FORMS[form](3), tag)
        shifted = session.on(1).call(receive, tag)
        if skipped == "send":
            session.on(0).send(exchange, FORMS[form](4), tag)
        assert outcome(shifted) == REFUSED
        with pytest.raises(oarlock.CommandError, match=r"stream\.step\(\).*higher for each request"):
            shifted.get()


def test_a_links_first_value_needs_a_tag_too():
    with failing_session(2) as session:
        session.on(0).send(exchange, 1)
        assert outcome(session.on(1).call(receive)) == REFUSED


@pytest.mark.parametrize("form", FORMS)
@pytest.mark.parametrize("skipped", ["send", "recv"])
def test_rising_tags_show_a_skipped_call(skipped, form):
    answers = {}
    with pytest.raises(oarlock.CollectiveMismatch, match="expected tag"), oarlock.Session(2) as session:
        for x in range(1, 6):
            if (x, skipped) != (4, "send"):
                session.on(0).send(exchange, FORMS[form](x), x)
            if (x, skipped) != (4, "recv"):
                answers[x] = session.on(1).call(receive, x).fetch()
        session.sync()
    assert all(each.exception() or each.result() == x for x, each in answers.items())


@pytest.mark.parametrize("form", FORMS)
@pytest.mark.parametrize("lasting", ["the receiver", "the sender", "neither"])
def test_rising_tags_let_stages_run_apart(layout, lasting, form):
    def send_twice(tags):
        for tag in tags:
            for _ in range(2):
                exchange(FORMS[form](tag), tag)

    def receive_twice(tags):
        return [receive(tag) for tag in tags for _ in range(2)]

    with open_session(2, layout) as session:
        whole, each = [range(1, 30)], [[tag] for tag in range(1, 30)]
        got = [
            session.on(1).call(receive_twice, tags) for tags in (whole if lasting == "the receiver" else each)
        ]
        for tags in whole if lasting == "the sender" else each:
            session.on(0).send(send_twice, tags)
        assert [x for ref in got for x in ref.get()] == sorted([*range(1, 30)] * 2)


@pytest.mark.parametrize("form", FORMS)
def test_a_tag_that_one_command_has_used_names_no_request(form):
    def exchange_all(tags):
        return [exchange(FORMS[form](tag), tag) for tag in tags]

    with failing_session(2) as session:
        for tags in [0, 0], [1, 2, 3]:
            assert session.call(exchange_all, tags).get(1) == tags
        session.on(0).send(exchange_all, [3])
        assert outcome(session.on(1).call(receive, 3)) == REFUSED


def test_the_tags_of_steps_do_not_count():
    with oarlock.Session(2) as session:
        for _ in range(2):
            with session.step():
                session.send(lambda: [exchange(np.array(tag), tag) for tag in (8, 9)])
        session.on(0).send(exchange, 5, 1)
        assert session.on(1).call(receive, 1).get() == 5


def test_an_irecv_gets_no_other_commands_value_unless_its_tag_rises():
    def post(tag):
        p2p, into = current().p2p, np.zeros(1)
        if not oarlock.rank():
            return p2p.wait(p2p.isend(into + tag, 1, "a group", tag))
        p2p.wait(p2p.irecv(into, [0], "a group", tag))
        return int(into[0])

    with failing_session(2) as session:
        got = []
        for tag in 1, 2, 3, 3:
            session.on(0).send(post, tag)
            got.append(outcome(session.on(1).call(post, tag)))
        assert got == [1, 2, 3, REFUSED]


@pytest.mark.parametrize("by", ["a thread", "a task"])
def test_anothers_recover_between_two_bare_stages_shifts_nothing(by):
    with pytest.raises(oarlock.CollectiveMismatch, match="expected tag 1"), oarlock.Session(2) as session:
        session.on(0).send(exchange, 1, 1)
        with ThreadPoolExecutor(1) as other:
            other.submit(
                session.recover if by == "a thread" else lambda: asyncio.run(session.aio.recover())
            ).result()
        first = session.on(1).call(receive, 1)
        session.on(0).send(exchange, 2, 2)
        pytest.fail(f"it got {first.get()}")


@pytest.mark.parametrize("form", FORMS)
@pytest.mark.parametrize("first", [0, 1], ids=["the sender first", "the receiver first"])
@pytest.mark.parametrize("where", ["its own stream", "another", "another with a depth"])
def test_no_tagged_value_crosses_a_swap(where, first, form):
    def request(tag, between=bool):
        refs = {first: session.on(first).call(exchange, FORMS[form](tag), tag)}
        between()
        refs[1 - first] = session.on(1 - first).call(exchange, FORMS[form](tag), tag)
        return outcome(refs[1])

    def swap():
        with session.exclusive():
            stream.send(int)

    is_alone = where == "its own stream"
    ending = pytest.raises(
        oarlock.CollectiveMismatch, match="`exclusive` block or an update has come between"
    )
    with contextlib.nullcontext() if is_alone else ending, failing_session(2) as session:
        stream = session if is_alone else session.stream(1 if "depth" in where else None)
        for tag in 1, 2, 3:
            assert request(tag) == tag
            swap()
        assert request(4, swap) == REFUSED


def test_a_tagged_value_may_cross_the_start_and_end_of_a_trace(tmp_path):
    with oarlock.Session(2) as session:
        with session.exclusive():
            session.stream().send(int)
        session.on(0).send(exchange, 1, 1)
        with session.trace(tmp_path / "trace.json"):
            assert session.on(1).call(receive, 1).get() == 1
            session.on(0).send(exchange, 2, 2)
        assert session.on(1).call(receive, 2).get() == 2
