"""One of vLLM's workers, inside one of Oarlock's.

Steps travel as plain pickles. They hold only data, so they need none of the care that a call's arguments get.
"""

from __future__ import annotations

import os
import pickle
from typing import Any

import torch
from vllm import envs
from vllm.logger import configure_logging
from vllm.platforms import current_platform
from vllm.sampling_params import SamplingParams, SamplingType
from vllm.utils.cpu_resource_utils import get_allowed_cpu_list, parse_id_list
from vllm.utils.gc_utils import freeze_gc_heap
from vllm.v1.core.sched.output import NewRequestData, SchedulerOutput
from vllm.v1.serial_utils import run_method
from vllm.v1.worker import cpu_worker, gpu_input_batch, worker_base  # noqa: F401 - The first adapts the rest.

import oarlock
from oarlock._os.process_control import move_heap_to_huge_pages
from oarlock.vllm._communicator import connect
from oarlock.vllm._processors import BatchView, adapters_of, keep_processors, make_views
from oarlock.vllm._thinking import replay_thinking
from oarlock.vllm._weights import load_and_checksum


class Worker:
    def __init__(self, pickled_config: bytes, session_number: int) -> None:
        config, rank = pickle.loads(pickled_config), oarlock.rank()
        configure_logging(config.logging_config)
        _take_cores(local_rank := int(os.environ["LOCAL_RANK"]), int(os.environ["LOCAL_WORLD_SIZE"]))
        connect()
        # Or a request with no seed would draw the same numbers again on its next workers.
        self._seed = config.model_config.seed + session_number
        self._worker = worker_base.WorkerWrapperBase(global_rank=rank)
        place = {"rank": rank, "local_rank": local_rank, "is_driver_worker": rank == 0}
        self._worker.init_worker([{"vllm_config": config, "distributed_init_method": "env://", **place}])
        self._worker.init_device()
        self.checksum = load_and_checksum(self._worker)
        current_platform.update_block_size_for_backend(config)
        envs.enable_envs_cache()
        self._runner = self._worker.model_runner
        self._replayed_tokens: dict[str, int] = {}
        self._views: list[BatchView] = []
        self._runner.sampler.register_forward_hook(self._agree_on_tokens)

    def check_weights(self, first_checksum: int) -> None:
        """An error that is raised here makes the supervisor try other hosts."""
        if self.checksum != first_checksum:
            raise ValueError(
                "the model's weights on this host differ from those that this server first loaded: "
                "restore them, or restart the server"
            )

    def call(self, pickled_call: bytes) -> Any:
        return run_method(self._worker, *pickle.loads(pickled_call))

    def warm_up(self) -> None:
        """Even in eager mode, vLLM compiles some functions at first use, and again for a size of one."""
        params = SamplingParams(seed=0, top_p=0.9, repetition_penalty=1.1, logprobs=1)
        replay_thinking(self._runner.input_batch)  # Only now, since the cache's set-up may replace that.
        for adapter in adapters_of(self._runner.input_batch):
            keep_processors(adapter, self._runner.requests)
        self._views = self._views or make_views(self._runner.input_batch)
        for lengths in _warm_up_lengths(self._runner), [1]:
            step, end = SchedulerOutput.make_empty(), SchedulerOutput.make_empty()
            for index, length in enumerate(lengths):
                name, blocks = (
                    f"warm-up {index}",
                    tuple([1] for _ in self._runner.kv_cache_config.kv_cache_groups),
                )
                step.scheduled_new_reqs.append(
                    NewRequestData(name, [0] * length, [], params, None, blocks, 0, None)
                )
                step.num_scheduled_tokens[name] = length
                end.finished_req_ids.add(name)
            step.total_num_scheduled_tokens = sum(lengths)
            self.execute(pickle.dumps(step))
            self.execute(pickle.dumps(end))
        torch.manual_seed(self._seed)
        freeze_gc_heap()
        move_heap_to_huge_pages()  # The Python between layers then runs faster: see journal/vllm.md.

    def execute(self, pickled_step: bytes) -> bytes:
        """Also samples, unless that needs a grammar's mask from the engine."""
        step = pickle.loads(pickled_step)
        self._replayed_tokens = getattr(step, "replayed_tokens", {})
        for request, output_tokens in getattr(step, "moved_requests", ()):
            self._adopt(request, output_tokens)
        output = self._worker.execute_model(step)
        for view in self._views:
            view.follow(self._runner)
        if output is None and not step.has_structured_output_requests:
            output = self._sample(None)
        return _for_engine(output)

    def sample(self, pickled_grammar: bytes) -> bytes:
        return _for_engine(self._sample(pickle.loads(pickled_grammar)))

    def _sample(self, grammar: Any) -> Any:
        """A seeded request draws once for each token, and never part way through its prompt.

        vLLM would draw there and then rewind, which a CPU's generator cannot do.
        """
        generators, is_partial = self._runner.input_batch.generators, self._runner.discard_request_mask.np
        resting = {row: generators.pop(row) for row in list(generators) if is_partial[row]}
        output = self._worker.sample_tokens(grammar)
        generators.update(resting)
        return output

    def _agree_on_tokens(self, sampler: object, inputs: object, output: Any) -> None:
        """Each rank samples its own next input. Unlike processors may round a close call differently."""
        tokens = output.sampled_token_ids.numpy()
        for name, token in self._replayed_tokens.items():
            if (row := self._runner.input_batch.req_id_to_index.get(name)) is not None:
                tokens[row] = token
        oarlock.broadcast(tokens, 0, out=tokens)

    def _adopt(self, request: Any, output_tokens: list[int]) -> None:
        """Leaves the runner as if it had made these tokens itself, and then been told to preempt them."""
        generator = None
        if request.sampling_params.sampling_type == SamplingType.RANDOM_SEED:
            generator = torch.Generator().manual_seed(request.sampling_params.seed)
            torch.randint(2**31, (len(output_tokens),), generator=generator)  # The sampler's draws so far.
        self._runner.requests[request.req_id] = gpu_input_batch.CachedRequestState(
            req_id=request.req_id,
            prompt_token_ids=request.prompt_token_ids,
            prompt_embeds=request.prompt_embeds,
            prompt_is_token_ids=request.prompt_is_token_ids,
            mm_features=request.mm_features,
            sampling_params=request.sampling_params,
            generator=generator,
            block_ids=request.block_ids,
            num_computed_tokens=0,
            output_token_ids=output_tokens,
        )


def _warm_up_lengths(runner: Any) -> list[int]:
    """Of a few prompts that fit one step."""
    lengths = [5, 4, 3][: min(runner.max_num_reqs, runner.max_num_tokens)]
    return [min(each, runner.max_num_tokens // len(lengths), runner.max_model_len - 1) for each in lengths]


def _for_engine(output: object) -> bytes:
    return b"" if oarlock.rank() else pickle.dumps(output)


def _take_cores(local_rank: int, local_size: int) -> None:
    if (setting := envs.VLLM_CPU_OMP_THREADS_BIND) == "nobind":
        return
    if setting == "auto":  # vLLM puts a worker's memory on the NUMA node of its first core.
        nodes = sorted({each.numa_node for each in get_allowed_cpu_list()})
        homes = [nodes[rank * len(nodes) // local_size] for rank in range(local_size)]
        near = [each for each in get_allowed_cpu_list() if each.numa_node == homes[local_rank]]
        share = len({each.physical_core for each in near}) // homes.count(homes[local_rank])
        # Like vLLM, this leaves a core of each share to the server, because the threads spin.
        cores, threads = [each.id for each in near], max(1, min(torch.get_num_threads(), share - 1))
    elif len(lists := setting.split("|")) in (oarlock.size(), local_size):
        cores = parse_id_list(lists[local_rank if len(lists) == local_size else oarlock.rank()])
        threads = len(cores)
    else:
        raise ValueError(
            f"VLLM_CPU_OMP_THREADS_BIND has {len(lists)} lists of cores, "
            f"but there are {oarlock.size()} workers, with {local_size} on this host"
        )
    torch.set_num_threads(threads)
    runtime_threads = set(os.listdir("/proc/self/task"))
    torch.ones(threads << 16).sum()  # This starts OpenMP's threads. Intel's would not inherit the cores.
    for thread in "0", *set(os.listdir("/proc/self/task")) - runtime_threads:
        os.sched_setaffinity(int(thread), cores)
