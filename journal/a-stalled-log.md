# A stalled log stopped an agent

## The problem

An independent check of 0.8.0 froze the file system that held an agent's log. The next line blocked the agent's one thread, and a healthy session that needed a new connection ended with `HostLost`.
The agent did poll before each write, but a regular file is always "ready".

## Options

Only the last was built.

- **`O_NONBLOCK`** does nothing for a file, and would change the flag for all who share the descriptor.
- **A thread.** Agents fork, so they have none.
- **`io_uring`** is forbidden in many containers.
- **A child for each line** puts a fork into each generation's start.
- **One child, `oarlock-log`,** behind a packet socket. Chosen. The socket's buffer is the queue, and a line that does not fit is counted in the next that does.

The child exists only for a file or a terminal. A pipe or a socket answers a poll truly, so the agent still writes there itself. That leaves one gap: another writer could fill a shared pipe between the poll and the write.
A program's own agent logs only faults, and starts the child at its first, so a local session's start costs no more.

The child ignores SIGTERM and SIGINT, which may be for the agent's whole group. An agent that exits waits up to 2 s for it, because the last line may name lost values. It dies with the agent, and is replaced if it dies first.
Lines that were queued for a child that was killed are lost uncounted. The "listening on" line goes to the standard output, once, and is still written directly.

The check's script, with a frozen ext4, passes. The suite pauses the child instead, which needs no root: of 602 lines, each is written or counted.
