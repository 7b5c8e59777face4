"""Which failed commands could have gone on to a `send` or a `recv`."""

import contextvars
import functools
import json
import logging
import queue
import threading
import types
import weakref

import numpy as np
import pytest

import oarlock
from oarlock._collectives.reach import Reach, reach_of_error

log = logging.getLogger(__name__)
forward = functools.partial(oarlock.send, to=1)
helpers = types.ModuleType("helpers")
helpers.forward = forward


def fail():
    raise ValueError


def error_of(function, *arguments):
    try:
        function(*arguments)
    except ValueError as error:
        return error.with_traceback(error.__traceback__.tb_next)


def hand_on(x):
    oarlock.send(x, 1)


class Stage:
    def __call__(self):
        return oarlock.recv(0)


class LastStage(Stage):
    pass


def import_late():
    fail()
    import a_programs_module

    a_programs_module.step()


def import_a_library():
    import decimal

    log.info("%s", decimal.Decimal(1))
    fail()


def hold(_):
    fail()


@pytest.mark.parametrize(
    "command",
    [
        (lambda: oarlock.send(fail(), 1),),
        (lambda: (fail(), hand_on(1)),),
        (lambda: (fail(), forward(1)),),
        (lambda: (fail(), helpers.forward(1)),),
        (lambda: (fail(), [hand_on(x) for x in range(2)]),),
        (lambda then=hand_on: fail(),),
        (lambda jobs: jobs.put(fail()), queue.SimpleQueue()),
        (lambda loss: (fail(), loss.backward()), None),
        (import_late,),
        (lambda name: (fail(), getattr(oarlock, name)(1, 1)), "send"),
        (hold, {"stages": [LastStage()]}),
        (hold, LastStage),
        (hold, weakref.proxy(hand_on)),
        (hold, weakref.ref(hand_on)),
        (hold, np.array([Stage()])),
        (hold, (hand_on(x) for x in range(2))),
        (hold, [[index] for index in range(100_000)]),
    ],
)
def test_a_command_that_can_reach_one_could(command):
    assert reach_of_error(error_of(*command))[0] is Reach.SEEN


@pytest.mark.parametrize(
    "command",
    [
        (int, "x"),
        (json.loads, "{"),
        (fail,),
        (import_a_library,),
        (lambda: (oarlock.rank, oarlock.allreduce, np.ones(2) + np.ones(3)),),
        (hold, {"weights": np.ones(1 << 20), "tokens": list(range(100_000))}),
    ],
)
def test_any_other_could_not(command):
    assert reach_of_error(error_of(*command))[0] is not Reach.SEEN


hidden, kept = contextvars.ContextVar("hidden"), {}


def let_go():
    global gone
    gone = None
    fail()


def import_a_library_with_state():
    import signal

    signal.getsignal(fail())


@pytest.mark.parametrize(
    "command",
    [
        (lambda: (fail(), hidden.get()()),),
        (lambda: kept.pop(0, print)(fail()),),
        (hold, threading.local()),
        (lambda: (fail(), threading.current_thread().link()),),
        (let_go,),
        (import_a_library_with_state,),
    ],
)
def test_finding_nothing_is_no_proof_where_something_could_hide_or_have_gone(command):
    assert reach_of_error(error_of(*command))[0] is Reach.UNSEEN


@pytest.mark.parametrize(
    "command", [(int, "x"), (fail,), (hold, (1, "a")), (lambda: np.ones(2) + np.ones(3),)]
)
def test_it_is_one_for_code_that_has_only_values(command):
    assert reach_of_error(error_of(*command))[0] is Reach.NONE
