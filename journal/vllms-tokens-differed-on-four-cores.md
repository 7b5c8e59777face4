# vLLM's tokens differed on four cores

**Found by** `make vllm` under `taskset` with four cores. 44 tests passed. With eager GPT-2, the seeded answer to the longest prompt differed from that of vLLM's own executor at its third token, in both of two runs.

The first guess was one of the new rules for supervisors. Five servers then got that request:

| Executor | Threads a worker | Third token | Log-probability of the second |
|---|---|---|---|
| vLLM's own | 2 | 632 | -3.0185 |
| Oarlock, with `nobind` | 2 | 632 | -3.0185 |
| vLLM's own | 1 | 50256 | -3.0169 |
| Oarlock | 1 | 50256 | -3.0169 |
| Oarlock 0.8.0 | 1 | 50256 | -3.0169 |

So the number of threads decides, and not the executor. The test asked for two, but Oarlock's workers leave a core of their share to the server, and so took one.
The test now gives every server one thread where cores are few. It still demands equal tokens.
