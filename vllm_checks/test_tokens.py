"""Oarlock's executor answers as vLLM's own does."""

import os

import psutil
import pytest

from vllm_checks.isolated import GPT2, SMOL
from vllm_checks.server import Server, hosts

PROMPTS = "The capital of France is", "def fibonacci(n):", "A", "It was a dark and stormy night. " * 40


@pytest.mark.timeout(1800)
@pytest.mark.parametrize("mode", ["--enforce-eager", "--no-enforce-eager"], ids=["eager", "compiled"])
@pytest.mark.parametrize(("model", "workers"), [(GPT2, 2), (SMOL, 3)], ids=["gpt2", "smol"])
def test_tokens_equal_those_of_vllms_own_executor(model, workers, mode):
    # The number of threads changes a product's last bits, and Oarlock's workers take one if cores are few.
    has_cores = len(os.sched_getaffinity(0)) >= 6 * workers
    threads = {"OMP_NUM_THREADS": "2" if has_cores else "1", "KMP_BLOCKTIME": "0"}
    with (
        Server(model, workers, mode, executor="mp", VLLM_CPU_OMP_THREADS_BIND="nobind", **threads) as own,
        Server(model, workers, mode, **threads) as local,
        Server(model, workers, mode, OARLOCK_HOSTS=hosts(workers - 1), **threads) as split,
    ):
        for server in own, local, split:
            server.ready()
        for prompt in PROMPTS:
            for sampling in {}, {"temperature": 0.8, "seed": 7}:
                expected = own.tokens(prompt, 32, **sampling)
                assert len(expected) == 32
                assert local.tokens(prompt, 32, **sampling) == expected
                assert split.tokens(prompt, 32, **sampling) == expected


@pytest.mark.timeout(1800)
def test_workers_get_their_cores():
    def cores_of_threads(pid):
        return [os.sched_getaffinity(thread.id) for thread in psutil.Process(pid).threads()]

    every = os.sched_getaffinity(0)
    lists = [set(sorted(every)[:2]), {max(every)}]
    setting = "|".join(",".join(map(str, cores)) for cores in lists)
    with (
        Server(
            GPT2, 2, "--enforce-eager", OARLOCK_CORES="shared", VLLM_CPU_OMP_THREADS_BIND=setting
        ) as bound,
        Server(
            GPT2, 1, "--enforce-eager", OARLOCK_CORES="shared", VLLM_CPU_OMP_THREADS_BIND="nobind"
        ) as free,
    ):
        for server in bound, free:
            assert len(server.ready().tokens("Hello", 4)) == 4
        for pid, cores in zip(bound.sessions(1)[0], lists, strict=True):
            assert cores_of_threads(pid).count(cores) >= len(cores)
        assert all(cores == every for cores in cores_of_threads(*free.sessions(1)[0]))
