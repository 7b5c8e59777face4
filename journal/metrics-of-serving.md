# Metrics of serving

An agent's port showed slots and launches. A backlog of 400 commands and a killed worker left nothing there that lasted until the next scrape.

## What a command's latency is

Only the controller knows when a command was issued, and when all its hosts had finished it. Three designs were weighed, and the last was built.

- **Time each `get`.** It is exact, and needs no record of commands. But 400 calls followed by 400 `get`s give one long wait and 399 short ones, so the p99 would hide the very backlog that it is for.
- **Stamp each command on the workers.** It needs the latest of several hosts' clocks, and a message for each command.
- **Stamp each command as it is numbered, and close it at the acknowledgement.** Workers acknowledge at once only what somebody waits for, so any other command may count
  0.25 s too long. That errs towards alarm, and the manual says so. `backlog()` needs the same record.

A command is closed by its own ranks. With the lowest counter of all ranks, one busy rank would make every command for the others look slow.

`native/timeline.c` does this inside the native step that numbers a command, so Ctrl-C cannot part the two. Its cost, on a shared 32-core virtual machine under load:

| Measured | Without | With |
|---|---|---|
| Numbering and acknowledging alone, 64 ranks, best of 300 batches | 136 ns | 194 ns; 200 for one rank of the 64 |
| A local `send`, 4 workers, switched on and off in one session, three runs | 6.67, 5.22, 6.62 µs | 6.76, 5.29, 6.73 µs |
| A local round trip, likewise | 20.95, 19.41, 21.45 µs | 21.12, 19.23, 21.56 µs |
| A local round trip, ten alternating processes of each tree: least, median, most | 10.2, 17.3, 21.0 µs | 11.8, 19.6, 23.3 µs |
| A local `send`, likewise | 3.3, 5.6, 8.0 µs | 3.4, 5.7, 7.9 µs |
| A round trip through two agents, likewise | 203, 335, 383 µs | 194, 344, 437 µs |

The fourth row looked like a loss of 13%, but its runs differ by a factor of two. Switching within one session pairs the noise, and gave 0.03 to 0.17 µs a command.
That comparison leaves out one native call for each acknowledgement, which returns at once. These figures are from before calls were issued natively.

## How it reaches an agent

A reading goes with each renewal of a reservation, and with the `Stop` that ends it, so there is no new connection or thread, and the last figures arrive. Making one takes 5 µs.
Readings hold a generation's totals, not differences. Only rank 0's agent gets them, so `sum` is right. Each agent counts endings by itself, since a dead controller reports none.
Replicas go to all of a supervisor's hosts. The agent and `oarlock.metrics()` add up and print with the same code.

## What survives until a scrape

Tried with Prometheus 2.42, scraping six agents on loopback every 15 s, under two replicas and a standby:

- A backlog of 400 lasted 0.11 s. The gauge's highest sample was 1, and the peak showed 400. A peak that a scrape resets would be taken by Kubernetes's liveness probe, or a second Prometheus, so it lasts five minutes.
- The histogram counted 4,528 commands, as the client did. Its median was 18.5 ms, and the client's 17.3.
- A killed worker and a killed host each fired `OarlockSessionFailed`. That rule reads a timestamp, since `increase` misses a counter that is first seen at 1.
- TCP's round trip reached 20 ms on healthy loopback, probably from delayed acknowledgements. So the rule's limit went from 50 to 100 ms.
- Closing the supervisor fired `OarlockNotServing`. Telling that from a dead controller would need a last word to every agent that it ever used, so the rule fires for both.

| Names, and streams of each | Series | Time to print |
|---|---|---|
| 1, 1 | 44 | 0.8 ms |
| 32, 1 | 1,408 | 24 ms |
| 32, 16 | 13,888 | 113 ms |
| 1,000, 1 | 44,000 | 671 ms |

An agent prints on its one loop, which is why it keeps only 32 names that have no session. The first `oarlock.metrics()` took 78 ms, for its import.

## An independent check, run by a model

Prometheus scraped the chat server and its agents through overload, a kill and a frozen host. Both counted 6,667 commands, 86 withdrawals and 2 switches.
150 deliberate endings showed no fault at any agent. Eight of the nine rules fired for real trouble. The kernel could not be made to drop packets, so the ninth got simulated samples.

- **`OarlockLinkIsSlow` hardly ever fired for loss.** It needed a loss in each one-second sample for five minutes. With 3% of 40 packets a second lost for 6 hours, it fired for 2 minutes.
  On five-minute averages it fires for 350. It now waits ten minutes, so that one bad second, which stays in the average for five, raises no alarm.
- **The replica on which an update raised counted as `ended`,** 10 times of 10, since the update closes it. So bad weights counted towards `OarlockKeepsSwitching`. It is now a `failed_update`.
