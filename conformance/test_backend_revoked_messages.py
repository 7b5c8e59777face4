"""A failed command shifts no tensor of `torch.distributed` onto another, and leaves nobody waiting."""

import contextlib
import itertools
import time
from datetime import timedelta

import pytest
import torch
import torch.distributed as dist

import oarlock
from oarlock._collectives.context import current
from tests.support.processes import until
from tests.support.steps import InSteps, see_errors, slow_step

REFUSED = "MessageRefused"


@pytest.fixture(scope="module", params=["auto", "tcp"])
def workers(request):
    session = oarlock.Session(
        3, preload=["torch"], transport=request.param, stall_timeout_s=60, on_error=bool
    )
    session.call(dist.init_process_group, "oarlock").gather()
    yield session
    with contextlib.suppress(oarlock.CommandError):
        session.close()


@pytest.fixture
def session(workers):
    yield workers
    workers.recover()
    see_errors(workers)
    with workers.step():
        workers.on(0).send(send_step, 9)
        answer = workers.on(1).call(receive_step)
    assert outcome(answer) == 9


TAGS = itertools.count(101)
"""They rise through all the tests of a session."""


def outcome(ref, rank=None):
    try:
        return ref.get(rank, timeout_s=30)
    except oarlock.CommandError as error:
        return error.type_name


def check(is_bad):
    if is_bad:
        raise ValueError("a bad step")


def send_step(step, is_bad=False, tag=0):
    check(is_bad)
    dist.send(torch.tensor([step]), 1, tag=tag)


def receive_step(is_bad=False, tag=0, source=0):
    check(is_bad)
    dist.recv(into := torch.tensor([-1]), source, tag=tag)
    return int(into)


def test_a_tensor_passes_between_bare_calls_only_with_a_rising_tag(session):
    got, first, second = [], next(TAGS), next(TAGS)
    for tag in first, second, second:
        session.on(0).send(send_step, tag, tag=tag)
        got.append(outcome(session.on(1).call(receive_step, tag=tag)))
    assert got == [first, second, REFUSED]


@pytest.mark.parametrize("source", [0, None])
@pytest.mark.parametrize("bad_rank", [0, 1])
def test_a_stage_that_fails_before_torchs_send_or_recv_shifts_nothing(session, bad_rank, source):
    answers = []
    for step in range(3):
        with session.step():
            session.on(0).send(send_step, step, (step, bad_rank) == (1, 0))
            answers.append(session.on(1).call(receive_step, (step, bad_rank) == (1, 1), source=source))
    assert list(map(outcome, answers)) == [0, "ValueError" if bad_rank else REFUSED, REFUSED]


@pytest.mark.parametrize("source", [0, None])
@pytest.mark.parametrize("bad_rank", [0, 1])
def test_no_tensor_crosses_an_unseen_error_of_only_one_end(session, bad_rank, source):
    def step():
        return receive_step(source=source) if dist.get_rank() else send_step(4)

    (pair := InSteps(session).on([0, 1])).send(step)
    failed = session.on([0, 1]).call(lambda: check(dist.get_rank() == bad_rank))
    assert [outcome(each, 1) for each in (pair.call(step), failed)] == ["CollectiveRefused", "ValueError"]
    assert outcome(pair.call(step), 1) == 4


def test_recover_discards_tensors_of_every_tag(session):
    with session.step():
        for tag in (1, 2):
            session.on(0).send(send_step, tag, tag=tag)
        answer = session.on(1).call(receive_step, tag=2)
    assert outcome(answer) == 2
    session.recover()
    with session.step():
        session.on(0).send(send_step, 5, tag=1)
        answer = session.on(1).call(receive_step, tag=1)
    assert outcome(answer) == 5


@pytest.mark.parametrize("bad_rank", [0, 1, None])
def test_an_irecv_of_an_earlier_command_fails_and_is_never_filled(session, bad_rank):
    into = session.on(1).call(torch.tensor, [-1])
    work = session.on(1).call(dist.irecv, into, 0)
    if bad_rank is None:
        session.recover()
    else:
        session.on(bad_rank).send(check, True)
    assert outcome(session.on(1).call(lambda work: work.wait(), work)) == REFUSED
    session.recover()
    see_errors(session)
    with session.step():
        session.on(0).send(send_step, 1)
        answer = session.on(1).call(receive_step)
    assert (outcome(answer), int(into.get())) == (1, -1)


@pytest.mark.parametrize("count", [1, 1 << 20])
def test_a_ring_of_batched_operations_in_one_command_goes_on_by_itself(session, count):
    def turn(step, bad_rank):
        rank, into = dist.get_rank(), torch.empty(count, dtype=torch.int64)
        check(rank == bad_rank)
        send = dist.P2POp(dist.isend, torch.full([count], step), (rank + 1) % 3)
        for work in dist.batch_isend_irecv([dist.P2POp(dist.irecv, into, (rank - 1) % 3), send]):
            work.wait()
        return int(into.min()), int(into.max())

    refs = [InSteps(session).call(turn, step, step // 2 if step % 2 else None) for step in range(7)]
    assert [each.gather() for each in refs[::2]] == [[(step, step)] * 3 for step in (0, 2, 4, 6)]
    assert list(map(outcome, refs[1::2])) == ["ValueError"] * 3


def test_a_receive_from_any_rank_in_one_command_goes_on_by_itself(session):
    def collect(step, bad_rank):
        if dist.get_rank() == 1:
            return [receive_step(source=None) for _ in range(2)]
        return send_step(step, dist.get_rank() == bad_rank)

    assert outcome(InSteps(session).call(collect, 0, 2), 1) == "ValueError"
    refs = [InSteps(session).call(collect, step, None) for step in range(1, 5)]
    assert [outcome(each, 1) for each in refs] == [[step] * 2 for step in range(1, 5)]


def test_an_irecv_that_is_refused_stops_no_send_before_its_wait(session):
    """Or the members of a tensor-parallel stage would fail at different places, and skip a collective."""

    def relay():
        work = dist.irecv(torch.tensor([-1]), 2)
        send_step(3)
        work.wait()

    with slow_step():
        session.on(2).send(dist.send, torch.tensor([1]), 0)
        session.on(0).send(dist.recv, torch.tensor([-1]), 2)
        session.on(2).send(check, True)
        session.on(0).send(until, lambda: current().p2p._revocation.may_refuse())
        relayed = session.on(0).call(relay)
        assert (outcome(session.on(1).call(receive_step)), outcome(relayed)) == (3, REFUSED)


def test_a_failed_commands_half_read_irecv_does_not_overwrite_the_next_commands_value(session):
    def fail(tensor):
        dist.irecv(tensor, 0)
        while not tensor[0]:
            time.sleep(0)
        check(True)

    def receive(tensor):
        dist.recv(tensor[-1:], 2)
        receive_step()  # It follows the rest of the large value.
        return int(tensor[-1])

    def step(tensor):
        return receive(tensor) if dist.get_rank() == 1 else send_step(2)

    tensor = session.call(torch.zeros, 1 << 23, dtype=torch.int64)
    session.send(step, tensor)
    with session.step():
        session.on(0).send(lambda tensor: dist.send(tensor.fill_(1), 1), tensor)
        session.on(1).send(fail, tensor)
    assert outcome(InSteps(session).call(step, tensor), 1) == 2


def test_a_failed_commands_half_sent_isend_arrives_as_it_was_though_its_tensor_is_reused(session):
    def fail(tensor):
        with pytest.raises(RuntimeError, match="timed out"):  # By then the link is full.
            dist.isend(tensor, 1).wait(timedelta(seconds=0.1))
        check(True)

    def receive():
        dist.recv(into := torch.empty(1 << 23), 0)
        return int(into.min()), int(into.max())

    tensor = session.on(0).call(torch.ones, 1 << 23)
    with slow_step():
        session.on(0).send(fail, tensor)
        session.on(0).call(lambda tensor: len(tensor.fill_(2)), tensor).get()
        assert outcome(session.on(1).call(receive)) == (1, 1)


class Prefetcher:
    """A last stage that posts each `irecv` a request ahead."""

    def __init__(self):
        self.into, self.work = torch.tensor([-1]), None

    def run(self, is_bad=False, is_last=False, tag=0):
        if is_bad:
            until(lambda: self.work._transfer.done)
            check(True)
        work, self.work = self.work or dist.irecv(self.into, 0, tag=tag), None
        work.wait()
        got = int(self.into)
        self.work = None if is_last else dist.irecv(self.into, 0, tag=tag and tag + 1)
        return got


@pytest.mark.parametrize("in_steps", [False, True])
@pytest.mark.parametrize("recovers", [False, True])
def test_an_irecv_that_was_posted_ahead_gives_a_bad_requests_value_to_no_other(session, recovers, in_steps):
    def ask(number, *arguments):
        tag = 0 if in_steps else next(TAGS)
        with session.step() if in_steps else contextlib.nullcontext():
            session.on(0).send(send_step, number, tag=tag)
            answer = session.on(1).call(Prefetcher.run, stage, *arguments, tag=tag)
        return outcome(answer)

    stage = session.on(1).call(Prefetcher)
    assert [ask(1), ask(2), ask(3, True)] == [1, 2, "ValueError"]
    if recovers:
        session.recover()
    assert ask(4) == REFUSED
    session.recover()
    assert [ask(4), ask(5, False, True)] == [4, 5]


def test_an_irecv_that_was_posted_ahead_spans_no_unseen_error(session):
    def step(stage):
        return stage.run() if dist.get_rank() else send_step(1)

    pair, stage = InSteps(session).on([0, 1]), session.call(Prefetcher)
    assert outcome(pair.call(step, stage), 1) == 1
    unread = session.on([0, 1]).call(lambda stage: dist.get_rank() and stage.run(is_bad=True), stage)
    assert [outcome(pair.call(step, stage), 1), outcome(unread)] == ["CollectiveRefused", "ValueError"]


def test_a_later_bad_request_refuses_no_earlier_receive_from_any_rank(session):
    def collect(step, bad_rank):
        store, rank = oarlock.store(), dist.get_rank()
        if rank == 1:
            first = receive_step(tag=step, source=None)
            work = dist.irecv(second := torch.tensor([-1]), tag=step)
            until(lambda: current().p2p._revocation.may_refuse())
            store.set("has heard", b"")
            work.wait()
            return first, int(second)
        if rank == 2:
            store.wait(["has heard"], 60)
        return send_step(step, rank == bad_rank, step)

    good, bad = session.call(collect, 1, None), session.call(collect, 2, 0)
    assert [outcome(good, 1), outcome(bad, 1)] == [(1, 1), "ValueError"]
