# Store: where a request's time goes

The first version aimed at 44,000 gets and 49,000 adds a second with 64 client processes, and missed both.
[store-speed.md](store-speed.md) has the later work, with aims taken from the TCPStore figures below.

Each client ran a closed loop over loopback TCP for 1 s a run, with 64-byte values, on a 32-core EPYC virtual
machine that was running other work. The figures are rough: medians and ranges of five interleaved runs, with
the frame codec still in Python.

## The size of a read

The guess was that decoding and the exactly-once record would dominate. They do not: the state takes 1.1 µs
for a get and 3.0 µs for an add, and the frame codec 3.7 µs. But a write and a read of one small frame took
28 µs when `os.read` asked for 256 KiB, and 9 µs when it asked for 64 KiB. Python allocates the full size
first, and the likely cause is that glibc maps fresh memory for each block over 128 KiB.

| Server | Gets a second | Adds a second |
|---|---|---|
| This store, 256 KiB reads | 15,800 (13,200 to 24,900) | 15,800 (13,400 to 27,000) |
| This store, 64 KiB reads | 32,900 (29,600 to 46,600) | 29,200 (28,200 to 45,200) |
| A bare epoll echo in Python, as a ceiling | 46,300 (37,800 to 58,500) | 46,200 (42,500 to 60,900) |

The same echo over Unix sockets was 16 to 35% faster than over TCP, in two runs of each. The store later
took them up for clients on its own host.

## Yielding before sleeping

A profile put 60% of the server's samples in its `write`, which has to wake the client's core. Commit 030776a
had the client poll and yield for 1 ms before it slept. Both variants here use 64 KiB reads:

| Variant | Gets a second | Adds a second |
|---|---|---|
| The client sleeps at once | 37,500 (26,600 to 40,200) | 27,200 (26,200 to 35,700) |
| The client yields for 1 ms | 30,100 (9,800 to 65,100) | 32,900 (10,500 to 37,400) |
| TCPStore of torch 2.14.1 | 20,900 (16,100 to 26,100) | 42,900 (30,300 to 51,700) |

Yielding gave the best run and the worst, and no steady gain. In a separate run, yielding for 2 ms raised the
clients' CPU time from about 120 µs a request to about 730. Workers need those cores, so the client sleeps.
