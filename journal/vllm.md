# Running vLLM's workers

**Problem.** Most people who serve a split model use vLLM. Between hosts, its CPU backend sums over gloo, in the clear. In a first trial, a killed worker ended its server, and a stopped one hung it for 300 s.
That trial also ran vLLM on Oarlock. It needed a second flag, left the control groups on gloo, changed seeded requests at a fault, and was 14 to 20% slower than vLLM on one host.

## Choices

| Question | Chosen | Rejected |
|---|---|---|
| Restoring requests | The scheduler preempts all, and sends each one's tokens when it resumes. One with no token yet starts as new, so it keeps its prompt's logprobs. | Copying the cache to a standby, which every step would pay for |
| While there are no workers | Empty steps, ten a second | Blocking in the step: the engine would hear no abort or SIGTERM. |
| Seeded requests | Advance a new generator by one draw for each token. | Returning its 5 kB of state with every step |
| Later sessions | `set_up` loads, and `update` replays the engine's first calls and warms up. | A `set_up` that waits for the engine's start looks hung to the supervisor. |
| `/health` | The engine holds a socket's name while it has workers. | A call to the engine waits behind a long prompt. vLLM never calls an executor's `check_health`. |
| Noticing an ending | Read `supervisor.serving` every 0.1 s, which also retries a failed set-up. | A callback on sessions, which would still need a timer for giving up |
| Cores | Each worker binds itself. | `env` by rank: workers fork from one template, after OpenMP has read its variables. |
| The compiled sum | An operator that sums in place, and a key in `additional_config` | Without the key, vLLM's cache of graphs does not tell the executors apart. |

Every rank samples its own next input, and vLLM trusts them to agree. Unlike processors need not, and the result would be silently wrong. So rank 0 broadcasts its tokens.

## What turned up

- **Intel's OpenMP pins a forked child to the first core.** With PyTorch preloaded, four workers, their relay and the store shared one core, and made 4 to 14 tokens a second, against 46 to 78 when they were bound by hand.
  We first blamed the machine's load. Restoring the affinity after the fork still left OpenMP's threads pinned. Templates now set `KMP_INIT_AT_FORK=FALSE`, for every session that preloads a library.
- **vLLM rewinds a seeded request's generator after each part of a long prompt,** with a call that only GPUs' generators have. Recovery makes such parts likely, so the worker hides those generators from the sampler.
- **Its tensor-parallel group opens a ZeroMQ socket between hosts,** besides gloo. Without that queue it falls back to torch, and so to Oarlock.
- **The first session to be warm need not be the one that serves,** because `update` begins with a standby. The log now names both.
- **New workers loaded whatever the model's folder now held,** so a deploy followed by a fault continued texts on another model. Workers now checksum the tensors as they read them. Afterwards is too late, since vLLM packs them into native objects.
- **A cache that is computed again can differ in its last bits,** as after any preemption in vLLM. In bfloat16 that changed 7 of 10 texts in one run, and all 10 in another.
- **A request that loses steps may be their cause.** After two at the same token, or four in all, it runs alone until its next token.
- **A compiled model restarts slowly,** because vLLM fails to load its saved graph.

## The speed on one host

The aim was 5% from vLLM's own, and it is missed: [the manual](../docs/vllm.md#speed) has the figures. The workers compute the same, so the roofline is vLLM's speed.

| Change | Effect |
|---|---|
| The heap on huge pages, after warming up | On a quiet Zen 3, 50 (46 to 51) tokens a second became 55 (50 to 55) for one client, and 96 became 99 for eight. Kept. |
| Pinning, as vLLM does | 50 became 51 there, and 55 became 56 on the busy Zen 5. Not the default. |
| One command for both the forward pass and sampling, as a plain pickle; the sum at the tensor's address | Not measured by themselves |

The only comparison with AVX-512 ran on an overloaded machine. In a profile of a compiled worker there, about 40% of the samples were waits in collectives, and 11% waits for a command.
Oarlock's waits yield their core, and vLLM's spin, so a quiet machine may close some of the gap. That is untested. The compiled graph also calls back into Python for each sum, where vLLM's stays in C++. Try those two next.

The comparison between hosts has 2 workers, because vLLM's own executor failed an assertion at its start with 4.
