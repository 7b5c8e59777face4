# Waiting under a CPU quota

## The problem

A container with a quota sees many idle cores, but pays for all the time that it spends on them. Waiting ranks spun there, and Linux then stopped the whole
container, the working rank included. With 4 workers and a quota of one core, a step in which one rank works at a time was reported to take 94 ms, against 20 with
plain sleeping. The agent also read the quota only as it started, although a container can be resized.

## The options

| Option | Why not, or why |
|---|---|
| Never spin under a quota | Sums of ranks that arrive together take 7 times as long, on nearly 3 times the processor time: the last row below. |
| Confine the workers to as many cores as the quota | Not built. Containers cannot see each other, so they would choose the same cores. |
| Charge all spinning to a budget | Not built. A chain of small sums would use it up, and then be the first option. |
| **20 µs of each wait are free, and the rest shares a sixteenth of the quota** | The free part costs about as much as a sleep would. The budget lets ranks that have slept fall back into step. |

Spinning is rationed if the workers alone could spin past the quota, and for a minute after `cpu.stat` has shown any throttling. The second rule is for
other sessions, streams and threads in the container. The relay judges both, and shows the result in the status table, so a wait makes no system call for it.

## Measurements

`benchmarks/sharing.py experts` with 4 workers, one run of a second each, on a busy 32-core Zen 5 virtual machine. **The quota of one core was in files that nothing enforced.**
So the figure that counts is the workers' processor time for a step, which such a quota makes the least that a step can take. Cells are that, and the step's time, in ms.

| Work in each of 16 layers | 0.6.0 | Rationed | Plain sleeping |
|---|---|---|---|
| 1 ms | 66.9; 17.3 | **24.1; 19.2** | 22.9; 20.6 |
| 100 µs | 7.2; 1.8 | 5.7; 3.5 | 4.7; 3.6 |
| 30 µs | 2.6; 0.6 | 3.1; 1.4 | 2.8; 2.0 |
| None | 0.90; 0.23 | **0.83; 0.22** | 2.38; 1.69 |

Waits of just over 20 µs are the worst case, since they pay for both the spin and the sleep. No run under a real quota has confirmed these.
A controller's own spin, of at most 1 ms for a result, is not rationed.

## What follows the quota

It is read again after at most a second. Teams, polls between commands and a push's threads follow it in a running session. An agent's default slots
and BLAS threads follow it for new sessions. A session keeps its slots through a restart, so a smaller quota slows it but does not put it out.

The measure of a slow host still compares with the cores that a session began with. That is how a supervisor notices a new quota.
