# Healthy overload on 0.8.0

## Twenty minutes end nothing

One run at 6593643, with TLS. A supervisor had three replicas and a standby, of four workers each. Each spanned two of three hosts, which had a network namespace, one core, a link of 500 Mbit/s and four agents of two slots.
Ten kinds of work ran for a minute each, and then in reverse order: light, more computing than the cores could do, one busy host, sums of 8 MiB, a rank that sleeps for 4 s, one-way messages of 8 MiB,
a flood of small sums, replies of 8 MiB, one busy rank, and updates under load. Up to 32 clients each waited for their answer, on streams with a depth of 2, so the backlog was bounded.

No generation ended, no replica moved, and no warning was logged. All 203,104 answers were right, by their last element. The longest wait was 4.0 s.

## Does 0.8.0 fall further behind than 0.7.0?

It did in [two overloaded pairs of runs](the-large-runs-faults-on-one-machine.md). That load, the fleet benchmark's with 16 workers to a session and TLS, ran again on four cores, which other work could share.
The versions alternated, for 30 s a run. Each figure is the worst session's, and all runs are given, in order.

| | 0.7.0 | 0de9f0e |
|---|---|---|
| 3 sessions of 20,000 commands a second, with up to 1.1 cores idle: median step, ms | 237, 52, 19, 15, 13 | 100, 33, 16, 17, 14 |
| 4 sessions of 30,000, with none idle: median step, s | 0.66, 3.9, 2.6, 1.8 | 4.0, 0.87, 3.2, 3.7 |
| Their slowest step, s | 2.4, 5.1, 6.7, 2.8 | 4.5, 2.8, 4.0, 6.6 |
| Their commands, thousands a second | 28.3, 24.3, 22.8, 27.9 | 25.3, 27.3, 25.9, 22.8 |

No run had an error, a move or a wrong answer. The gap did not repeat: the ranges are alike, and each version was over four times behind the other in one pair.
A step's wait counts from when it was due, so a session that gets a fifth less than its load is 6 s behind after 30 s. The slowest steps are about that size, and need no stall to explain them.
We take the earlier gap for noise. Four pairs cannot exclude a cost of some percent, and 0.8.0's median was the higher in three.
