"""Keeps requests through a change of workers.

The scheduler has every token that a client was sent, and a lost step has sent none. So new workers only need
each request's tokens: they compute its cache again, as after any preemption.
"""

from __future__ import annotations

import time
from typing import Any
from weakref import WeakKeyDictionary

from vllm.logger import init_logger
from vllm.v1.core.sched import scheduler
from vllm.v1.core.sched.output import NewRequestData, SchedulerOutput
from vllm.v1.core.sched.request_queue import create_request_queue
from vllm.v1.outputs import ModelRunnerOutput
from vllm.v1.request import RequestStatus

from oarlock.vllm._processors import Replays

LOST = ModelRunnerOutput(req_ids=[], req_id_to_index={})
"""The result of a step if the workers that ran the last one are gone."""
_MAX_LOST_STEPS = 4
"""In a row. A request that itself kills workers must not do so for ever."""
_MAX_LOST_STEPS_FOR_A_TOKEN = 12
"""A long one begins again on new workers, so it may have good steps before each that kills them."""
_SHARED_LOST_STEPS = 2
"""After these at one length a request runs alone until its next token, so that others take no blame."""
log = init_logger("vllm.oarlock")


class Scheduler(scheduler.Scheduler):  # type: ignore[misc]
    def __init__(self, *args: Any, **kwargs: Any) -> None:
        super().__init__(*args, **kwargs)
        self._has_workers = self._suspect_has_room = True
        self._unknown_to_workers: set[str] = set()
        self._lost_at = WeakKeyDictionary[Any, dict[int, list[int]]]()
        """A request's length at each of its lost steps, by how many tokens it had sent."""
        self._lost_in_a_row = WeakKeyDictionary[Any, int]()
        self._replays = Replays(self.vllm_config, self.structured_output_manager._create_grammar)

    def add_request(self, request: Any) -> None:
        super().add_request(request)
        self._replays.note_new(request)
        if request.resumable:  # It holds its cache while it waits for input, and cannot be preempted.
            self._fail(request, "oarlock.vllm does not support streaming input")

    def schedule(self, *args: Any, **kwargs: Any) -> Any:
        """Without workers, steps are empty. So the engine still hears of aborts and signals."""
        if not self._has_workers:
            return SchedulerOutput.make_empty()
        if self._replays.follow_preemptions:
            for request in self.requests.values():
                if request.status == RequestStatus.PREEMPTED:
                    self._rewind(request)
        step = self._schedule_a_suspect(*args, **kwargs) or super().schedule(*args, **kwargs)
        if moved := self._unknown_to_workers & step.scheduled_cached_reqs.resumed_req_ids:
            self._unknown_to_workers -= moved
            step.moved_requests = [
                (NewRequestData.from_request(request, ()), list(request.output_token_ids))
                for request in map(self.requests.get, moved)
            ]
        if self._replays.are_needed:
            step.replayed_tokens = self._replays.next_tokens()
        return step

    def _schedule_a_suspect(self, *args: Any, **kwargs: Any) -> Any:
        """One that finds no room in the cache takes turns with the running requests, which will free it."""
        suspects = [
            request
            for request, lengths in self._lost_at.items()
            if _are_suspect(lengths.get(self._replays.count_sent(request), [])) and not request.is_finished()
        ]
        if not suspects:
            return None
        chosen = suspects[:1] if self._suspect_has_room else list(self.running)
        if self._replays.are_needed:
            self._rewind_all_but(chosen)
        others, waiting = [each for each in self.running if each not in chosen], self.waiting
        self.running: list[Any] = [each for each in self.running if each in chosen]
        self.waiting: Any = create_request_queue(self.policy)
        for request in chosen:
            if request not in self.running:
                waiting.remove_request(request)
                self.waiting.add_request(request)
        step = super().schedule(*args, **kwargs)
        waiting.prepend_requests(self.waiting)
        self.running, self.waiting = others + self.running, waiting
        self._suspect_has_room = bool(step.num_scheduled_tokens) or not self._suspect_has_room
        return step

    def _rewind_all_but(self, chosen: list[Any]) -> None:
        for request in [each for each in self.running if each not in chosen]:
            self.running.remove(request)
            self._preempt_request(request, time.monotonic())
            self._rewind(request)

    def _rewind(self, request: Any) -> None:
        """A processor may forget a request that leaves the batch."""
        self._replays.rewind(request)
        self.finished_req_ids.add(request.request_id)  # Only the workers hear this.

    def update_from_output(self, step: Any, output: Any) -> Any:
        if output is LOST and self._has_workers:
            self._start_over(step)
        elif output is not LOST and self._lost_in_a_row:
            for request in list(self._lost_in_a_row):
                if request.request_id in step.num_scheduled_tokens:
                    del self._lost_in_a_row[request]
        self._has_workers = output is not LOST
        news = super().update_from_output(step, output)
        if replayed := getattr(step, "replayed_tokens", None):
            for batch in news.values():
                for each in batch.outputs:
                    if each.request_id in replayed:
                        each.new_token_ids = []
                batch.outputs = [each for each in batch.outputs if each.new_token_ids or each.finished]
        return news

    def _start_over(self, lost_step: Any) -> None:
        self.reset_prefix_cache(reset_running_requests=True)
        for name, request in self.requests.items():
            sent, length = self._replays.count_sent(request), request.num_tokens
            # Only a new request gets its prompt's logprobs, so one that has sent nothing must be new too.
            if request.status == RequestStatus.PREEMPTED and (self._replays.are_needed or not sent):
                self._replays.rewind(request)
            if name in lost_step.num_scheduled_tokens:
                (lengths := self._lost_at.setdefault(request, {}).setdefault(sent, [])).append(length)
                self._lost_in_a_row[request] = self._lost_in_a_row.get(request, 0) + 1
                if self._lost_in_a_row[request] >= _MAX_LOST_STEPS:
                    self._fail(request, f"its workers were lost {_MAX_LOST_STEPS} times in a row")
                elif (count := len(lengths)) >= _MAX_LOST_STEPS_FOR_A_TOKEN:
                    self._fail(request, f"its workers were lost {count} times with no new token")
        self._unknown_to_workers = {name for name, each in self.requests.items() if each.num_output_tokens}

    def _fail(self, request: Any, reason: str) -> None:
        log.error("Request %s failed: %s", request.request_id, reason)
        self.grammar_compile_error_reqs.add(request.request_id)  # vLLM ends these, and tells their clients.


def _are_suspect(lengths: list[int]) -> bool:
    """Lengths differ only in a replay. A few such losses are chance, and replays one by one take long."""
    return (
        len(lengths) >= _MAX_LOST_STEPS or max(map(lengths.count, lengths), default=0) >= _SHARED_LOST_STEPS
    )
