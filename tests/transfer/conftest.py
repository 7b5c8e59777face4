import pytest

from oarlock._controller.transfer import push
from oarlock._controller.transfer.sender import Exchange


@pytest.fixture
def sent(monkeypatch):
    """Pops the whole MiB that have left the controller for each rank."""
    # On a busy machine the controller may rightly find itself faster than a holder, and take over.
    monkeypatch.setattr(push, "_FIRST_REVIEW_S", 600)
    counts, start = {}, Exchange.start

    def counting(exchange, request, pieces=None):
        if pieces:
            counts.setdefault(exchange._rank, []).append(len(b"".join(pieces)))
        start(exchange, request, pieces)

    monkeypatch.setattr(Exchange, "start", counting)
    return lambda: {rank: sum(counts.pop(rank)) >> 20 for rank in list(counts)}
