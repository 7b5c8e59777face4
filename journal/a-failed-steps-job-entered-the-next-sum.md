# A failed step's job entered the next step's sum

- **Found by** an independent check of clients' records, run by a model. 0.5.0 has it too.
- **How it showed.** A step gave "load, then `allreduce`" to a `ThreadPoolExecutor`, and raised before it waited. The next step summed eight ones, and every rank got -3996 as a success:
  four ranks' old job had met the other four's new one.
- **Cause.** A collective's tag has the command that its stream is in, whichever command the calling thread came from.
- **Fix.** Threads and pool jobs carry their command's `Origin` (_health/origins.py), and pass it on to what they start and to their nonblocking collectives. Once that command has failed, its
  number goes into their tags. They still match each other, and anything else is a `CollectiveMismatch` that names the failed command.
- **Cost.** One more attribute lookup in each collective. After a command that started a thread or job has failed, also one call into Python, on that stream.
- **Tests.** tests/collectives/test_left_running.py.

## What is left

| Idea, considered and not built | Why not |
|---|---|
| Tag every thread and job with its command | Ranks may start their threads in different commands, and one rank's thread may meet the others' commands. Both are correct, and would always mismatch. |
| Refuse the collectives of what a failed command started | An engine that the first request starts would die if that request is a bad one. |

So a job that a *successful* step did not wait for can still meet the next step's sum. That has no fix which lets correct programs run:
`test_ranks_may_start_their_threads_in_different_commands_or_have_none` is correct, and there too an earlier command's job meets the present command's sum. Only what the numbers mean differs.

The fix refuses one kind of correct program, for the same reason: a lasting thread that a failed command started, whose counterpart on another rank did not come from that failure.

A failed stage's thread that goes on to `send` leaves a value behind, as does a stage that sends and then raises. That is the known issue of a program that goes on after a stage's error.
