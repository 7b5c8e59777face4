"""A rank that hangs, raises or differs in a `torch.distributed` call is named to everybody within 10 s."""

import sys
import threading
import time
from concurrent.futures import ThreadPoolExecutor

import pytest
import torch
import torch.distributed as dist
import torch.distributed._functional_collectives as functional

import oarlock

BAD_RANK, WORKERS = 1, 3


def hang():
    threading.Event().wait()


def fail():
    raise ZeroDivisionError("planted")


def all_reduce():
    dist.all_reduce(torch.ones(4))


def wait_for_future():
    dist.all_reduce(torch.ones(4), async_op=True).get_future().wait()


def backward():
    sys.model(torch.ones(2)).sum().backward()


def sum_in_group(index):
    dist.all_reduce(torch.ones(4), group=[dist.new_group(), dist.new_group()][index])


def functional_all_reduce():
    functional.all_reduce(torch.ones(4), "sum", dist.group.WORLD).wait()


def all_to_all(rows=1):
    dist.all_to_all_single(torch.ones(3), torch.ones(3 * rows), [1] * 3, [rows] * 3)


CASES = {
    "hang": (hang, all_reduce, oarlock.WorkerStuck),
    "hang, with a future": (hang, wait_for_future, oarlock.WorkerStuck),
    "hang, in a recv": (hang, lambda: dist.recv(torch.ones(1), BAD_RANK), oarlock.WorkerStuck),
    "raise": (fail, all_reduce, oarlock.CollectiveMismatch),
    "raise, in DDP": (fail, backward, oarlock.CollectiveMismatch),
    "raise, functional": (fail, functional_all_reduce, oarlock.CollectiveMismatch),
    "another size": (lambda: dist.all_reduce(torch.ones(5)), all_reduce, oarlock.CollectiveMismatch),
    "another group": (lambda: sum_in_group(1), lambda: sum_in_group(0), oarlock.CollectiveMismatch),
    "other splits": (lambda: all_to_all(rows=2), all_to_all, oarlock.CollectiveMismatch),
}


def warm_up(name):
    dist.init_process_group("oarlock")
    functional_all_reduce()  # Its first call imports for seconds.
    if "DDP" in name:
        sys.model = torch.nn.parallel.DistributedDataParallel(torch.nn.Linear(2, 1))
        backward()
        backward()  # From the third step on, only the reducer has a collective.


def step(name, folder):
    bad, good, _ = CASES[name]
    if dist.get_rank() == BAD_RANK:
        return bad()
    try:
        good()
    except Exception as error:
        (folder / f"{dist.get_rank()}").write_text(f"{time.monotonic()} {error}")


def outcome(name, folder):
    with pytest.raises(oarlock.OarlockError), oarlock.Session(WORKERS, preload=["torch"]) as session:
        with session.busy(120):
            session.call(warm_up, name).gather()
        start = time.monotonic()
        session.send(step, name, folder)
        while not session.ending and time.monotonic() < start + 30:
            time.sleep(0.05)
        took_s = time.monotonic() - start
        session.close()
        raise session.ending
    return session.ending, took_s, start


@pytest.fixture(scope="module")
def outcomes(tmp_path_factory):
    """The cases mostly sleep, so they run at once."""
    folders = {name: tmp_path_factory.mktemp("errors") for name in CASES}
    with ThreadPoolExecutor(len(CASES)) as pool:
        yield {name: (pool.submit(outcome, name, folder), folder) for name, folder in folders.items()}


@pytest.mark.parametrize("name", CASES)
def test_everybody_gets_an_error_that_names_the_rank(outcomes, name):
    future, folder = outcomes[name]
    ending, took_s, start = future.result()
    assert isinstance(ending, CASES[name][2]) and f"rank {BAD_RANK}" in ending.cause and took_s < 10
    assert ("planted" in ending.cause) == name.startswith("raise")
    for rank in {*range(WORKERS)} - {BAD_RANK}:
        when, _, error = (folder / f"{rank}").read_text().partition(" ")
        assert float(when) - start < 10 and ending.cause in error
