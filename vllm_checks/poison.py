"""Logits processors for requests that ask: one raises on one rank, and the others have state."""

import itertools
import os

from vllm.v1.sample.logits_processor import AdapterLogitsProcessor, LogitsProcessor, process_dict_updates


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


def _remembering():
    """Forces each next token's id, from all those that the model has preferred so far."""

    def force(tokens, logits):
        preferred.append(logits.argmax().item())
        allowed = logits.isfinite().nonzero()
        logits[allowed[sum(preferred) % len(allowed)]] = 1e9
        return logits

    preferred = []
    return force


class Remembering(AdapterLogitsProcessor):
    def is_argmax_invariant(self):
        return False

    def new_req_logits_processor(self, params):
        return _remembering() if (params.extra_args or {}).get("remember") == "request" else None


class RememberingRows(LogitsProcessor):
    def __init__(self, config, device, is_pin_memory):
        self._rows = {}

    def is_argmax_invariant(self):
        return False

    def update_state(self, update):
        def new(params, prompt, output):
            return _remembering() if (params.extra_args or {}).get("remember") == "row" else None

        process_dict_updates(self._rows, update, new)

    def apply(self, logits):
        for row, force in self._rows.items():
            force((), logits[row])
        return logits


class Noting(AdapterLogitsProcessor):
    """Adds a request's letter to a file at each of its steps."""

    def is_argmax_invariant(self):
        return False

    def new_req_logits_processor(self, params):
        def note(tokens, logits):
            with open(params.extra_args["note_in"], "a") as file:
                file.write(params.extra_args["note"])
            return logits

        return note if "note" in (params.extra_args or {}) and os.environ["RANK"] == "0" else None
