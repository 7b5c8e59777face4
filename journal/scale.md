# What grows with hosts and with sessions

## The question

There is no master, so a session should cost the same in a fleet of any size. Until these runs that had been seen only
on one machine, and never at the full command rate. [docs/fleet.md](../docs/fleet.md#measured-on-64-to-900-hosts) has
the method and the results at 64, 300 and 900 hosts. The first ran f43ab8e, and the others 14003c5.

The load was 20,500 commands a second because the measured rate is always a little under the one offered: its clock runs
until the last step has answered.

## With the fleet and its sessions

Hosts and sessions grew together, at 85% full, so these runs cannot tell the two apart. Placement was timed around
`Placement.acquire` in the same runs. Pairs are median / worst.

| | 64 hosts, 9 sessions | 300 hosts, 40 sessions | 900 hosts, 120 sessions |
|---|---|---|---|
| Placing a session: seconds | 0.04 / 0.17 | 0.08 / 0.44 | 0.13 / 0.78 |
| Placing a session: hosts asked | 16 / 48 | 16 / 48 | 16 / 112 |
| Replacing a lost host: seconds | 0.13 / 0.14 | 0.17 / 0.19 | 0.09 / 0.19 |
| Replacing a lost host: hosts asked | 32 / 48 | 16 / 16 | 16 / 16 |

The median session asks 16 hosts at every size, and every session got whole hosts. The
worst case grows, as the worst of more draws does. Detection, recovery and a host's memory are level.

A host's CPU rose by a third at 900 hosts, and so did a controller's, although each did the same work. The likely cause
is that the virtual machines shared processors with more of their kind. That was not measured.

Only two things ask every host: proving that the fleet is full, and `oarlock status`. With drained agents on one machine,
over loopback, under a load average of 70 (medians of three, at 656cd26):

| The asker's CPU seconds | 100 hosts | 300 hosts | 900 hosts |
|---|---|---|---|
| One pass that ends in `FleetFull` | 0.14 | 0.48 | 1.35 |
| `oarlock status`, before printing | 0.16 | 0.49 | 1.31 |

## With a session's own hosts

Medians over the sessions of each size, in the run on 900 hosts:

| | 8 workers, 1 host | 32 workers, 4 hosts | 64 workers, 8 hosts |
|---|---|---|---|
| Sessions | 13 | 6 | 81 |
| Start to the first correct step, s | 1.9 | 7.1 | 13.3 |
| p50 and p99 step wait, ms | 10, 35 | 17, 63 | 27, 66 |
| The controller's CPU, cores | 0.13 | 0.13 | 0.15 |

The start grows with the bytes pushed: workers join in under a second, and the rest is shards leaving one controller, one
after another. A restart sends only the lost host's, which is why it takes a few seconds. The
controller's CPU hardly grows, because it encodes a command once.

On one machine, at 20,000 commands a second (one run each, at 656cd26), the store and the sockets grow and the rest does not:

| | 2 hosts | 4 hosts | 8 hosts |
|---|---|---|---|
| The store: percent of a core; sockets | 0.6; 23 | 0.8; 41 | 1.3; 77 |
| The controller's sockets | 43 | 83 | 115 |
| A relay: percent of a core; sockets | 3.4; 15 | 2.8; 15 | 2.3; 15 |
| An agent: percent of a core; sockets | 0.16; 6 | 0.16; 6 | 0.16; 6 |

## What went wrong

No run on separate machines failed, and none was repeated. These are the weak points that the work showed.

**A controller does not fit beside 8 workers on one slow core.** At 300 hosts, one session fell 5 s behind and another
3 s, though both caught up. Each of the 12 worst sessions had workers on a host that also ran a controller. The 18
sessions with no such host had a p99 of 14 to 59 ms. On the fullest of those shared hosts the workers took 38% of the core,
the controller 15% and the tunnel 12%; the hypervisor stole 16%, the system took the rest, and nothing was idle. With three
times as many controllers some session would probably have missed the rate, so at 900 hosts they got machines of their
own. That avoids the problem and does not solve it, and it means that the three columns differ in more than size.

**One of the 120 sessions had a p99 of 1.3 s,** where the next worst had 0.36 s. One of its hosts was among the three
busiest, at 92% of its core as measured from outside, so it may have had too little to spare. That is a guess.

**The fault's time was not the order's time.** Destroying 18 machines took effect 7 s after it was asked for, so the
summary's `fault_to_error_s` read 12.3 s for sessions that had been answering correctly until 5 to 6 s before their
error. The summary also counts from the last correct answer, which needs no clock but the controller's.

**Placement flooded a slow network.** That was found by reading, and fixed before the runs: see
[placement.md](placement.md). How the old search would have fared on them is not known.

**Pinning 8 agents to a core each on a shared machine was no rehearsal.** Other programs had those cores, and two runs
held only 7,000 and 11,700 commands a second.

## What would break first at 9,000 hosts

This is reasoning from the figures above, not measurement.

1. **A full fleet.** At 1.5 ms of CPU a host, one pass takes 14 s, and each batch of 64 with a silent host adds 0.1 s.
   That is well past the default wait of 5 s, and every waiting controller does it. A session that has lost a host waits
   as long to learn that there is no spare. Hosts could pass on hints about who has room.
2. **`oarlock status`,** at the same 14 s.
3. **The host list,** which a session reads once, so it cannot restart onto hosts that were added later.

A fleet with room has no part whose work grows with it. Real shards would hurt sooner, at any size: all of a session's
bytes leave through its controller's link, which here carried 512 MiB in about 10 s.
