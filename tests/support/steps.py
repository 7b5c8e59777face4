"""Requests of one command each, and the errors that they leave."""

import contextlib

import oarlock
from tests.support.sessions import PROMISE_S


class InSteps:
    """Like a stream, or some of its workers, but each call is a `step` block of its own."""

    def __init__(self, stream, workers=None):
        self._stream, self._workers = stream, workers or stream

    def on(self, ranks):
        return InSteps(self._stream, self._stream.on(ranks))

    def call(self, *arguments):
        with self._stream.step():
            return self._workers.call(*arguments)

    def send(self, *arguments):
        with self._stream.step():
            self._workers.send(*arguments)


def see_errors(stream):
    while True:
        with contextlib.suppress(oarlock.CommandError):
            return stream.sync(PROMISE_S)
