"""What the server's clients see, for Prometheus. Oarlock's own metrics cover the workers."""

import asyncio
import time
from collections.abc import AsyncGenerator, AsyncIterator, Iterator
from contextlib import contextmanager

from aiohttp import web
from prometheus_client import CollectorRegistry, Counter, Gauge, Histogram, generate_latest
from prometheus_client.core import CounterMetricFamily, GaugeMetricFamily, Metric

from ..hosting import BadInput
from .batch import Full
from .saved_pages import SavedPages

OUTCOMES = "answered", "full", "abandoned", "invalid", "failed"


class Metrics:
    def __init__(self, saved: SavedPages) -> None:
        self._registry, self._saved = CollectorRegistry(), saved
        self._registry.register(self)
        ours = {"namespace": "chat", "registry": self._registry}
        self._requests = Counter("requests", "Requests that have ended.", ["outcome"], **ours)
        self._open = Gauge("open_requests", "Requests that have not.", **ours)
        self.tokens = Counter("generated_tokens", "Tokens in answers.", **ours)
        self.first_token = Histogram(
            "first_token_seconds",
            "From a request to its first token.",
            buckets=[2.0**power for power in range(-4, 7)],
            **ours,
        )
        for outcome in OUTCOMES:
            self._requests.labels(outcome)

    def collect(self) -> Iterator[Metric]:
        saved = self._saved
        yield GaugeMetricFamily("chat_saved_tokens", "Tokens in saved cache pages.", saved.saved_tokens())
        yield CounterMetricFamily("chat_restored_tokens", "Tokens in restored pages.", saved.restored_tokens)
        yield CounterMetricFamily("chat_failed_saves", "Saves of pages that failed.", saved.failed_saves)

    def text(self) -> str:
        return generate_latest(self._registry).decode()

    @contextmanager
    def request(self) -> Iterator["Record"]:
        record = Record(self)
        try:
            with self._open.track_inprogress():
                yield record
        except BaseException as error:
            record.outcome = _outcome_of(error)
            raise
        finally:
            self._requests.labels(record.outcome).inc()


class Record:
    """Of one request."""

    def __init__(self, metrics: Metrics) -> None:
        self._metrics, self._began, self.outcome = metrics, time.monotonic(), "answered"

    async def counting(self, tokens: AsyncIterator[int]) -> AsyncGenerator[int]:
        is_first = True
        async for token in tokens:
            if is_first:
                self._metrics.first_token.observe(time.monotonic() - self._began)
            is_first = False
            self._metrics.tokens.inc()
            yield token


def _outcome_of(error: BaseException) -> str:
    match error:
        case Full():
            return "full"
        case asyncio.CancelledError() | ConnectionError():
            return "abandoned"
        case BadInput() | web.HTTPClientError():
            return "invalid"
    return "failed"
