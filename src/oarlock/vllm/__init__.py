"""Runs vLLM's workers on Oarlock: `vllm serve MODEL --distributed-executor-backend oarlock.vllm.Executor`.

This package rests on vLLM's internals, so it accepts one version. `make vllm` checks it against that one.
"""

import os
from typing import Any

import vllm

from oarlock.errors import Refused

VLLM_VERSION = "0.32.0"

if vllm.__version__.partition("+")[0] != VLLM_VERSION:
    raise Refused(f"oarlock.vllm needs vLLM {VLLM_VERSION}, but {vllm.__version__} is installed")


def __getattr__(name: str) -> Any:
    """vLLM asks while it settles its configuration. Workers never ask, and so import none of the server."""
    if name != "Executor":
        raise AttributeError(f"module {__name__!r} has no attribute {name!r}")
    os.environ.setdefault("VLLM_USE_V2_MODEL_RUNNER", "0")  # Or installing Triton would select it.
    from oarlock.vllm._executor import Executor

    return Executor
