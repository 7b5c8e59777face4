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
