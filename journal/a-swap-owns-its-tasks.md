# A swap owns its tasks

**The problem.** Independent checks, run by a model, showed an `exclusive` block that ended [before a task had made its part](an-aio-call-fell-out-of-its-block.md), and an update that succeeded although [its task had failed to read a file](an-update-ignores-a-tasks-own-error.md). Both served half a swap.
0.8.0 guessed from a task's stack or traceback whether it mattered, and let the rest pass.

**The rule.** Any task may matter. A block or an update fails if one that it started fails unread, or outlasts it. Both use one class.

## Seeing the tasks

A trial used a task factory, and asyncio's own mark for an unread error. Reading asyncio's source showed what that would permit, and each case is now a test:

| Case | Why the trial misses it | Now |
|---|---|---|
| `gather`, `shield`, `wait(FIRST_EXCEPTION)` | They clear the mark to pass the error on, or to drop it. | An error that asyncio took counts as read only once its traceback has grown. |
| `asyncio.Task(...)`, `run_in_executor` | No factory sees them. | Three of the loop's methods are wrapped, until no block is open. |
| `asyncio.run` inside a plain block or update | The loop does not exist yet, and it cancels what is left. | `BaseEventLoop.run_forever` is wrapped from a program's first block on. Outside a block that only reads a context variable. |

The trial also failed a block for any cancelled task. That would refuse `wait_for` on Python 3.11, and a progress ticker. A cancellation before the block's last line is the program's decision, like an `except`. A later one fails the block.

The first version owned a task that was given another context. That failed 17 existing tests, which start a request that way. A block keeps such a task's calls out, so it is no part of the block. An update keeps nobody out, and does own it.

**What is refused although it may be right.** `gather(return_exceptions=True)` with a failed child, since nothing shows whether its list is read. So it is with `exception()` on the future of `run_coroutine_threadsafe`; `result()` works.

## How long to wait

No wait would fail a task that only has to close a generator, and calls that 0.8.0 promised to wait for. No limit would hang on a background task, with all other traffic kept out. So an `async` end waits 5 s.

A plain `with` checks as it ends. Checking at the next command was weighed, and permits: the program may have read the error outside the block by then. That check is Python, so Ctrl-C at its first instruction could leave the block open. A block with no task still ends in one native call.

## Threads

A thread that has the block's context is known when it calls. After the block, its call is refused, and the generation ends if the block had a call. That cannot undo answers that were given in between.

Nothing better is possible. Take a block that swaps `a`, puts a job in a queue that an older thread reads, and ends. A request is then answered. In the right program, the job writes a log. In the wrong one, it goes on to swap `b`.
Until that answer, both have given Oarlock the same calls, from the same threads, with the same contexts. To hold the answer back is to hang the right program, whose thread never calls. And the later call, with no context, is the same as a request's.
If the job fails before its call, the two never differ at all. Wrapping `Thread.start` or a pool's `submit` would not see the queue, and would refuse libraries that start helper threads.
`asyncio.TaskGroup` draws the same line: it does not wait for a thread that its tasks hand work to. `torch.distributed` has no such block, and leaves the order of threads' calls to the program.

A loop that was already running on another thread, or one of another library that starts inside the block, is such a thread until one of the block's tasks makes an `aio` call there.

**Tests.** tests/commands/test_own_tasks.py, and tests/commands/test_calls_at_a_blocks_end.py.
