# Pushing while serving

## Problem

With 2 GiB shards being pushed, the p99 of `oarlock bench serve` on 8 workers was 253 ms, against about 25 quiet. The
target is within twice the quiet figure.

## Options

Single runs of 3 s on an otherwise idle 32-core EPYC virtual machine, so the p99 is close to the worst step.

| Change | 8 workers: p99, ms | Pushed, GB/s | 16 on 2 simulated hosts: p99, ms | Pushed, GB/s |
|---|---|---|---|---|
| No push | 22 to 26 | | 45 to 49 | |
| 16 socket lanes, freed by the thread that runs commands | 253 | 3.9 | | |
| Freed in the background; 8 staging lanes, or 16 on TCP | 76 | 5.5 | 541 | 3.7 |
| 3 lanes | | | 52 | 3.0 |
| 2 lanes while commands flow | 43 | 5.2 | 51 | 3.1 |
| **1 lane while commands flow** | **30 to 32** | **3.2 to 3.7** | **44 to 46** | **1.9 to 2.0** |

## Choice

A push watches the command counter. While other threads issue commands, and for half a second after, only one lane
starts new stripes, or four across a real link. Stripes are under 128 MiB, so a wide push narrows quickly. An idle
session still gets all 16 lanes.

Freeing 512 MiB of huge pages took 4 ms, under the GIL and the address-space lock. A thread of the worker's now does
it, 32 MiB at a time. That change was not measured alone.

Lowering the lanes' priority was not tried: a starved thread that holds the GIL would stop the steps outright.
