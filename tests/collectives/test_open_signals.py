"""Known ways in which a signal's handler can lose a save. The known issues list these."""

import signal

import numpy as np
import pytest

import oarlock
from tests.host.test_run_scripts import RUN, finish, notes


@pytest.mark.xfail(
    strict=False, raises=AssertionError, reason="a race: only the main thread's calls hold a signal"
)
def test_a_handler_sees_no_half_of_another_streams_sum():
    def look_often(x):
        seen = []
        signal.signal(signal.SIGUSR1, lambda *_: seen.append(set(x[::100_000])))
        while x[-1] < 20:
            signal.raise_signal(signal.SIGUSR1)
        return max(map(len, seen), default=1)

    with oarlock.Session(2) as session:
        x, stream = session.call(np.zeros, 8_000_000), session.stream()
        looking = session.call(look_often, x)
        for value in range(11):
            stream.send(lambda x, value: oarlock.allreduce(np.full_like(x, value), out=x), x, value)
        most_values = looking.gather()
    assert most_values == [1, 1]


@pytest.mark.long
@pytest.mark.xfail(
    strict=True, raises=AssertionError, reason="only running the handler shows that it returns"
)
def test_a_handler_that_calls_a_helper_keeps_its_save_behind_a_long_native_call(tmp_path):
    source = """
        import ctypes, oarlock
        signal.signal(signal.SIGTERM, lambda *_: note("stop"))
        def signal_in_the_call():
            while not oarlock._collectives.context.current().health.is_waiting():
                time.sleep(0.01)
            os.kill(os.getpid(), signal.SIGTERM)
        ctypes.CDLL(None).sleep(25) if rank else threading.Thread(target=signal_in_the_call).start()
        oarlock.barrier()
        note("saved")
    """
    finish(tmp_path, source, *RUN, "-n", "2")
    assert notes(tmp_path, "saved")
