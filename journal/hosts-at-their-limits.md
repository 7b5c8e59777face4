# Hosts at their limits

## The problem

A test that lowers one limit in one kind of process failed in 22 of the 36 cases for agents, templates, relays and stores. A process with no
descriptors could not accept a connection, or had it dropped by the kernel as it was passed over, so the caller saw silence or a hangup:
`LinkFailed` after 6.9 s, `StoreLost` after 7.1 s. And each attempt of a supervisor made a new placement, which knew nothing of the last
one's failure, so it chose the same host again.

## Room to answer

| Option | Outcome |
|---|---|
| Keep a few descriptors open, and close them to accept | Not built. They are useless once the limit is below their numbers, every fork must close them, and a connection that takes one may keep it. |
| Leave the connection queued until there is room | The dialler cannot tell that from a lost link. |
| Keep the soft limit 16 under the hard one, and raise it for one call | Chosen. It holds no state, and children inherit it. It gives nothing if an operator lowers both limits under a running process. |

The agent and the relay only pass most connections on, so with a spare descriptor pushes succeed. A store would keep one, so it refuses.
For address space, each event loop keeps 4 MiB mapped and untouched, and frees that when an allocation fails.

A wrong guess: that this reserve was enough for a relay. With 4 MiB free, a `get` of 72 MiB ended the session, because the relay queued up to
4 MiB of replies in a buffer that moves as it grows. It now leaves replies in the workers' rings unless it has room for that.

A TLS tunnel cannot refuse a connection in words before the handshake. So it stops taking connections while it still has room, and its
owner starts another, as after an idle one.

## Passing over a host

The agent's trial fork cannot find every fault: a failed import, or workers that die as they start. So the supervisor also remembers
which hosts failed it, across placements. Suspects are used only when the others have answered and will not do. Otherwise a sick host
that answers sooner than a healthy one would always win. Using a suspect clears the list, so that two suspects take turns.

A refusal, such as a failed `preload`, may be the program's fault or one host's. The supervisor tries up to four hosts before it raises one.
