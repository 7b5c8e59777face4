# Finding the healthy hosts

Ordinary faults kept a service from hosts that were healthy and had room. The figures are single runs on one busy machine, with network namespaces for hosts.

## A host that drops full-size packets

Three hosts, a session on two, and an MTU of 1400 on one switch port: 8 requests of 8 failed, in each of three runs. The blame looked like the culprit, but it was right:
by the end the bad host weighed 17, and the healthy ones 10 and 3. The search was at fault. It waited for no suspect, and by then all three were suspects, so the slots that the
session held already always won. Now it takes a suspect only when no less blamed host has yet to answer. The fourth request is served.
The cost is up to 3 s of waiting for a silent host, and only when the alternative is a host with more blame.

A set-up that succeeds clears its hosts' blame, so a host that ended every generation afterwards could only tie with one that had failed once, and held slots win ties. Its weight now grows with its streak.

## A silent first nameserver

The C library gives it 5 s, and a host had 3 s to answer, the lookup included. So no placement succeeded, and the error blamed the host. Now the lookup comes before the host's
clock starts, and an error names DNS. A longer limit for answers would have slowed the handling of every dead host.

That alone would add 5 s to each search of a restart. So after 0.5 s a name's last answer stands in, while the lookup goes on and refreshes it. A cache with a lifetime
would also hide a change of address from a healthy resolver. A stale address admits nobody, since the handshake checks the secret. Callers join a slow lookup that is under way.

## A certificate that has expired

The agent checked only that its files loaded. Reading the end date would miss an expired or foreign authority, a certificate that is not yet valid, and one for only
one end. So every 2 s the agent shakes hands with itself in memory, and a failure shows in its status, health pages, metric and log.

## A slow holder of a kept shard

256 MiB took 2.4 s from the controller at 1 Gbit/s, but a holder at 100 Mbit/s was always preferred, which cannot take less than 21 s. These were considered and not built:

- To skip drained hosts: a drained host is the usual source in a move, and others can be slow too.
- A least rate: what is slow depends on the network.
- To let the controller send beside the holder: it would wait for each chunk that a slow reader had claimed, and would be loaded by every long transfer.

Instead the readers stop after 3 s, and the controller times two chunks of its own. If it is twice as fast, it takes over. If not, the holders go on, for four times as long. The put now takes 5.2 s.

## The slots of a dead standby

When the serving session and its standby each lost a host, the restart waited out `placement_timeout_s` for slots that the dead standby kept for its own restart.
Now, while nothing serves, every ended session but the one that is being restarted gives its slots back. Service returns within about 5 s, as it does with no standby.
The cost is that another controller may take the standby's slots meanwhile.

With that alone, the test still failed in 5 runs of 21. The two endings can be seen a moment apart, so the restart begins as that of a spare, which avoids the
standby's hosts and waits for nothing. The scheduler now tells an attempt that is under way of the outage.

## What an independent check, run by a model, found

**An ordinary restart lost its standby's slots.** On a full fleet, one worker was killed in each session, and no host was lost. During a `set_up` of 2 s, a waiting rival
took the standby's slots, which it could not on 0.6.0. Now ended sessions yield only once the search for slots has lasted 1 s. After the loss of a host that second falls within
the wait for its workers' leases: service returned in 4.9 and 5.2 s, against 5.1 and 5.2 s before.

**A healthy holder was called slow.** Two shards of 192 MiB were scattered at 200 Mbit/s, and a host kept one. Its reader stopped for the review at 3 s, but the review waited for
the controller's send of the other shard, and counted that wait against the holder. Now readers go on while the controller is sending.

| | Time | Sent by the controller |
|---|---|---|
| 0.6.0 | 8.6 s | 193 MiB |
| Readers idle until the review | 14.5 s | 328 MiB |
| Readers go on | 9.0 s | 193 MiB |

To review no such round would have been simpler, but a holder at 30 Mbit/s would then need over 50 s. Beside a new shard of 16 MiB, that scatter takes 11.4 s.
A review still costs a healthy `put` its chunks in flight: 10.9 and 11.7 s, against 10.7 s on 0.6.0.

The outage's test forbade any `FleetFull`, but a spare's attempt rightly raises one if the two hosts die 0.2 s apart. It now asks for a new session well before the placement's timeout.

No good certificate was refused: RSA, Ed25519, two curves, an intermediate authority, a chain, and 100 renewals. A name that moved was found as soon as one lookup had finished.

## Two older fault tests failed

All of this was taken out once because of them.

**A session with nowhere else to go never restarted on its draining host.** An outage gave up the ended session's slots, and a draining host does not give them out again.
Now those are kept. We first took that fix for a failure, having allowed less than the 39 s that the test takes with or without these changes.

**A push that should crawl for 30 s was over after 24 s,** with the right bytes, at 32 MiB and at 128. We guessed that many connections outran the proxy, and then that the
array was cached from an earlier `put`. Both were wrong. A trace of the rounds, with one host behind a proxy that gives each connection 100 kB/s:

| Time | Round |
|---|---|
| 0 to 21 s | The controller sends each chunk to either host. Two go to the slow one, side by side, and 2 MiB take 21 s. It reads the other 15 from its peer, which the proxy does not see. |
| 21 to 24 s | The quick host reads those two from the slow one. |
| 24 s | The review has the controller send them, in under 0.1 s. |

So the size never mattered, and the test had lasted 30 s only because the second round had the very fault that reviews mend. The system is right, and the test's premise had gone.
Its link now gives a push 60 kB/s, so that one chunk from the controller crawls for all 30 s, where before no single transfer crawled for more than 21. The assertions are unchanged.
A crawl from host to host, which it covered for 9 s, is in `test_a_slow_holder_is_left_only_for_a_quicker_controller`.

## What a second reading, by a model, found

- **A review counted only whole chunks.** Eight streams have 16 MiB in flight, so by arithmetic a holder under 45 Mbit/s has finished none after 3 s, and lost for good to a controller of any speed.
  Chunks in flight now count for the holder. A close call waits for the next review.
- **A review dropped a holder that was itself still receiving the shard,** so sessions that load the same weights together fell back to their controllers after 3 s. One that has been supplying chunks is now kept.
- **Workers looked up the names of holders outside their session,** within the 2 s that a source has. They now get the address that the controller reached.
- **One outage had ended after 0.7 s instead of 4.8.** That run was not reproduced. The wait for a lost host's workers is in `restart()`, which these changes do not touch, and it ends early if the monitor says that no lease is left.
  A supervisor's new session, like a standby, has never waited for another session's workers.
