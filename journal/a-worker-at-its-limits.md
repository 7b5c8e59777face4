# A worker at its limits

## The problem

With no address space left, `put` hung for ever. With no thread, descriptor or file size left, a push ended the session with
`LinkFailed`, sometimes only as "Connection reset by peer". A worker that could not start showed as `WorkerLost` with status 1.

## A thread that is created and never runs

The C library keeps the stacks of finished threads, so it can create a thread when nothing more can be mapped. That thread cannot
allocate its first Python frame, and exits before it sets the event that `Thread.start` waits for.

| Option | Verdict |
|---|---|
| A timeout | Not built. On a loaded machine it would refuse a thread that then runs. |
| A callback in the dying thread | Not built. It would need memory at the worst moment. |
| **Watch a weak reference to the function that the thread was given** | The interpreter drops it as the thread exits, so the answer is exact. |

With a spare stack and without, `start_thread` raised, and worked again once the limit was lifted, on Python 3.11.7, 3.12.15, 3.13.16,
3.14.8 and 3.15.1.

## A connection that there is no descriptor for

The kernel closes a passed descriptor that does not fit. The controller then sees a hangup before the worker can say why.

| Option | Verdict |
|---|---|
| The relay keeps its copy until the worker confirms | Not built. It adds a message to every connection. |
| Raise the soft limit for a moment | Not built. The limit is the whole process's, and user threads would take the room. |
| **Peek first, and keep two descriptors in reserve** | `MSG_PEEK` shows whether the descriptors fit, and leaves the connection open in its queue. |

A push that needs the reserve is refused in its answer, `Arrived.exhausted`, which fails only that call. The worker then reads until
the controller hangs up or pauses, since closing with bytes unread resets the connection. A link to a peer keeps the reserved descriptor.
If even the reserve makes no room, the generation ends with `OutOfResources` while the connection is still queued.

## Needing less

A shard that cannot have a shared file arrives in private memory, and is not kept. Verifying and downloading use the threads that they can
get. With none, the controller sends the shard. A stream's queues are mapped without a descriptor.

## What still ends the generation

Peers are already waiting when a link, a message ring or a nonblocking operation cannot be set up, and a command cannot be skipped. So
those end with `OutOfResources`, as does a `put` of under 1 MiB to a worker with no memory to read its command.

A stream that a worker cannot open still ends it too. Failing only that worker's commands on it would leave the ranks with different states. Refusing the stream needs every worker's answer before its first command, and a worker
needs its GIL to answer, so `stream()` would wait for any long call that keeps the GIL, and for a paused host. That has not been built.

## A wrong guess

The controller reads any pending answer before it calls a broken connection a link failure. We assumed that a reader which had already failed would
raise `ChannelError` again. It raises `ValueError`, which hid the `WorkerLost` of a worker killed during a push.
