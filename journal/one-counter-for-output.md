# One counter for a host's output

**Problem.** Lost output must be counted. [Scripts that had lost their relay](output-without-a-relay-was-not-counted.md) emptied their own pipes when the agent fell behind, and counted nothing.
Reading the code showed two more gaps. A session's pipes were never given to the agent, and the relay reported its total only four times a second.

**Rule.** Whoever takes bytes from a worker's pipe adds them to one eventfd. The agent has that and every pipe, and adds what is left in them once all processes have gone.
That replaced the relay's reports and the second total. A trial had added the eventfd beside them, for scripts only.

**A mistake.** The script's thread at first read and counted in Python. One run in two of the test lacked exactly 4,096 bytes: the read let the script finish, and Python's exit stopped the thread before it could count.
That loop is now native. A process that is killed between the two system calls still loses one read's count. Splicing each pipe into a file of its own would close that, for a third descriptor a worker.

**Cost.** An agent holds two descriptors for each worker, and one for each generation. A relay makes one more system call for each read.

## A lost host

The warning that output may be lost came only if the host's last frame had been text. That guess permitted silence. The warning now comes whenever a host has neither finished its output nor given a final count through its agent.

## What no runtime can see

Two workers run until their host loses power. One has just printed a line, and the other has not. No packet has left either host since, so the controller has the same bytes from both, and any count is wrong for one.
Only a `print` that waited for the controller's answer would differ. It would put a round trip in every write, stop workers whenever the controller pauses, and still miss native code and child processes, which write straight to a pipe.
torchrun leaves output on each host, and MPI's launchers forward it without waiting. Neither counts what is lost.

**Tests.** tests/host/test_output_losses.py, and `test_output_without_a_relay_is_counted_by_an_agent_that_has_fallen_behind`.
