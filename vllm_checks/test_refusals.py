"""What is not supported is refused by name, before any worker starts."""

import asyncio
import subprocess
import sys

import pytest
from vllm import AsyncEngineArgs, EngineArgs, SamplingParams
from vllm.engine.protocol import StreamingInput
from vllm.v1.engine.async_llm import AsyncLLM

import oarlock
from oarlock.vllm import Executor
from vllm_checks.isolated import GPT2
from vllm_checks.server import OARLOCK


def start(**options):
    Executor(EngineArgs(GPT2, distributed_executor_backend=OARLOCK, **options).create_engine_config())


@pytest.mark.parametrize(
    ("options", "named"),
    [
        ({"enable_lora": True}, "--enable-lora"),
        ({"data_parallel_size": 2}, "--data-parallel-size"),
        ({"runner": "pooling"}, "pooling models"),
        ({"use_fp64_gumbel": True}, "--use-fp64-gumbel"),
        ({"scheduler_cls": "vllm.v1.core.sched.scheduler.Scheduler"}, "--scheduler-cls"),
        ({"speculative_config": {"method": "ngram", "num_speculative_tokens": 2}}, "--speculative-config"),
    ],
)
def test_an_unsupported_feature(options, named):
    with pytest.raises(oarlock.Refused, match=f"does not support {named}$"):
        start(**options)


def test_a_bad_number_of_standbys(monkeypatch):
    monkeypatch.setenv("OARLOCK_VLLM_STANDBY", "yes")
    with pytest.raises(ValueError, match="OARLOCK_VLLM_STANDBY must be a whole number"):
        start()


def test_another_version_of_vllm():
    code = "import vllm; vllm.__version__ = '0.33.0'; import oarlock.vllm"
    result = subprocess.run([sys.executable, "-c", code], capture_output=True, text=True)
    assert "needs vLLM 0.32.0, but 0.33.0 is installed" in result.stderr


def test_oarlock_alone_never_imports_vllm():
    code = "import sys; from oarlock import *; assert 'vllm' not in sys.modules"
    subprocess.run([sys.executable, "-c", code], check=True)


@pytest.mark.timeout(1800)
def test_streaming_input_fails_alone(monkeypatch, capfd):
    async def pieces():
        yield StreamingInput("Hello")

    async def reasons(engine, *prompts):
        params = SamplingParams(max_tokens=3, ignore_eos=True)
        streams = [engine.generate(prompt, params, str(index)) for index, prompt in enumerate(prompts)]
        return [[each async for each in stream][-1].outputs[0].finish_reason for stream in streams]

    monkeypatch.setenv("OMP_NUM_THREADS", "1")
    engine = AsyncLLM.from_engine_args(
        AsyncEngineArgs(GPT2, distributed_executor_backend=OARLOCK, enforce_eager=True)
    )
    try:
        assert asyncio.run(reasons(engine, pieces(), "Hello")) == ["error", "length"]
    finally:
        engine.shutdown()
    assert "does not support streaming input" in capfd.readouterr().out
