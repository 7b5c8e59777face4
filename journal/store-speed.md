# Store: the cost of waking a client

With 64 clients the store did about 35,000 gets and 31,000 adds a second. The aims were 42,000 and 43,000: twice
TCPStore's gets and level with its adds. `py-spy` put 79% of the server's samples in the `write` of a reply,
which runs the loopback TCP stack and wakes the client's core. So there were two things to remove: the stack,
with a Unix socket, and the waking, with clients that yield for 1 ms before they sleep. Commit 821b335 has both.

`oarlock bench store --workers 64` on a 32-core EPYC virtual machine, medians and ranges of three interleaved
runs, in thousands a second. The busy machine had a load of about 42 from other work.

| Design | Idle: gets | Idle: adds | Idle: CPU seconds | Busy: gets | Busy: adds |
|---|---|---|---|---|---|
| TCP, sleeping | 35 (31 to 38) | 31 (31 to 32) | 14 | 34 (28 to 36) | 29 (21 to 37) |
| **Unix, sleeping** | 47 (42 to 54) | 37 (35 to 44) | 14 | 39 (34 to 43) | 35 (20 to 44) |
| TCP, yielding | 23 (21 to 24) | 20 (17 to 22) | 53 | 40 (39 to 40) | 46 (42 to 50) |
| Unix, yielding | 30 (27 to 32) | 23 (23 to 24) | 57 | 68 (68 to 77) | 63 (38 to 67) |

The busy machine misled: it made Unix with yielding look twice as good as anything else, and that was the
design until the idle runs reversed the order. The likely cause is that 64 yielding clients take the server's
core, or its sibling thread, which an idle machine would have left to it. That was not confirmed. Yielding
also costs four times the CPU, so commit 414ec65 removed it.

An add took about 5 µs more than a get. The same commit stopped parsing a counter that the
last add wrote, and skips the accounting when its length is unchanged. On a second idle machine, which was
slower and noisier, adds went from 32 (24 to 34) to 36 (23 to 49) and gets stayed at 41. That gain is within the
noise. So gets are at the edge of their aim, and adds reach theirs in three runs of six, but not at the median.
TCPStore was not run again beside these. What remains is the waking, which one thread pays for once a reply.

## Not waking them at all

Waking a client still took half of the store's time. A client that is already awake when its reply is written costs nothing, and yielding had
failed only because it kept 64 processes runnable. So a client that asks again and again now sleeps on a timer, for about as long as its turn takes.

| When to doze | Outcome |
|---|---|
| Judged by the client's own waits (`addc7b9`) | A lone client slept through its replies after one large one, and a barrier was slower. |
| **The store says how many others it served meanwhile. Doze after 4 requests in a row behind 12 or more** (`b938980`) | Below |

Four alternating runs on 32 cores, at `446aff8` and `968fd52`, in thousands a second:

| | 64 clients: gets | Adds | 4 clients, which never doze: gets | Adds |
|---|---|---|---|---|
| Always woken | 41, 50, 53, 49 | 44, 40, 49, 47 | 34, 32, 36, 33 | 31, 31, 38, 31 |
| **Dozing** | 61, 80, 57, 73 | 60, 76, 52, 57 | 40, 37, 27, 41 | 36, 40, 26, 39 |

## Who uses the Unix socket

Workers on the store's host, with the `auto` transport. Choosing it whenever it could be reached was rejected,
because hosts simulated on one machine would then stop exercising TCP. It has an abstract name, so there is no
file to leak. Any user could take such a name and relay the handshake, and it bypasses TLS, so both ends check
that the other is the same user. The handshake, frames and retries are those of TCP.
