# Sleeps that cause more sleeps

## The problem

While a hypervisor stole time, `serve` on a rack [failed 714 of 750 steps](where-a-slow-step-goes.md#under-a-hypervisor-that-steals-time), and Intel MPI only slowed down.
We had blamed the contended mode, [wrongly](leaving-a-taken-core.md).

Between hosts, a wait in a collective spun for 5 ms and then slept. A virtual core that has slept comes back [one or two of the host's time slices late](steal-time.md), which is 3 to 6 ms.
So one stall of over 5 ms sends all the other workers to sleep. The next round waits for the slowest of them to wake, and by then the quicker ones sleep again. That can go on for a whole step.

## The experiment

We could not get steal time when we wanted it, so we imitated it. On each of the workers' cores, a real-time thread ran at random for 2% of the time, or 10% on the small hosts.
Another took the core, with odds of a half, once it had been idle for 200 µs. Each kept it for 3 ms, and for each further 3 ms with odds of a half.

One session took the variants in turn, with TLS, 20,000 small commands a second and batches of 4. Each had 69 steps on 2 hosts of 8 cores, and 100 on 2 of 2. The machine, a Zen 5, had other work. Times are ms.

| Spin | 2 × 8: a worker's sleeps in a step | Mean of a step's 64 sums | p99 | 2 × 2: sleeps | Sums | p99 |
|---|---|---|---|---|---|---|
| 5, as it was | 15.8 | 206 | 1,078 | 2.2 | 43 | 193 |
| 15, as on one host | 0.9 | 32 | 146 | 0.4 | 25 | 107 |
| **100** | 0.2 | 22 | 67 | 0.1 | 20 | 81 |

Ignoring long yields as well took a shorter run on 2 × 2 from 31 ms to 25. On 2 × 8, beside other programs, it took one from 67 to 199, so it was dropped.

## What we kept

A collective spins for 100 ms while the relay remembers steal time, which is for a minute. That also holds on a crowded host, where nobody spins between commands.
A spin used to end with the plan's time slice of 20 ms, and now goes on in the next. A contended core, a CPU quota or another stream's collective still cuts it short.

Without steal time nothing changes. There the longer spin gained nothing: the sums took 9.5 ms against 9.2 on 2 × 8 quiet Zen 3 cores, and 17.2 against 17.0 on 2 × 2. It would only spend more CPU time behind a slow rank.
With 64 workers on 8 × 4 and an eighth of a core really stolen, they took 40.9 against 43.0, which is within the noise.

It is no cure for a machine that is also overloaded. With a load average that rose to 88 on 32 cores, and the thieves, we ran `serve` on 2 × 8 with the rule forced off and on in turn.
Of 100 steps, 56, 59 and 57 failed without it, and 25, 19 and 27 with it.

## What we do not know

The imitation shows that slow wake-ups are enough for such a collapse. It does not prove that they caused the one that we saw, and Linux can move a thread away from our thieves, as it cannot from a hypervisor.
We have no run of the new rule under heavy real steal time, and did not run Intel MPI under the imitation. Nor did we time uneven work on shared cores, where a longer spin leaves Linux fewer idle cores to move it to.
