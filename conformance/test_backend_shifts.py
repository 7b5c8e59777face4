"""A command that raises before `torch.distributed`'s send or receive shifts no tensor onto another."""

import contextlib

import pytest
import torch
import torch.distributed as dist

import oarlock


def send_step(step, tag, is_bad):
    if is_bad:
        raise ValueError("a bad step")
    dist.isend(torch.tensor([step]), 1, tag=tag).wait()


def receive_step(tag, is_bad=False):
    if is_bad:
        raise ValueError("a bad step")
    dist.recv(into := torch.tensor([-1]), 0, tag=tag)
    return int(into)


@pytest.fixture
def session():
    session = oarlock.Session(2, preload=["torch"], stall_timeout_s=60, on_error=lambda _: None)
    session.call(dist.init_process_group, "oarlock").gather()
    yield session
    with contextlib.suppress(oarlock.OarlockError):
        session.close()


@pytest.mark.parametrize("bad_rank", [0, 1])
def test_a_stage_that_fails_before_torchs_send_or_recv_shifts_nothing(session, bad_rank):
    with pytest.raises(oarlock.CollectiveMismatch, match="own tag"):
        session.on(0).send(send_step, 0, 0, bad_rank == 0)
        answer = session.on(1).call(receive_step, 0, bad_rank == 1)
        session.on(0).send(send_step, 1, 0, False)
        (session.on(1).call(receive_step, 0) if bad_rank else answer).get()


def test_tensors_with_tags_of_their_own_pass_a_failed_step(session):
    for step in range(4):
        session.on(0).send(send_step, step, step, step == 2)
    assert [session.on(1).call(receive_step, step).get() for step in (0, 1, 3)] == [0, 1, 3]


def test_a_program_that_has_had_the_error_may_send_again(session):
    with pytest.raises(oarlock.CommandError):
        session.on(0).call(send_step, 0, 0, True).get()
    session.on(0).send(send_step, 0, 0, False)
    assert session.on(1).call(receive_step, 0).get() == 0
