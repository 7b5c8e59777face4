"""PyTorch's collectives are refused like Oarlock's own, after an error of some ranks that nobody has seen."""

import pytest
import torch
import torch.distributed as dist
import torch.distributed._functional_collectives as functional

import oarlock


def fail_on_rank_1():
    if oarlock.rank() == 1:
        raise ZeroDivisionError("planted")


def start(x):
    return dist.all_reduce(x, async_op=True)


FORMS = {
    "blocking": dist.all_reduce,
    "wait": lambda x: start(x).wait(),
    "future": lambda x: start(x).get_future().wait(),
    "never waited for": start,
    "functional": lambda x: x.copy_(functional.all_reduce(x, "sum", dist.group.WORLD).wait()),
}


def add_up(form):
    FORMS[form](x := torch.ones(1))
    return x


def is_refused():
    try:
        add_up("wait")
    except oarlock.CollectiveRefused:
        return True
    return False


@pytest.fixture(scope="module")
def session():
    with oarlock.Session(2, preload=["torch"], on_error=lambda _: None) as session:
        session.call(dist.init_process_group, "oarlock").get()
        yield session


@pytest.mark.parametrize("form", FORMS)
def test_a_refused_collective_fails_its_command_and_the_session_lives(session, form):
    failed = session.call(fail_on_rank_1)
    session.send(add_up, form)
    with pytest.raises(oarlock.CommandError, match=f"command {failed.command} failed on rank 1"):
        session.call(add_up, form).get()
    assert session.call(is_refused).gather() == [True, True]
    for text in ("planted", "is refused"):
        with pytest.raises(oarlock.CommandError, match=text):
            session.sync()
    assert session.call(add_up, form).get() == 2
