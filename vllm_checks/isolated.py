"""Downloads the models, and then runs Python with these arguments beside two hosts that use TLS.

vLLM listens on every interface, and reports its usage by default. The rack lets nothing in or out.
"""

import os
import sys
from ctypes.util import find_library
from pathlib import Path

from benchmarks.rack import Rack

GPT2, SMOL = "openai-community/gpt2", "HuggingFaceTB/SmolLM2-135M-Instruct"


def main() -> None:
    os.environ["HF_HUB_ETAG_TIMEOUT"] = "120"  # The hub's client reads it as it is imported.
    from huggingface_hub import snapshot_download

    for model in os.environ.get("BENCH_MODEL", f"{GPT2} {SMOL}").split():
        snapshot_download(model, allow_patterns=["*.json", "*.txt", "*.safetensors"], ignore_patterns="*/*")
    openmp = Path(sys.prefix, "lib/libiomp5.so")
    recommended = find_library("tcmalloc_minimal"), openmp.exists() and str(openmp)
    os.environ.setdefault("LD_PRELOAD", ":".join(filter(None, recommended)))
    for name in "HF_HUB_OFFLINE", "VLLM_NO_USAGE_STATS", "DO_NOT_TRACK", "VLLM_CPU_KVCACHE_SPACE":
        os.environ[name] = "1"
    rack = Rack(hosts=2, cores=max(1, len(os.sched_getaffinity(0)) // 4), slots=12, agents="tls")
    command = [*rack.prefix(), sys.executable, *sys.argv[1:]]
    os.execvp(command[0], command)


if __name__ == "__main__":
    main()
