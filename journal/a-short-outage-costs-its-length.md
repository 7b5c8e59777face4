# A short outage costs its length

## The problem

An independent check of 0.8.0 lost all packets for 3.6 s, and the session ended while the network was well. At 3.45 s half of them did.
TCP sends again about 0.4, 0.8, 1.6, 3.2 and 6.5 s after a loss, and a heartbeat has 5 s. The aim was 4.5 s, on old kernels too, with a dead host's error still within 10 s.

## Options

Only the first and the last were run. The rest were judged from what we know of the kernel.

| Option | Outcome |
|---|---|
| Cap the timer with `TCP_RTO_MAX_MS` | An earlier trial survived 3.8 s, and lost one session of six at 4.25 s. The least cap is 1 s, and it needs Linux 6.15. Left on, it also makes the kernel drop a silent link after 15 s. |
| A late heartbeat dials again, and the other links then probe | The first plan. But no call makes a link with a lost segment send again: new data, keepalives and the peer's packets all wait behind a window of one. So steps would stand until 6.5 s. Three kinds of link would need a TLS handshake and a replay, within a quarter of a second. |
| `TCP_THIN_LINEAR_TIMEOUTS` | It moves the gap to 4.4-7.6 s, and only for links with under four segments out. |
| Longer limits | 7.5 s for a heartbeat leaves no room for the others below 9 s, and every dead host would cost 2.5 s more. |
| **Appointments** | Chosen. |

## The rule

Since 4.19, Linux never sets a retransmission later than the link's `TCP_USER_TIMEOUT`. If that timeout is raised before it comes, the link sends again at that moment, and lives.
Each process looks at its links four or eight times a second, and 25 times while one has stalled. A stalled link gets appointments at 4.25, 4.75 and 5.25 s. Each timeout is raised 0.35 s before it comes.

- **A process that misses that moment loses the link.** So the looks are in C, on the heartbeats' threads, wherever user code could hold the GIL. For the same reason there are no earlier appointments, although they would make every outage cost at most 0.5 s more than its length: a pause within an outage of 2 s would then end a session that used to survive.
- **Where the kernel has the cap,** a stalled link gets it until it moves, which keeps gaps before 4 s to a second. Nothing depends on it, and `--old-kernel` refuses it with a seccomp filter.
- **The timeout counts from a recovery's first retransmission,** which the kernel does not show. We date it exactly if a look falls between the first two, and otherwise early. An early date makes an appointment late, and never fatal.
- **With no route,** bytes stay unsent, under a back-off of their own. Setting `TCP_NODELAY` tries them at once, so that is done at each look.
- **A dial** that has had no answer in 3.2 s starts anew every 0.8 s. Before Linux 6.5 its next try was at 7 s, past its limit of 6.5.

## The window was too narrow

The last heartbeat may be 0.25 s old when an outage begins, so a retransmission had to fall between 4.5 and 4.75 s. All runs are `python -m benchmarks.flap`, with 4.5 s, on two cores.

| Step | Sessions that ended, when packets were lost |
|---|---|
| An appointment at 4.6 s, and four looks a second | 2 of 72 |
| At 4.65 s, and eight looks a second on heartbeats' links | 2 of 120 as an old kernel, 0 of 120 as a new one |
| At 4.75 s, and a heartbeat's 5 s count from when it was due | See below |

All four were busy. A link that carries grants always has something unacknowledged, so its stall is dated early by up to a look's gap, and an appointment can fall inside the outage. We think that was the cause, but a trace of 239 stalls caught no ending.
It showed 233 first appointments within 50 ms of their time. The last step doubles the window. It delays the verdict on a silent host or controller by 0.25 s. Leases, and the bound of 9 s, are as they were.

## Results

Nine sessions at a time, on three hosts with TLS, for each of the six pairs of machines. "One way" loses packets, or the route, in one direction.

| 4.5 s of | Kernel | Ended | Longest wait for a step, in each trial |
|---|---|---|---|
| Lost packets, both ways or one | As an old one | 0 of 108 | 4.87 to 5.31 s, and once 6.18 |
| Lost packets, both ways or one | 7.3 | 0 of 108 | 4.81 to 5.41 s |
| No route, both ways or one | As an old one | 0 of 108 | 4.53 to 4.94 s |

We did not find the cause of the 6.18 s. An outage of 2 s cost 3.0 s, and one of 5.5 s ended every session, as it should. No real old kernel was run, and neither was a link with a long round trip.
The cost to `serve` was not measured. A look is one `getsockopt` for each link, on a thread that was waking anyway, but for four more wake-ups a second in a relay and about as many on a controller's heartbeat thread.

## A pause at the first appointment

CI's script once lost a session to an outage of 3.6 s: a link had closed itself, on a machine whose host was stealing time. The timeout for 4.25 s was raised only 0.35 s before it came, though its work was done
when the retransmission at 3 s set the timer. It is now raised at the first look after that. To check it, I stopped all relays, stores and workers from 3.8 to 4.4 s after an outage of 3.6 s began.

| Sessions that ended, of 6 in each trial | As an old kernel | 7.3 |
|---|---|---|
| Before | 6, 6*, 2, 5, 6 | 0, 6*, 2, 2, 2 |
| After | 0, 5*, 0, 0, 0; and 0 in four more | 0, 5*, 0, 0, 0 |

The starred trials came together, as a dozen test processes started, and sessions ended then in all ten runs on the machine, with or without the pause. I take that for a stall of the whole machine, as in one earlier trial.
Outside those two moments, none of 192 sessions ended in 4.5 s. The later appointments still need their 0.35 s, so the promise is as it was.

## Still open: a lost carrier

With a host's port down for 4.5 s, 4 sessions of 30 ended, all in one trial of five. None of 30 did at 3.6 to 4.1 s. We suspect ARP: Linux forgets its neighbours with the carrier, and asks again only once a second.
With `net.ipv4.conf.all.arp_evict_nocarrier=0`, none of 36 ended, but six trials prove little. We know of no way to hurry ARP without privileges.
