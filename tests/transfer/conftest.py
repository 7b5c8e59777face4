import time
import weakref

import pytest

from oarlock._controller.transfer import push
from oarlock._controller.transfer.sender import Exchange


@pytest.fixture
def sent(monkeypatch):
    """Pops the whole MiB that have left the controller for each rank.

    Holders are reviewed as by default. On a busy machine the controller could rightly take over from them,
    so its trial says that its own link is very slow.
    """

    def trial(own, *_):
        assert time.monotonic() - began[own] >= 3, "a holder was reviewed too soon"
        return 1e-9

    def timed(own, *arguments):
        began[own] = time.monotonic()
        deliver(own, *arguments)

    began, deliver = weakref.WeakKeyDictionary(), push._Push.deliver
    monkeypatch.setattr(push._Push, "deliver", timed)
    monkeypatch.setattr(push._Push, "_time_sending", trial)
    counts, start = {}, Exchange.start

    def count(rank, batch):
        counts.setdefault(rank, []).append(len(b"".join(batch)))
        return batch

    def counting(exchange, request, batches=None):
        start(exchange, request, batches and (count(exchange._rank, batch) for batch in batches))

    monkeypatch.setattr(Exchange, "start", counting)
    return lambda: {rank: sum(counts.pop(rank)) >> 20 for rank in list(counts)}
