# A supervisor's session is held only by a block

## The problem

`current()` handed out a session and never heard when the request was over. So the supervisor guessed, and each independent check found a program for which it guessed wrong:
[a pause of a second](retiring-session-closed-after-a-second.md), [an old request](an-old-request-was-cut-after-a-second.md), [an update's pool](an-update-waited-for-a-thread-that-it-kept-out.md), [three replicas](old-weights-after-new-ones.md).
0.8.0 still listed [three such faults](requests-outside-a-block.md), and one wrong answer: an update could come between a request's commands.

By then the guesses were:

- a *loan* for each call, in a context variable, with weak references to tell a thread that had ended from one that had asked again;
- a second `Session` object that every `Ref` and stream referred to, and `gc.collect()` to see whether it had gone;
- pauses of 1 s and 10 s, and half of `patience_s`;
- an `exclusive` block around each update of such a session, and a search of all threads' stacks for the deadlock that this caused;
- an order of replicas that put such sessions last.

## The decision

`current()` and `current_async()` are gone, and `replace()` returns nothing. All of those guesses went with them. An old session ends after its last block and its last command.
No example and nothing in `oarlock.vllm` had to change: they used `use()` already. One benchmark, `oarlock bench failover`, the chaos harness and about 250 lines of tests did.

Keeping `current()` as a block that lasts until the thread's next call was not tried. An idle thread would hold up every update.

One thing that looks like a guess stays. An old session must be idle at two looks, 50 ms apart, so that a program can read a result just after its block. That only delays an ending.

## A state that is kept after its block

The obvious way to mend a program is to write `current()` oneself, as a block that returns its state. That brings the wrong answer back, and without the `exclusive` block it is worse, since a command can meet half an update.
So can such a call be refused?

| Rule | Outcome |
|---|---|
| Refuse a call unless its context is in an open block. | Not built. A pool's job has no context. The chat server's decoding task has that of the text that started it, and outlives that text. |
| Refuse a call while no block is open. | Not built. A cancelled text leaves its block while the batch goes on. And under load some block is always open, so it would permit just when it matters. |
| Refuse any call of a caller that has left its block, update or not. | Not built. It would show the mistake at the first run, but it breaks programs that clean up after a block and never update. |
| **Refuse a call of the thread or task that has left its block, once an update has come.** | Built. Reading results, `sync` and the store are not calls, and go on working. |

Each session counts its updates, and notes the count at each caller's latest block. The details that mattered:

- **The check and the numbering must be one step.** The first design marked old callers as the update began. A thread that had just passed the check could then lose the GIL, and number its call after the update's.
  So a caller takes the locked path from the moment that its block ends. The block's end fills a list that the native path already knows how to test. `test_a_call_that_an_update_overtakes_on_its_way_is_refused` holds a call at that point.
- **A pool's caller is its job, and not its thread.** Otherwise a thread that had once served a request could not work for an update, or for another request. That needs `ThreadPoolExecutor`'s private names, so it is in `_compat`. In any other pool the thread counts, and the job needs a copy of the context.
- **An update that is given up before `fn` begins counts too.** Counting later would need a second wait for earlier commands.

It costs a block about 2 µs: entering and leaving took 2.3 to 3.3 µs before and 4.4 to 5.7 µs after, in two runs each on busy cores. A call inside a block tests one more context variable. A `send` after one took 4.7 and 6.4 µs, against 2.4 and 2.1.

It refused one program of ours. The chaos harness's main thread made requests, and later killed every session through states that `set_up` had kept. That was no request, but nothing showed so. It now does that from another thread.

## What no runtime can see

A caller that never had a block is not refused. It may have got the state from `set_up`, or from a block of another thread or task. Take these two programs:

1. Each request opens a block, puts its work in a queue, and waits. One engine thread takes the work, and calls the session.
2. The same, but a request that the engine has begun leaves its block, and waits outside. Another request's block is open meanwhile.

In both, Oarlock sees a block, a call of the engine, the block's end, an update, a second block, and a second call of the engine. In the first, that call serves the second request, and must run. In the second, it is the rest of the first request.
Whose work a call is lies only in the program's own queue. So it is for a request that opens two blocks, which looks like two requests.

The chat server is a program of the first kind, and it also calls while no block is open. Ray Serve gives no more: it once held a lock that kept `reconfigure` from running beside a request's method, and
[removed it](https://github.com/ray-project/ray/pull/42159), leaving that to the program.
