"""Logits processors for requests that ask: one raises on one rank, and one has state."""

import itertools
import os

from vllm.v1.sample.logits_processor import AdapterLogitsProcessor


def _fail(tokens, logits):
    raise MemoryError("as the request asked")


class Poison(AdapterLogitsProcessor):
    def is_argmax_invariant(self):
        return False

    def new_req_logits_processor(self, params):
        return _fail if (params.extra_args or {}).get("poison") and os.environ["RANK"] == "1" else None


class Counting(AdapterLogitsProcessor):
    """Forces each next token's id, from how often it has been called."""

    def is_argmax_invariant(self):
        return False

    def new_req_logits_processor(self, params):
        def force(tokens, logits):
            logits[next(ids)] = 1e9
            return logits

        ids = itertools.count(first := (params.extra_args or {}).get("count_from", 0))
        return force if first else None
