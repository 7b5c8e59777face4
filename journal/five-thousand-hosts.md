# Five thousand hosts

The aim is 1,000 sessions on 5,000 hosts that all serve within 30 s, make no needless move, and serve again within 10 s of losing a domain, with no value lost and no error elsewhere.
[The run before](a-rack-in-a-large-fleet.md) stopped at 900 hosts.

## The questions, as written before the run

One machine carries 200 agents with their workers, so a list of 5,000 addresses was all that it could try. These need that many real agents, each with its own connections and saved values:

1. Do 1,000 controllers that search at once all serve within 30 s? If not, does the time go to the search, the start, the push or the first sum, and are the machines' cores full meanwhile?
2. When a domain of 4% goes from a fleet that is 90% full, is a value lost, does another session see an error, and where do the struck sessions' 10 s go?
3. Do restores begin to ask the whole fleet, and do repairs or sweeps load the hosts that were not struck? Each machine now notes its dials, connections and processor time every second.
4. Do an agent's idle cost and connections grow with the fleet?

100 machines had no cores to spare, so this takes 151, for one run of 120 s. The 900 hosts run again only if these machines are robbed as the last were, since nothing else would try the change to placement.

## The answers

[docs/scale.md](../docs/scale.md) has both runs, of be6f1f21 with more records. They shared one set of machines, and cost 189 core-hours. *Robbed* means that the hypervisor took over 30% of a machine's busy time.

1. **No: 18 of 1,020 started late.** The median machine used 4.2 of its 8 cores, so the fleet was not short of them.
2. **No value was lost, and the loss gave no other session an error.** But 14 of 51 recoveries were late. The 7 errors elsewhere came 57 to 75 s after it, from one machine that was losing 51 to 73% of its time.
3. **Restores did ask the whole fleet.** See [below](#mended). The loss itself cost the others little: the median machine went from 8 to 18 dials a second, and from 4.1 to at most 4.5 cores.
4. **No.** The median agent took 0.55% of a core idle, and 2.2% with its session and values. Among 24 hosts it had taken 0.5 and 1.9%. We did not count its connections apart from its workers'.

These are medians of each stage, with the worst total. The rest of a total is mostly the wait for the old generation's error.

| Among 5,100 hosts | Sessions | Until workers are up | Push | Two restores | First sum | Serving: median; worst | Late |
|---|---|---|---|---|---|---|---|
| Cold start, up to 64 workers | 801 | 2.2 s | 1.4 | | 0.3 | 4.1; 27 | 0 |
| … wider | 59 | 7.5 | 3.6 | | 2.4 | 14; 32 | 4 |
| … a replica among 16 | 160 | 11.1 | 2.0 | | 0.2 | 14; 47 | 14 |
| Recovery, up to 64 workers | 43 | 3.2 | 1.2 | 0.6 | 0.1 | 6.5; 13 | 6 |
| … wider | 8 | 9.8 | 3.0 | 3.2 | 2.7 | 22; 36 | 8 |

## What stands in the way

**A wide session's recovery is four stages in a row, and each is seconds long.** The one of 256 workers, whose controller was sound, had its first new host 4.5 s after the loss, and all its workers after 8.0. It then took 3.0 s to push, 3.1 to restore and 2.4 for its first sum.
Its controller's machine made 1,565 dials meanwhile, and a TLS dial costs about 3 ms under one GIL. Search, launch, push and restore each dial the session's hosts again. So 10 s needs one connection to each host that all four share, or a standby.
We cannot say how much sound machines would give back: seven of these eight sessions had a robbed one, and their hosts shared machines. The eighth, of 192 workers, took 19 s.

**A service's replicas search in turn, and the later ones find the fleet full.** Each looks through up to 256 hosts for a domain that it takes to be free of siblings. Now that it [knows them all](#mended), that may take longer. The sixteenth had its workers after 12 to 46 s, on controllers that lost only 2 to 25%.
The simulation had never had services, and it never forgot a domain. With them it gives 550 to 2,500 dials for each, and 3 to 13 s at 5 ms a dial. The real controllers were also pushing and saving for the earlier replicas.

**A recovery makes a whole pass before it takes a robbed host.** That is the price of the last change. Among 900 hosts, 67 of the 105 free ones were robbed, and the eight struck sessions wanted up to 57.
Five had begun their launch within 2.5 s, and their machines made 200 to 400 dials. The three late ones began after 7.5 to 13.5 s, with 800 to 1,400. Those three controllers were robbed too, by 36 to 46%.

**A wide session's second sum makes many more links.** In 47 of the 59 sessions of over 64 workers, one of the first steps after the first took 0.6 to 13 s. For one of 52 hosts, its six machines made about 3,100 dials in those 8 s. One that had no such step made no more than usual.
The first sum measures the links' delay. Above 30 µs for each host, `allreduce.py` then prefers one hop, which needs a link for each pair of hosts: 2,016 among 64, to save one hop of 2 ms. That is our reading of the counts and the code, and we have not reproduced it.

**These machines cannot show "no move", or "no error".** All but 4 of the 160 moves left a machine that had been robbed in the 15 s before, and all but one verdict named the hypervisor. The one was of a link that queued for 28 ms.
Of 2,037 steps of over 0.5 s, 1,926 had a robbed machine at the time. Another 107 came in their generation's first 8 s, which leaves 4.

## Moves

| 900 hosts | Robbed machines | Moves | Successors on a robbed machine | The worst session's commands a second | Errors elsewhere | The slowest recovery |
|---|---|---|---|---|---|---|
| Agents say nothing of theft | 25 | 94 | 76 of 102 | 5,812 | 3 | 11.2 s |
| They say | 24 | 74 | 24 of 74 | 19,134 | 0 | 19.4 s |

These are one run each, on different machines. Among 5,100 hosts, 26 of 86 successors were on a robbed machine.
The simulation had promised none, and a quarter of the moves. Its thefts were fixed, while real ones come and go: only 14 of the 24 machines were robbed just before their launch.

## Mended

**A push made a controller forget its hosts' domains.** The summary said that no session was in more than two domains, yet the hosts' addresses put some in ten or more.
An agent gave its domain only in answers on its own routes, and not when it passed a connection on to a worker. The controller believes the latest answer, so after a push those hosts had no domain, until a save asked them again.
So a standby or a later replica did not avoid them: each service's 16 replicas were in 11 to 15 domains, though a fleet this full may explain some of that. On three agents in two domains, a standby shared its replica's domain in 4 trials of 4, and now does in none of 4.
The tests had missed it because their `set_up` pushed nothing, and the benchmark on one machine names domains in its list of hosts, which nothing overwrites. Every answer now has the domain, and the theft.

**A sweep went on after its value was found.** A restore that lacks an answer after 1.25 s begins to ask every listed host, and a wide or busy controller's own dials can take that long: 259 of 2,306 restores did.
The answers then came, but nothing stopped the sweep. After two restores of 5 s, one machine made 9,500 dials in 18 s. The median machine made 400 in about that time.
A sweep now ends once no search lacks a part. With a list of 5,000, it then asks 256 hosts. That is counted in a test, and not timed on machines.

**A worker's first save imported 23 modules on its stream,** most of them for cutting models. Among 900 hosts, 1,059 of the 1,484 slow steps came in a generation's first 8 s, when it makes that save, and the median first save took 2.1 s against 0.4 for later ones.
A save with no axis now imports 4. In four alternating pairs on a busy machine it took 8 to 14 ms of a worker's processor, against 36 to 47. The benchmark's own `numpy.random` takes another 25 ms at that moment, so this is about half of the stall at best.

## Tried in simulation, and not taken

[shorter-searches.patch](shorter-searches.patch) has both. Neither would have met an aim, and the last simulated gain shrank on machines.

| Change | Before | After | Cost |
|---|---|---|---|
| A recovery takes a robbed host once it has asked 256. Six sessions of 64 workers, with the 900 hosts' free slots and 12 ms a dial; five seeds | The last has slots in 7.7 to 8.0 s | 4.4 to 4.5 s | 19 of the 30 land on a robbed host, against 15. The late recoveries' push and restore alone took 5 to 6 s. |
| A replica does not look for more hosts in a domain that has a sibling. The slowest of ten services among 5,100 hosts, with no theft; with theft, for two seeds | 11.2; 13.4, 10.8 s | 7.8; 11.0, 10.2 s | None seen |

Skipping the domains of robbed hosts as well changed nothing: 10.9 and 10.5 s.

## Wrong guesses

- That wide sessions would be the late starters, as under 0.7.0. None got `FleetFull`, and most of the late ones had 8 or 16 workers.
- That the first save explained the worst steps. It begins at the same moment as the second sum, and only the counts of dials told them apart.
