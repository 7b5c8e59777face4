# A relay process, or relaying in a worker

## The problem

Each host needs somebody to copy commands from the controller's link into its ring, and replies back. A process for that
is one more to wake, on cores that workers already crowd. `serve` with 64 workers on 8 simulated hosts falls behind, and
the relays were a suspect.

## Both designs

In `c54d281`, `OARLOCK_RELAY_IN_WORKER=1` has a thread of each host's first worker run the relay's own copying code.
The relay still forks, watches and reports, since that must go on when the worker dies or holds the GIL. So this is the
cheapest version, and it handles no faults.

Alternating runs on 24 cores of a busy 32-core virtual machine, with hosts simulated on loopback:

| | **A process** | A worker's thread |
|---|---|---|
| `serve`, 16 workers on 2 hosts: p99, ms | 12.3, 15.5, 12.6 | 15.0, 20.8, 13.2 |
| The same: steps a second | 227, 230, 235 | 202, 229, 214 |
| `serve`, 64 workers on 8 hosts: p99, ms | 510, 295 | 377, 698 |
| Round trip, 16 workers on 2 hosts: µs | 279, 250 | 318, 281 |
| A call to its neighbour while that worker runs Python: ms | 0.35, 0.37 | 16, 17 |
| The same while that worker holds the GIL for 1 s: ms | 1.3, 1.4 | 952, 952 |

The thread saves no wake-up, since it sleeps on the link as the process did, and then it needs the GIL as well. The
worker's main thread could read the link and save one, but then no command would reach the host while it ran one. The
process stayed.

## The relays were the wrong suspect

By sampling, relays take 2% of the CPU time of `serve` on 2 hosts, and 1% on 8. On 8, the workers take 95%, and two thirds
of all samples are workers yielding to each other, against 5% in socket reads and writes. The same 64 workers as one
host make 80 steps a second, and as eight 23 to 32. Our reading is that each sum then has more rounds, and with 64
workers on 24 cores every round waits for each of them to get a turn. Real hosts would not share cores.
