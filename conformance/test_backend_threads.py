"""In a session, the backend's operations belong to a running command, whichever thread makes them."""

import threading
from concurrent.futures import ThreadPoolExecutor

import pytest
import torch
import torch.distributed as dist

import oarlock
from tests.support.processes import until

CALLS = {
    "a sum": lambda group: dist.all_reduce(torch.ones(1), group=group),
    "an asynchronous sum": lambda group: dist.all_reduce(torch.ones(1), group=group, async_op=True),
    "an isend": lambda group: dist.isend(torch.ones(1), dist.get_rank() ^ 1, group),
    "an irecv": lambda group: dist.irecv(torch.ones(1), dist.get_rank() ^ 1, group),
}


def leave_a_job(kept, name, fails):
    group, resume = dist.new_group(), threading.Event()
    kept += resume, ThreadPoolExecutor(1).submit(lambda: resume.wait() and CALLS[name](group))
    if fails:
        raise ValueError("a bad request")


def let_it_run(kept):
    kept[0].set()
    return str(kept[1].exception())


def total():
    dist.all_reduce(x := torch.ones(1))
    return x.item()


def test_a_thread_cannot_use_its_own_group_across_commands():
    with oarlock.Session(2, preload=["torch"], stall_timeout_s=60) as session:
        session.send(dist.init_process_group, "oarlock")
        for name in CALLS:
            assert session.call(leave_a_job, kept := session.call(list), name, True).fetch().exception()
            assert all(
                "left running when it failed" in each for each in session.call(let_it_run, kept).gather()
            )
            assert session.call(total).gather() == [2, 2]
        session.send(leave_a_job, kept := session.call(list), "a sum", False)
        with pytest.raises(oarlock.CollectiveMismatch, match="left running when it ended"):
            session.call(let_it_run, kept).gather()


class Nested(torch.autograd.Function):
    """Past 60 backward passes inside each other, autograd goes on in a thread of its own."""

    @staticmethod
    def forward(context, x, thread, seen):
        context.rest = thread, seen
        return x.clone()

    @staticmethod
    def backward(context, gradient):
        thread, seen = context.rest
        if threading.get_ident() == thread:
            with torch.enable_grad():
                Nested.apply(torch.ones(1, requires_grad=True), thread, seen).backward()
        else:
            seen += total(), int(oarlock.allreduce(1))
        return gradient, None, None


def test_autograds_own_thread_works_for_the_command_that_began_the_pass():
    def step():
        Nested.apply(torch.ones(1, requires_grad=True), threading.get_ident(), seen := []).backward()
        return seen

    with oarlock.Session(2, preload=["torch"], stall_timeout_s=60) as session:
        session.call(dist.init_process_group, "oarlock").gather()
        for stream in (session, session.stream(), session):
            assert stream.call(step).gather() == [[2, 2]] * 2


@pytest.mark.xfail(strict=True, raises=oarlock.CollectiveMismatch, reason="that pass stores an empty context")
def test_a_pass_that_begins_on_autograds_own_thread_may_sum():
    def nest(depth):
        with torch.enable_grad():
            x = torch.ones(1, requires_grad=True)
            x.register_hook(lambda _: nest(depth - 1) if depth else oarlock.barrier())
            (2 * x).backward()

    with oarlock.Session(1, preload=["torch"]) as session:
        assert session.call(nest, 70).gather() == [None]


def test_a_futures_callback_may_sum_while_its_command_is_ending(torch_session):
    def step():
        permit, store, x = oarlock._native.current_permit.get(), oarlock.store(), torch.ones(1)
        key = f"command {permit.command} has returned"
        if dist.get_rank():
            store.wait([key], 60)
        else:
            threading.Thread(target=lambda: (until(lambda: permit.has_expired), store.set(key, b""))).start()
        dist.all_reduce(x, async_op=True).get_future().then(lambda _: dist.all_reduce(x))
        return x

    assert [x.item() for x in torch_session.call(step).gather()] == [16] * 4
