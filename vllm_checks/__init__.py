"""Checks and benchmarks of `oarlock.vllm`, through `vllm serve` and the OpenAI client."""
