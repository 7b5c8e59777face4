"""Runs the model on one generation of an Oarlock session.

- Weights and caches stay on the workers. The controller holds only refs to them.
- Each text has a cache of its own, so several may be generated at once, from any threads.
- A text's cache is freed when its generator finishes, is closed or is dropped. Its next step is withdrawn.
"""

import math
from collections.abc import Generator, Iterable, Sequence
from concurrent.futures import Future

import numpy as np

import oarlock

from . import stage
from .checkpoint import Checkpoint


class Engine:
    """A model split over every worker of `session`.

    `shards` is `checkpoint.shards(workers, stages)`, which the caller may wrap to show progress. Blocks until
    every worker holds its shard. The hosts keep the shards, so the next generation's engine sends none.
    """

    def __init__(
        self,
        session: oarlock.Session,
        checkpoint: Checkpoint,
        shards: Iterable[dict[str, np.ndarray]],
        stages: int = 1,
    ) -> None:
        self.session = session
        self._stages = stages
        self._end_token = checkpoint.end_token
        self._last_rank = len(session.members) - 1
        weights = session.scatter(shards, keep=True)
        self._member = session.call(stage.Member, checkpoint.shape, weights, stages)
        session.sync()

    def generate(
        self, prompt: Sequence[int], count: int, known: Sequence[int] = (), timeout_s: float = math.inf
    ) -> Generator[int, None, None]:
        """Yields those of `count` greedy tokens that follow the `known` ones. Stops after the end token.

        Blocks for each. Raises `oarlock.SessionEnded` if a worker is lost; the tokens before that are right.
        On a session with a `depth`, raises `oarlock.Expired` if the prompt waits for over `timeout_s`.
        """
        session, call = self.session, self.session.call

        def step(tokens: Sequence[int] | oarlock.Ref) -> tuple[oarlock.Ref, Future[list[int]]]:
            with session.step():  # So that an error costs only its own request.
                ref = call(lambda member, *inputs: member.step(*inputs), self._member, cache, tokens)
            return ref, ref.fetch(self._last_rank)

        with session.step(), session.deadline(timeout_s):  # The workers get both commands, or neither.
            cache = call(lambda member, size: member.shard.new_cache(size), self._member, len(prompt) + count)
            ref, fetch = step(prompt)
        # Known tokens go in one by one, as they did the first time. As one long prompt they would be summed
        # in another order, and a near tie later in the text could then fall the other way.
        for token in known:
            fetch.result()
            ref, fetch = step([token])
        try:
            for more in reversed(range(count - len(known))):
                due = fetch
                # In a single stage every worker has the token, so the next step need not wait for it here.
                if more and self._stages == 1:
                    ref, fetch = step(ref)
                [token] = due.result()
                yield token
                if not more or token == self._end_token:
                    return
                if self._stages > 1:
                    ref, fetch = step([token])
        finally:
            fetch.cancel()
