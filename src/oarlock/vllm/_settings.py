"""Refuses what would not survive a change of workers, or would bypass Oarlock, and fills in defaults."""

from __future__ import annotations

import os
from typing import Any

from vllm import envs
from vllm.config import CacheConfig
from vllm.platforms import CpuArchEnum, current_platform

import oarlock

_DEFAULT_CACHE_BYTES = 4 << 30
_CHECKSUMMED_FORMATS = "auto", "hf", "mistral", "pt", "safetensors"
_FORWARDED = "VLLM_", "HF_", "TORCHINDUCTOR_", "OMP_", "KMP_", "LD_PRELOAD", "DO_NOT_TRACK"


def refuse_unsupported(config: Any) -> None:
    model, parallel = config.model_config, config.parallel_config
    features = {
        "devices other than x86 and Arm CPUs": not current_platform.is_cpu()
        or current_platform.get_cpu_architecture() not in (CpuArchEnum.X86, CpuArchEnum.ARM),
        "pooling models": model.runner_type != "generate",
        "multimodal models": model.is_multimodal_model,
        "encoder-decoder models": model.is_encoder_decoder,
        "state-space models": model.is_hybrid or model.is_attention_free,
        "Model Runner V2": config.use_v2_model_runner,
        "--pipeline-parallel-size": parallel.pipeline_parallel_size > 1,
        "--data-parallel-size": parallel.data_parallel_size > 1 or parallel.data_parallel_index > 0,
        "--decode-context-parallel-size": parallel.decode_context_parallel_size > 1,
        "--enable-expert-parallel": parallel.enable_expert_parallel,
        "--nnodes (set OARLOCK_HOSTS)": parallel.nnodes > 1,
        "--numa-bind": parallel.numa_bind,
        "--api-server-count": parallel._api_process_count > 1,
        "--worker-cls": parallel.worker_cls != "vllm.v1.worker.cpu_worker.CPUWorker",
        "--scheduler-cls": config.scheduler_config.scheduler_cls,
        "this --load-format": config.load_config.load_format not in _CHECKSUMMED_FORMATS,
        "--enable-lora": config.lora_config,
        "--enable-sleep-mode": model.enable_sleep_mode,
        "--use-fp64-gumbel": model.use_fp64_gumbel,
        "--speculative-config": config.speculative_config,
        "--kv-transfer-config": config.kv_transfer_config,
        "--ec-transfer-config": config.ec_transfer_config,
        "--weight-transfer-config": config.weight_transfer_config,
        "VLLM_USE_RUST_FRONTEND": envs.VLLM_USE_RUST_FRONTEND,
        "VLLM_DISTRIBUTED_USE_SPLIT_GROUP": envs.VLLM_DISTRIBUTED_USE_SPLIT_GROUP,
    }
    if asked := [name for name, is_asked in features.items() if is_asked]:
        raise oarlock.Refused(f"oarlock.vllm does not support {', '.join(asked)}")


def adapt(config: Any) -> None:
    cache = config.cache_config
    is_default = cache.gpu_memory_utilization == CacheConfig().gpu_memory_utilization
    if is_default and cache.kv_cache_memory_bytes is None:
        # vLLM would give each worker nearly all of the memory, and leave none for its neighbours.
        cache.kv_cache_memory_bytes = _DEFAULT_CACHE_BYTES
    # This is in the key of vLLM's compiled graphs. Those of its own executor call another sum.
    config.additional_config["oarlock"] = oarlock.__version__


def count_from_env(name: str, default: int) -> int:
    if not (text := os.environ.get(name, "").strip() or str(default)).isdecimal():
        raise ValueError(f"{name} must be a whole number, 0 or more, not {text!r}")
    return int(text)


def session_options() -> dict[str, Any]:
    return {
        "name": "vllm",
        "hosts": oarlock.hosts_from_env() if os.environ.get("OARLOCK_HOSTS", "").strip() else None,
        "env": {name: value for name, value in os.environ.items() if name.startswith(_FORWARDED)},
        "preload": ["torch", "torch._inductor.compile_fx", "transformers", "oarlock.vllm._worker"],
    }
