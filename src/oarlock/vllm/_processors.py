"""Keeps the state of a server's own logits processors, which may depend on the logits that they have seen.

Those go with the workers. So on new ones a request begins again, and is made to choose the tokens that its
client already has. On the same workers, it keeps the processor that an adapter made for it.
No processor sees a request part way through its prompt, since the pieces differ from one time to the next.
"""

from __future__ import annotations

from collections.abc import Callable
from typing import Any
from weakref import WeakKeyDictionary

from vllm.v1.request import RequestStatus
from vllm.v1.sample.logits_processor import (
    BUILTIN_LOGITS_PROCESSORS,
    AdapterLogitsProcessor,
    BatchUpdate,
    MoveDirectionality,
    cached_load_custom_logitsprocs,
)


class Replays:
    """The scheduler's part."""

    def __init__(self, config: Any, new_grammar: Callable[[Any], Any]) -> None:
        self._new_grammar = new_grammar
        named = tuple(config.model_config.logits_processors or ())
        kinds = cached_load_custom_logitsprocs(named)  # It adds the installed plugins.
        self.are_needed = bool(kinds)
        self.follow_preemptions = not all(issubclass(each, AdapterLogitsProcessor) for each in kinds)
        self._sent = WeakKeyDictionary[Any, list[int]]()
        self._began_after_reasoning = WeakKeyDictionary[Any, bool | None]()

    def note_new(self, request: Any) -> None:
        if structured := request.structured_output_request:
            self._began_after_reasoning[request] = structured.reasoning_ended

    def count_sent(self, request: Any) -> int:
        return max(len(self._sent.get(request, ())), len(request.output_token_ids))

    def rewind(self, request: Any) -> None:
        """Makes a preempted request a new one."""
        if request.num_output_tokens == self.count_sent(request):
            self._sent[request] = list(request.output_token_ids)
        del request._output_token_ids[:], request._all_token_ids[request.num_prompt_tokens :]
        request.block_hashes.clear()
        request.update_block_hashes()
        request.status = RequestStatus.WAITING
        if structured := request.structured_output_request:
            structured.grammar = self._new_grammar(request)  # guidance keeps state through its `reset`.
            structured.reasoning_ended, structured.reasoner = self._began_after_reasoning[request], None

    def next_tokens(self) -> dict[str, int]:
        """For the requests that have yet to catch up with their clients, by name."""
        return {
            request.request_id: sent[request.num_output_tokens]
            for request, sent in self._sent.items()
            if request.num_output_tokens < len(sent) and not request.is_finished()
        }


class BatchView:
    """Gives a processor of the whole batch a batch of its own: the requests that are about to get a token."""

    def __init__(self, processor: Any) -> None:
        self._update_state, self._apply = processor.update_state, processor.apply
        processor.update_state, processor.apply = lambda update: None, self._apply_to_rows
        self._requests: list[Any] = []
        self._rows: list[int] = []
        """Of each, in vLLM's batch."""

    def follow(self, runner: Any) -> None:
        """Due in each step, before it samples. Like vLLM, it fills gaps with new requests, or the last."""
        rows, is_partial = runner.input_batch.req_id_to_index, runner.discard_request_mask.np
        due = [runner.requests[name] for name, row in rows.items() if not is_partial[row]]
        new, shown, added, moved = {id(each): each for each in due}, self._requests, [], []
        gaps = [index for index, each in enumerate(shown) if new.pop(id(each), None) is None]
        for each in new.values():
            index = gaps.pop(0) if gaps else len(shown)
            shown[index : index + 1] = [each]
            added.append((index, each.sampling_params, each.prompt_token_ids, each.output_token_ids))
        size = len(shown) - len(gaps)
        beyond = [index for index in reversed(range(size, len(shown))) if index not in gaps]
        for index, gap in zip(beyond, gaps, strict=False):
            shown[gap] = shown[index]
            moved.append((index, gap, MoveDirectionality.UNIDIRECTIONAL))
        del shown[size:]
        self._rows = [rows[each.req_id] for each in shown]
        self._update_state(BatchUpdate(size, gaps, added, moved) if gaps or added else None)

    def _apply_to_rows(self, logits: Any) -> Any:
        if self._rows == list(range(len(logits))):
            return self._apply(logits)
        if self._rows:
            logits[self._rows] = self._apply(logits[self._rows]).to(logits.dtype)
        return logits


def make_views(input_batch: Any) -> list[BatchView]:
    own = [each for each in input_batch.logitsprocs.all if type(each) not in BUILTIN_LOGITS_PROCESSORS]
    return list(map(BatchView, own))


def adapters_of(input_batch: Any) -> list[Any]:
    return [each for each in input_batch.logitsprocs.all if isinstance(each, AdapterLogitsProcessor)]


def keep_processors(adapter: Any, requests: dict[str, Any]) -> None:
    """vLLM would make a request's processor anew whenever that joins the batch."""
    new_state = adapter._new_state

    def kept_state(params: Any, prompt: list[int] | None, output: list[int]) -> Any:
        request = next(each for each in requests.values() if each.output_token_ids is output)
        if id(adapter) not in (kept := vars(request).setdefault("oarlock_processors", {})):
            kept[id(adapter)] = new_state(params, prompt, output)
        return kept[id(adapter)]

    adapter._new_state = kept_state
