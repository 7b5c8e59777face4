"""Requests of one command each, and the errors that they leave."""

import contextlib
import itertools

import oarlock
from oarlock._controller.commands.sequencer import step_of_entry
from tests.support.sessions import PROMISE_S

_numbers = itertools.count(1 << 40)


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


@contextlib.contextmanager
def slow_step():
    """Workers get its calls as one step's, but one at a time, as from a slow link. It needs no depth.

    So a test can wait between the stages, to choose what the workers have done when the next one comes.
    """
    token = step_of_entry.set(next(_numbers))
    try:
        yield
    finally:
        step_of_entry.reset(token)


def see_errors(stream):
    while True:
        with contextlib.suppress(oarlock.CommandError):
            return stream.sync(PROMISE_S)
