"""For a call that must wait for another stream's command."""

from concurrent.futures import ThreadPoolExecutor

import pytest


def held_back(call, *arguments):
    """Makes the call on a thread. Returns a future of its values, having seen that they do not come yet."""
    pool = ThreadPoolExecutor(1)
    values = pool.submit(lambda: call(*arguments).gather())
    pool.shutdown(wait=False)
    with pytest.raises(TimeoutError):
        values.result(0.2)
    return values
