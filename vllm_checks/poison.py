"""A logits processor that raises on one rank, for requests that ask."""

import os

from vllm.v1.sample.logits_processor import AdapterLogitsProcessor


def _fail(tokens, logits):
    raise MemoryError("as the request asked")


class Poison(AdapterLogitsProcessor):
    def is_argmax_invariant(self):
        return False

    def new_req_logits_processor(self, params):
        return _fail if (params.extra_args or {}).get("poison") and os.environ["RANK"] == "1" else None
