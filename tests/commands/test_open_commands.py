"""Known bugs of commands and starts."""

import asyncio

import pytest

from tests.commands.test_aio import echo_while_changing
from tests.support import sessions as rig


@pytest.mark.xfail(strict=True, reason="Ctrl-C just as a start makes a thread leaves that thread parked")
def test_an_interrupted_start_leaves_no_thread():
    source = """
        import threading, oarlock
        from oarlock._controller.commands import futures
        def start_and_interrupt(*arguments, start_thread=futures.start_thread):
            start_thread(*arguments)
            raise KeyboardInterrupt
        futures.start_thread = start_and_interrupt
        try:
            oarlock.Session(1)
        except KeyboardInterrupt:
            print([each.name for each in threading.enumerate()].count("oarlock-callbacks"))
    """
    assert rig.run(source) == "0\n"


@pytest.mark.xfail(strict=True, reason="capturing so much at once would block the event loop")
def test_a_large_call_that_must_wait_has_captured_its_arguments(local):
    value = list(range(100_000))
    assert asyncio.run(echo_while_changing(local, value, value.reverse))[0] == 0
