"""Runs the model on an Oarlock session. This is all that the demo asks of the runtime.

- Weights, caches and the latest token stay on the workers. The controller holds only refs to them.
- Each text has a cache of its own, so several may be generated at once, from any threads.
- An engine belongs to one generation. After `Session.restart`, make another.
"""

from collections.abc import Iterable, Iterator, Sequence

import cloudpickle
import numpy as np

import oarlock

from . import model
from .checkpoint import Checkpoint

# The model's code travels with the commands, so other hosts need no copy of this folder.
cloudpickle.register_pickle_by_value(model)


class Engine:
    """A model split over every worker of `session`.

    `shards` is `checkpoint.shards(workers)`, which the caller may wrap to show progress. Blocks until every
    worker holds its shard.
    """

    def __init__(
        self, session: oarlock.Session, checkpoint: Checkpoint, shards: Iterable[dict[str, np.ndarray]]
    ) -> None:
        self._session = session
        self._end_token = checkpoint.end_token
        self._shard = session.call(
            lambda shape, weights: model.Shard(
                shape, weights, oarlock.rank(), oarlock.size(), oarlock.allreduce
            ),
            checkpoint.shape,
            session.scatter(shards),
        )
        session.sync()

    def steps(self, prompt: Sequence[int], count: int) -> Iterator[oarlock.Ref]:
        """Issues a step each time it is advanced, without waiting. Each ref holds a list of one token."""
        call = self._session.call
        cache = call(lambda shard, capacity: shard.new_cache(capacity), self._shard, len(prompt) + count)
        tokens = prompt
        for _ in range(count):
            tokens = call(lambda shard, cache, tokens: shard.step(cache, tokens), self._shard, cache, tokens)
            yield tokens

    def generate(self, prompt: Sequence[int], count: int) -> Iterator[int]:
        """Yields `count` greedy tokens, or stops after the end token. Blocks for each.

        Raises `oarlock.SessionEnded` if a worker is lost. Every token yielded before that is right.
        """
        fetches = (step.fetch() for step in self.steps(prompt, count))
        # Stay one step ahead, so that the workers never wait for a token's trip to the controller and back.
        current = next(fetches, None)
        while current is not None:
            following = next(fetches, None)
            [token] = current.result()
            yield token
            if token == self._end_token:
                return
            current = following
