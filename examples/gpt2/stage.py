"""One worker's place in the pipeline. This module runs on the workers.

- A stage is a run of ranks that sum among themselves. With one stage, that is the whole session.
- All members of a stage hold the same hidden state, so each hands it to its own counterpart in the next.
- Only the first stage reads a step's tokens, and only the last learns the next one.
"""

from collections.abc import Mapping, Sequence

import numpy as np

import oarlock

from .model import Cache, Shape, Shard, share


class Member:
    """This worker's part of one of `stages` equal stages."""

    def __init__(self, shape: Shape, weights: Mapping[str, np.ndarray], stages: int) -> None:
        rank, size = oarlock.rank(), oarlock.size() // stages
        stage = rank // size
        group = oarlock.group(share(oarlock.size(), stage, stages))
        layers = share(shape.layers, stage, stages)
        self.shard = Shard(shape, weights, group.rank, size, lambda x: group.allreduce(x, out=x), layers)
        self._source = rank - size if stage > 0 else None
        self._target = rank + size if stage < stages - 1 else None

    def step(self, cache: Cache, tokens: Sequence[int]) -> list[int] | None:
        """Like `Shard.step`, but only the last stage has a result."""
        # The position is the tag, so stages that fell out of step would get an error and not a wrong token.
        shard, start = self.shard, cache.length
        x = shard.embed(tokens, start) if self._source is None else oarlock.recv(self._source, tag=start)
        x = shard.transform(cache, x)
        if self._target is None:
            return [shard.choose(x)]
        oarlock.send(x, self._target, tag=start)
        return None
