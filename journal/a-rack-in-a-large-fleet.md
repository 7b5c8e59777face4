# A rack is lost in a large fleet

## The problem

The [runs of 0.7.0](wide-sessions-in-a-full-fleet.md) left 122 moves and three steps of 8 s unexplained, since the records had no reasons. They also had no domains, saved values or services.

## A search for each lost host

Domains put a wide session in one rack, so it loses all its hosts at once. A restart keeps the layout, and made one search for each lost host. Each of those began again, and asked up to 256 hosts for a place in the session's new domain.
Now one pass finds a host for all the nodes of a size. If it fails they are placed one by one as before, since several may fit one host.

These are simulated times for placement alone, in a fleet of 25 domains, of which the widest session's is lost.

| | Before | After |
|---|---|---|
| 5,000 hosts: the slowest recovery; its dials | 30.7 s; 6,514 | 1.9 s; 496. With two other seeds, 3.1 and 1.6 s. |
| All recoveries' dials | 11,892 | 3,586 |
| 900 hosts: the slowest; its dials | 2.7 s; 512 | 1.1 s; 240 |

The change moved the simulation's random draws, and a test's bound on connections then failed for a search that had not changed: 175 spare ones, against 128. A recovery kept a connection to each full host, to be in line there, even in a first try that never waits.
Now only a search that may wait keeps them, and the most is 87.

## The question for many machines

Ten trials on one machine [did not reproduce the moves](the-large-runs-faults-on-one-machine.md): links within a machine are no evidence, and hosts on the same cores are never compared.

1. Which verdicts make sessions move on crowded virtual machines with tunnels between them? Fourteen machines at the large run's crowding should show that, with each verdict's seconds kept for replay.
2. With that mended, do 120 sessions on 900 hosts, and 1,000 on 5,000, serve within 30 s, make no move, lose no value with a rack, and serve again within 10 s? The simulation's agents take no time, and a core carries about six real ones with their workers. So both need 101 machines of 8 cores.

The first is answered below. It also showed that 100 machines have no cores to spare for either fleet, so the second question takes 151, with 6 or 34 agents on each.

## Fourteen machines

Each had 8 virtual cores, and tunnels that use them. One run of each, with TLS, in domains of four machines. The last machine was frozen halfway through.

| | 16 busy sessions on 117 hosts | The same, with `OARLOCK_CORES=shared` | 130 light sessions on 650 hosts |
|---|---|---|---|
| Cores in use on the median machine; the most that was stolen from one | 6.2; 2.8 | 6.9; 2.4 | 5.6; 5.2 |
| The median session's median step | 175 ms | 175 ms | 63 ms |
| Moves; set-ups never used | 9; 1 | 4; 6 | 6; 11 |
| From the loss to the last session's serving | 47 s | 51 s | 56 s, and one never |
| Saves that failed; values lost | 1; 0 | 0; 0 | 26; 0 |

In the busy runs the struck session waited for slots while others were setting up moves. In the light run one machine lost most of its time to its hypervisor, and starts on it kept failing.
0.7.0 held the busy load at this crowding on 5.0 cores. That is not a regression that we can find: on one machine, in two alternating pairs, 24 workers at that rate took 1.13 and 1.18 cores, against 1.22 and 1.28 under 0.8.0.

**Verdicts in a crowd.** In most verdicts, other programs had over half of the cores of *every* host of the session. A host was compared with its best peer, and among eight noisy hosts some pair always differs by 1.8 times.
Slow tunnels on crowded machines were called slow links in the same way. These are the recorded seconds, replayed:

| Seconds with a verdict: processor; link | Default cores, of 1,812 | Shared, of 1,269 |
|---|---|---|
| As it was | 412; 36 | 91; 53 |
| If most machines are crowded, a host must be four times worse than the usual one, and a calm link must not queue at all | 73; 0 | 91; 0 |
| And a session's hosts on one machine count each other's work as their own, and only other machines are the usual, as now | 101; 7 | 93; 0 |

The last step made these records worse, since it raises the peers' shares too. It stays because without it a session is blamed for its own work, where several agents share a machine. The 91 are all of sessions on one host, which have no peer, and move only to spare cores.
The cost is that a crowded fleet's session stays on a host that is only three times worse than the rest.

**Saved values cost each agent 4% of a core,** or two cores on a machine of 50. Each part of a host went to another host, each pair of holders pinged four times a second, and each connection's three timers woke its agent apart.
Now one host's parts go together, a watched peer is pinged once a second, and the timers share a wake-up. With 24 agents on one machine, one run each, an agent fell from 3.9% and 32 sockets to 1.9% and 16. The three were not timed apart, and the first run had a profiler attached.
An agent with no session and no value takes 0.5%.

**Saves of sessions that were not struck failed in two ways.** A host took a copy and then fell silent, and the save gave up, though others had room. It now begins again, as after a hang-up.
And a save that met a silent host asked its neighbours next, for 5 s each, since it cannot know their domain until they answer. The next host is now the farthest from the silent ones too.

**What does not grow.** With a list of 4,992 addresses in place of 24, for the same agents, a controller's start, saves, restore and idling cost the same within the noise. A scatter of 32 new shards cost 0.2 s more of a core, for its budget of lookups.

## 120 sessions on 900 hosts

This run had the changes above, and **failed**. So the 5,000 hosts waited for [a later one](five-thousand-hosts.md).

The run had TLS and 151 EPYC virtual machines of 8 cores, with six agents of 8 slots on each, and tunnels with a 2 ms round trip. Halfway through its 120 s, one domain of 36 hosts was frozen, and 9 s later cut off.
The machines were not sound: hypervisors took over 30% of the busy time of 25, and 71% of one. Pairs are the median session and the worst.

| | |
|---|---|
| Workers in a session; in all | 8 to 64; 6,120 |
| A step; a worker's shard; its saved part | 16 KiB every 0.2 s; 8 MiB; 64 KiB |
| Start to the first correct step | 8 / 18 s |
| Commands a second, of 20,000 | 19,924 / **5,812** |
| A step's wait: p50; p99 | 0.05 / 14 s; 1.3 / 18 s |
| Sessions struck; from the loss to their error; to the next correct step | 6; 5.3 / 5.8 s; 9.0 / **11.2 s** |
| Wrong answers; values lost; saves that failed, of 1,359 | 0; 0; 0 |
| Errors in other sessions | **3** steps over 10 s late, all on the worst machine |
| Moves | **94**, of which 77 left a session that had a machine among the 25 |
| `oarlock status`: before the loss; after | 2.1; 4.7 s |

The new records put it down to the machines. Their hypervisors took 16% of the median one's busy time, over 30% from 25 of the 151, and 71% from the worst.

| The most that any of a generation's machines lost | Generations | Moves | Steps of over 0.5 s |
|---|---|---|---|
| Under 20% | 22 | 3 | 1.7% |
| 20 to 30% | 56 | 14 | 2.4% |
| 30 to 40% | 43 | 22 | 15% |
| More | 98 | 55 | 14% |

Our wrong guess had been that no host was slow because we had slowed none. Most of these verdicts were right, and the 122 of 0.7.0 may well have been too. The three errors were steps over 10 s late, all on the worst machine.

**What was needless was where they went.** 76 of the 102 successors were on a machine that lost over 30%. A host that sessions leave has room, and each supervisor must learn for itself that it is slow.
Now an agent measures the theft, and says in its handshake if that was over 30% when its cores were last busy. A search takes such a host last, and a move from a starved host does not take it at all.
An idle core's every wake-up counts as stolen, so the median machine read 28% before the run. That is why only busy seconds count, and why a cold start cannot know.

We replayed the run's thefts in the simulation, with three chances for each session on a robbed machine to move. Three seeds:

| | Moves | Onto a robbed machine | Sessions on one, of 79 at first |
|---|---|---|---|
| Agents say nothing | 205, 193, 190 | 189, 178, 173 | 63, 64, 61 |
| They say | 50, 51, 47 | 0 | 29, 28, 31 |

On real machines [it saved less](five-thousand-hosts.md#moves). Where every host is robbed, a search makes a whole pass before it takes any, and no session leaves a starved host.

| Not built | Why |
|---|---|
| A controller tells the agent of its verdict | It would cover slow links too. But one program's wrong guess would steer all others, and the other agents of a machine would not hear. |
| A multi-host standby must have spare cores to take over | The set-up is then already paid for, and its slots held. |

## Open

- A recovery cannot take the slots of another program's move.
- Struck sessions had new workers 3 to 5.5 s after the loss, and took about 5 s more to push shards and restore. A generation's first restore took a median of 1.3 s after a move, and its second 0.2. A worker's first save imports 23 modules, in about 20 ms, which may be part of that.
- A restore that has not found every part in 1.25 s begins to ask the whole fleet. [The later run](five-thousand-hosts.md#mended) shows what that cost.
- These machines cannot show "no move": a sixth of them really are slow. That needs cores that are not shared.
