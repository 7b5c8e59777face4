# The process that owns a link encrypts it

## The problem

Between machines TLS is the default, and every byte crossed two Python tunnel processes ([encryption.md](encryption.md)). On two hosts of 8 cores, one
round of `serve` gave a p99 of 116 ms and 32 steps a second on 13 cores. Plain connections gave 27 ms and 115 steps on 5. A faster OpenSSL in the tunnels had
gained nothing, so the cost was their wake-ups and copies, and not the cipher.

The tunnels had bought three things, and each needed another answer: a library that C can call, links that act like plain sockets, and links that can be passed between processes.

## Which OpenSSL

| Option | Outcome |
|---|---|
| Python's `ssl` | Not built. C has no supported way to it, and heartbeats and collectives run without the GIL. |
| The system's `libssl`, loaded at run time | Not built. Debian 12's is 3.0, whose AES-GCM does not use wide vectors, and a slim image may have none. |
| Kernel TLS | Absent from the machines that we test on. |
| OpenSSL built with the package | Not built. Every install would need Perl and minutes, and every security fix a release of ours. |
| **The OpenSSL inside `cryptography`** | Kept. Its wheels carry a recent one for every Python, and its maintainers ship the fixes. |

Its bindings exist for pyOpenSSL, and are not promised to anybody else. So the dependency has an upper bound, as pyOpenSSL's has. Python sets the contexts up through them,
and gives C the addresses of 19 functions. They have no custom BIO, no read-ahead, no way to turn tickets off and no key update, which shaped what follows.
So, as in 0.6.0, a link keeps one key for its life.

## A link that acts like a socket

TLS may hold decrypted bytes while its socket shows none, and encrypted ones that the socket has not taken. About twenty places poll a link's descriptor, in Python and in C.
Teaching each of them to ask first would have left a hang for every one that was missed, now or later. Instead `native/tls.c` keeps `poll` true:

- It reads with `MSG_PEEK`, and takes the bytes out of the socket, with `MSG_TRUNC` and no copy, only when nothing is left to deliver.
- It reports the last bytes of a write as taken only when their record is in the socket. The writer therefore comes back, as it would after any short write.

No caller's waiting changed. The one new rule is that bytes which a write did not take must come first in the next, which every writer already obeyed.

A host's workers share one connection on which the monitor sends its verdict, and each only peeks. That still works: each inherits a copy of the session, and decrypts for itself.
A forked child can do nothing else with a link, because its records would repeat its parent's nonces.

## Passing a link on

| Option | Outcome |
|---|---|
| The agent routes on an opening that it does not trust, and the worker checks certificate and secret | Not built. Strangers would reach workers, which would need their own bounds on floods, and a refusal would no longer come from the agent. |
| **The agent authenticates as before, and passes a key exported from that session** | Kept. The new owner shakes hands under that key alone. 0.6.0's `status` and `drain` still work, since their connections are never passed on. |
| Early data, so that the dialler need not wait for the owner | The bindings cannot set it up. |

The price is a second handshake, and that a dialler now waits for the worker's GIL. The monitor does not count time in which that worker's GIL is held.

## What went wrong

- `SSL_want_read` stays true after a fatal alert. A damaged handshake looked like one that needed more input, and passed for a slow one. `SSL_get_error` is the only sound test.
- Tickets cannot be turned off, and arrive after the handshake. Unread, they would make an idle link look readable, and its close a reset. So the owner sends one byte after them, and the dialler waits for it.
- We ran the suites for promises, transfers, hosts, fleets and the store with TLS on everywhere (`pytest --tls`). They found one hang: the first small message to a script that had finished,
  whose process has no interpreter left to shake hands. Its relay now does that, and leaves the bytes unread. A dial that is under way just as the script ends can still fail, in time.
- The table of links gained a column that holds a pointer. A test with the old width crashed the interpreter, so the width is now checked.

## What a check found

An independent check, run by a model, used the feature on a machine with two to five runnable processes to a core.

- **No session could start with any `cryptography` but the newest.** Before 4.1, OpenSSL treats a shared key as a resumed session, and a listener that verifies peers refuses that unless its
  context has a name. Naming the one context only moved the failure to the dialler, which then takes its key for another context's. Each end now has its own. Releases 46 to 51 all work,
  and the test of installation runs the oldest.
- **A start hung for 600 s, and then blamed imports,** when its link stalled in one direction just after the handshake. The agent showed life though it had no request. It now does so only
  while the request arrives, or once it has. Plain links had this too.
- **`status --stack` failed on stacks of 160 KB.** The relay wrote once and closed. A tunnel's socket had room for that, and so has loopback, but not a new connection between hosts.
  That answer and a cache's holdings now wait for room.
- **About 130 strangers' connections a second ended a session,** as in 0.6.0, since a push's dial waited behind them. Each accepted connection read the certificates on a thread, which took 3.4 ms there.
  One reading now serves all that were in the listener's queue when it began, so none gets older files than before. Side by side, a flood of 500 a second ended the old code's session,
  and one of 850 did not end the new code's. Its new connections still took seconds. Accepting in batches was not tried, since a session's own burst would reach the bound on handshakes sooner.
- The link for output now waits for a relay that is still dialling the store. That only matters past 6.5 s, so it is a known issue.

It cut, stalled and flipped each of the 8,268 bytes of a dial to a worker. Every dial failed, but for three flips in a record's version, which TLS ignores, and no descriptor leaked.
A capture of three hosts showed none of the 11 markers that a plain one did, one for each kind of payload. All 84 chaos runs with TLS passed.
Half of those with hosts now use it. Their proxy learns a link's route from the dialler, so that faults can strike pushes and shards under TLS too.

## What it gained

Three alternating rounds against 0.6.0, with TLS, on Zen 3 cores in namespaces. They include [finer stripes and pairs of hosts](one-frame-for-each-pair-of-hosts.md) and [faster packing](where-a-slow-step-goes.md).

| Hosts × cores | Steps | p99, ms: before | After | Steps a second: before | After | Cores: before | After |
|---|---|---|---|---|---|---|---|
| 2 × 8 | 250 | 76-101 | 31-35 | 33-41 | 85-96 | 12.5 | 5.8 |
| 2 × 2 | 125 | 111-217 | 47-54 | 32-34 | 61-62 | 4.0 | 2.4 |
| 8 × 4 | 100 | Fails | Falls behind | 7.8-8.6 | 26-33 | 31 | 31 |

With this change alone, two runs on 2 × 8 gave 33 and 37 ms, and 89 and 83 steps, on another machine.

We expected the newer OpenSSL to be three times as fast. **On Zen 3 it is no faster,** since it has no AES-GCM for 256-bit vectors: a profile shows `aesni_ctr32_ghash_6x`, and both versions ran at 3.0 to 3.6 GB/s.
One thread that writes a frame to loopback and reads it back, from Python, takes these µs:

| Bytes | Zen 3: plain | TLS | With AVX-512, on a busy machine: plain | TLS |
|---|---|---|---|---|
| 64 | 12 | 14 | 14 | 17 |
| 32,768 | 15 | 41 | 16 | 31 |
| 131,000 | 32 | 129 | 29 | 70 |

Both ends of a handshake together take 1.7 ms with certificates, and 0.9 ms with a key.

## On real hosts

Hosts in namespaces share a kernel, so a send delivers its own packet, and nothing waits for an interrupt. The question for two real hosts and a controller: does the gain over 0.6.0 survive a real network's wake-ups and delay?

Only in part. We had two 8-core virtual machines about 2 ms apart, whose network runs in software on their own cores, and drifts by a factor of two. Three alternating rounds, of 40 steps on one stream and 300 on sixteen:

| | 0.6.0, TLS | Now, TLS | Now, plain | 0.6.0, plain |
|---|---|---|---|---|
| One stream: p50, ms | 172, 144, 129 | 123, 106, 107 | 156, 86, 91 | 102, 85, 82 |
| Sixteen: steps a second | 16, 21, 14 | 16, 20, 12 | 15, 20, 11 | 15, 20, 17 |
| Sixteen: p50, s | 2.3, 1.5, 2.5 | 2.8, 3.4, 4.2 | 3.4, 2.2, 4.3 | 2.7, 1.2, 3.9 |
| Sixteen: cores | 8.7, 8.8, 8.6 | 6.7, 6.7, 6.6 | 5.9, 6.3, 5.4 | 5.4, 5.8, 4.8 |

A lone step is a quarter quicker, and two cores are saved. But the link bounds the rate, none of the four holds the load, and the new code was the slower there, with TLS or without.
These runs had stripes of 2 KiB, which cost a tenth when we tried them alone, and are now 8 KiB. We did not repeat the table, so some of that loss may remain.
