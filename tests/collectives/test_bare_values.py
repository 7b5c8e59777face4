"""Outside a step, a value goes only to the command that sent it, unless a rising tag names its request."""

import contextlib
import time

import numpy as np
import pytest

import oarlock
from oarlock._collectives.context import current
from tests.collectives.test_revoked_messages import REFUSED, failing_session, outcome
from tests.support.sessions import open_session
from tests.support.steps import InSteps, see_errors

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
    with failing_session(2) as session:
        for x in range(1, 6):
            if (x, skipped) != (4, "send"):
                session.on(0).send(exchange, FORMS[form](x), x)
            if (x, skipped) != (4, "recv"):
                answers[x] = session.on(1).call(receive, x)
        assert [outcome(each) for each in answers.values()] == [1, 2, 3, *[REFUSED] * (len(answers) - 3)]
        with pytest.raises(oarlock.CommandError, match=r"expected tag [45], and met another request's"):
            [*answers.values()][3].get()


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


def relay(form, tag):
    value = oarlock.recv(oarlock.rank() - 1, tag=tag) if oarlock.rank() else FORMS[form](tag)
    return int(value) if oarlock.rank() == 2 else oarlock.send(value, oarlock.rank() + 1, tag=tag)


@pytest.mark.parametrize("form", FORMS)
@pytest.mark.parametrize("issued", [1, 2])
@pytest.mark.parametrize("order", [(0, 1, 2), (2, 1, 0)])
@pytest.mark.parametrize("failure", ["none", "before the request", "after its first stages"])
def test_a_recover_between_tagged_stages_refuses_that_request_and_ends_nothing(failure, order, issued, form):
    def stages(tag, ranks):
        return {rank: session.on(rank).call(relay, form, tag) for rank in ranks}

    with failing_session(3) as session:
        for tag in 1, 2:
            assert outcome(stages(tag, order)[2]) == tag
        if failure == "before the request":
            InSteps(session).send(int, "x")
        refs = stages(3, order[:issued])
        if failure == "after its first stages":
            InSteps(session).send(int, "x")
        for _ in range(2):
            session.recover()
        refs |= stages(3, order[issued:])
        assert [*map(outcome, refs.values())] and outcome(refs[2]) == REFUSED
        session.recover()
        see_errors(session)
        assert outcome(stages(4, order)[2]) == 4


def test_a_retry_with_a_lost_tag_is_refused_only_once():
    with failing_session(2) as session:
        session.on(0).send(exchange, 1, 1)
        got = []
        for _ in range(2):
            session.recover()
            see_errors(session)
            answer = session.on(1).call(receive, 1)
            session.on(0).send(exchange, 1, 1)
            got.append(outcome(answer))
        assert got == [REFUSED, 1]


@pytest.mark.parametrize(("recovers", "gap"), [(1, 1), (2, 2)])
@pytest.mark.parametrize("earlier", [0, 3], ids=["a first message", "by a route"])
def test_a_recover_after_a_bare_stage_that_raised_leaves_no_recv_waiting(earlier, recovers, gap):
    with oarlock.Session(2, stall_timeout_s=2) as session:
        for tag in range(1, earlier + 1):
            assert session.call(exchange, np.array(1), tag).get(1) == 1
        assert outcome(session.on(0).call(int, "x")) == "ValueError"
        for _ in range(recovers):
            session.recover()
        assert outcome(session.on(1).call(receive, earlier + gap)) == REFUSED
        session.recover()
        assert session.call(exchange, np.array(2), 6).get(1) == 2


@pytest.mark.parametrize("first", [0, 1], ids=["a slow sender first", "the receiver first"])
def test_the_request_that_follows_such_a_recover_is_answered(first):
    def stage():
        with oarlock.busy(60):
            time.sleep(0 if first or oarlock.rank() else 4)
            return exchange(7, 1)

    with oarlock.Session(2) as session:
        assert outcome(session.on(0).call(int, "x")) == "ValueError"
        session.recover()
        refs = {rank: session.on(rank).call(stage) for rank in (first, 1 - first)}
        assert refs[1].get() == 7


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
