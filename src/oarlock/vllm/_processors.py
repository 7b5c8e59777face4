"""Keeps the state of a server's own logits processors, which may depend on the logits that they have seen.

Those go with the workers. So on new ones a request begins again, and is made to choose the tokens that its
client already has. On the same workers, it keeps the processor that an adapter made for it.
"""

from __future__ import annotations

from typing import Any
from weakref import WeakKeyDictionary

from vllm.v1.request import RequestStatus
from vllm.v1.sample.logits_processor import AdapterLogitsProcessor, cached_load_custom_logitsprocs


class Replays:
    """The scheduler's part."""

    def __init__(self, config: Any) -> None:
        named = tuple(config.model_config.logits_processors or ())
        self.are_needed = bool(cached_load_custom_logitsprocs(named))  # It adds the installed plugins.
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
            structured.grammar.reset()
            structured.reasoning_ended, structured.reasoner = self._began_after_reasoning[request], None

    def next_tokens(self) -> dict[str, int]:
        """For the requests that have yet to catch up with their clients, by name."""
        return {
            request.request_id: sent[request.num_output_tokens]
            for request, sent in self._sent.items()
            if request.num_output_tokens < len(sent) and not request.is_finished()
        }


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
