# Keeping a core between steps

## The problem

Workers slept between steps. A trace showed the relay's wake-up putting two on one core, so that the last began 200 to 400 µs after the first, and its first sums were slow too.
An earlier trial of spinning gained up to a fifth, but had p99s of 26, 27, 166 and 1,083 ms, and nobody knew why.

## The stalls come from the hypervisor

One session took the variants in random order, 15 steps of `serve` at a time, on the same inputs, and we read each turn's steal time. This was a Zen 4 virtual machine on a busy host, with 8 workers on 2 hosts of 4 cores.
A cell is the median over turns of a turn's slowest step, the worst of them, in ms, and then the count of turns.

| Share of the cores' time stolen | Under 1% | To 6% | To 19% | More |
|---|---|---|---|---|
| Sleeping | 18, 18 (2) | 37, 40 (4) | 48, 113 (11) | 303, 333 (2) |
| Going home on waking | 21, 24 (7) | 23, 23 (1) | 66, 253 (9) | 250, 328 (2) |
| Pinned while asleep | 20, 21 (3) | 24, 31 (3) | 67, 157 (13) | |
| Spinning | 16, 19 (3) | 22, 76 (11) | 60, 198 (5) | |

So sleepers stall too, and nobody stalls without steal. A sum needs every core to be running at once: if each is away a fifth of the time, independently, 16 are all there 3% of it. Steps then come faster than they end, and the wait is their backlog.
We had guessed that spinners starved the relay. In fact they lost half as much time as sleepers, who must queue for a physical core at each wake-up. In a worse minute the slowest steps took 579 ms asleep, and 413 and 1,579 spinning.

## The options

The same method, on a quiet Zen 3 machine with TLS and rewritten inputs. The first figure is the median change in a step's wait.

| 16 workers on 2 hosts of 8 cores, 210 steps each | Change | p50, ms | p99 | Steps a second | Cores |
|---|---|---|---|---|---|
| Sleeping | | 9.9 | 26.8 | 94 | 5.1 |
| Going home on waking | −4% | 9.6 | 27.7 | 93 | 5.0 |
| Pinned while asleep | −6% | 9.3 | 30.8 | 96 | 5.1 |
| Spinning for 50 ms after any command | −13% | 8.6 | 24.1 | 103 | 16.3 |
| **Lingering** | −12% | 9.0 | 24.2 | 103 | 16.2 |

Where workers share cores, going home changed a step by −1% and pinning by +4% with 16 workers on 4 cores. With 64 on 32 they cost 16% and 22%.
So both lost, and [pinned-while-asleep.patch](pinned-while-asleep.patch) has them. Pinning would also hide a sleeping thread from the agent that divides the cores.

## Beside others

| | Sleeping | Lingering |
|---|---|---|
| A busy loop on one of 2 hosts of 4 cores, in turns under steal: p50, p99 in ms | 17, 200 | 13, 60 |
| Four loops there, where neither holds the load: steps a second, in three turns | 24 | 17 |
| Two sessions of 8 on 16 cores, one run of 125 steps: p50s; p99s | 3.6, 6.2; 13, 18 | 5.3, 5.4; 16, 22 |
| Four such sessions: the worst p50 and p99; the most cores for one | 6.6, 33; 1.6 | 5.8, 28; 1.8 |

In the last two rows the sleepers are 76b3c689, which differs in other ways too. The cores show that those sessions stopped lingering, as they should.

Under a real quota of 18 cores, 16 lingering workers and their controller were never throttled in 5 s. With 12 they slept and used 6.8, and were throttled four times in a run that includes their start.

**Open:** the hypervisor held that machine to about 10 cores in all. The two runs that lingered had p50s of 1 and 3 s, and the next, whose spinning the quota rationed, had 11 ms. They were not in turns, so the steal may just have ended.
If not, heavy steal should count as a quota does, and workers should gather on fewer cores.

## The rule

A stream's thread *lingers* for 50 ms after its last collective, so an idle session, or one that only runs small commands, sleeps as before. It does not linger:

- unless every stream of every worker has a core, with one more under a quota, or if spinning is [rationed](waiting-under-a-quota.md);
- once others have taken 6 ms more than a quarter of its core;
- once its affinity has been narrowed. The agent measures runnable time, so spinners would make it divide the cores among sessions that rarely collide, and could squeeze a larger neighbour.

After either of the last two it rests for a second, and four times as long each time that it happens again, up to 17 minutes. So sessions that fill a host between them wait much as they did before.
We weighed telling the agent which time was only spinning, but agents divide by what all of them can read in `/proc`.

## Spinning only when a step is due

Lingering takes 16 cores where sleeping takes 6, so we tried a middle way: sleep until 2 ms before the shortest of the last eight periods is over, and spin throughout if any step closely followed the one before.
These are turns of 40 steps on a Zen 3, with 16 workers on 2 hosts of 8 cores. Cells are the median change in a step's wait against sleeping; the same for steps of 128 KiB or more; the p99 in ms; and cores.

| | Sleeping | Lingering | Only when due |
|---|---|---|---|
| Alone, 480 steps | 32; 6.1 | −12%; −16%; 27; 16.3 | −8%; −11%; 29; 6.6 |
| Four busy loops on one host, 200 steps | 51; 6.5 | −7%; −9%; 41; 10.8 | −4%; 0%; 50; 8.0 |
| One loop, 195 steps in turns of 15 | 38; 6.3 | −2%; 35; 14.8 | −1%; 36; 11.1 |
| Two sessions on those cores, one run each | 27, 28; 2.8 | 26, 29; 2.8 | 25, 28; 2.8 |
| A quota of 18 cores, under steal, 120 steps | 43; 7.4 | −18%; −21%; 96; 16.1 | −7%; −5%; 37; 13.0 |

That quota never throttled. A run with a quota of 10, where nobody lingers, was lost to steal: all three had p99s of over 3 s.

**Lingering stays the default.** The slowest steps are the number that we want, and it gains most on those. It was no worse than sleeping beside loops or another session, though it had the worst p99 in the one run under steal.
The middle way also helps only steps that come by a clock, and a model's usually follow each other at once. [spinning-when-due.patch](spinning-when-due.patch) has it, for a fleet that pays for CPU time and has such steps.

Giving way at once, by spinning at idle priority, was not built: without a privilege, a thread cannot raise its priority again.
