"""Known bugs of commands and starts."""

import concurrent.futures
import queue

import pytest

import oarlock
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


@pytest.mark.xfail(strict=True, reason="only the callbacks' thread settles futures")
def test_a_callback_may_use_the_standard_wait_for_another_future(local, gate):
    seen = queue.SimpleQueue()

    def wait(_):
        seen.put(concurrent.futures.wait([local.put(7).fetch()], 2).done)

    local.call(gate.wait).fetch().add_done_callback(wait)
    gate.open()
    assert seen.get(timeout=60)


@pytest.mark.xfail(strict=True, reason="a pool keeps its job's error in a future, so the worker exits with 0")
def test_a_close_raises_if_it_breaks_off_a_pools_job(local):
    def start():
        pool = concurrent.futures.ThreadPoolExecutor(1)
        pool.submit(lambda: oarlock.store().wait(["never"], timeout_s=600))

    local.on(0).call(start).get()
    with pytest.raises(oarlock.SessionClosed):
        local.close(60)
