# A handler and a fill take turns

**Problem.** [A handler could save a half-written array](handlers-that-can-still-lose-a-save.md) while another thread, stream or asynchronous operation filled it.
And a script's handler that [had waited 15 s for its call](a-flag-handler-lost-its-save.md) was judged by its bytecode: one that called an unknown helper ended the job, and lost the save after its step.
Both came from one habit. A call wrote straight to `out`, so no handler could safely run during any call.

**Rule.** While a worker has a handler, a call works in new memory, and only its whole result is copied to `out`. That copy and the handler take turns.
A failed call then has nothing to undo, so `spares.py` went. A handler can run beside its call, so `flag_handlers.py`, the reading of its bytecode, and the store key by which ranks told each other about handlers went too.

## Taking turns

| Option | Outcome |
|---|---|
| Hold the signal until every thread's call has ended | Rejected earlier: a waiting `recv` holds it for ever. |
| One lock around handlers and copies, as in a trial | It passed the old test. By reading, it hangs the one correct way to save beside a thread: a handler that takes the step's lock, or joins its thread. It also wrote to a broadcast's root, and left out torch. |
| That lock, and a time limit | It would end the same correct programs, only later. |
| Let go of the lock in `Thread.join` and `work.wait()` | It misses `with lock:` and torch's futures, which run no Python. |
| **Copy while the handler waits for another thread** | Built. |

The kernel says whether the main thread sleeps on a lock or a future, and its stack shows a timed wait of `threading`. OpenMP's own barrier uses another kind of futex, and does not count, since its threads are reading for the handler.
Threads that the handler has started must all be waiting too, or a save through a writer thread would be torn. The wait must have lasted 50 ms, so that a logger's lock is not taken for one.
A pending call then keeps the main thread from going on until the copy is whole. It was chosen over a signal, which would also reach an event loop's wake-up pipe.

**Mistakes.** The first version hung behind a lock. Python 3.11 keeps the main thread's native id from before a fork, so it asked the kernel about the wrong thread.
A handler often begins by ignoring its own signal. That would have turned the rule off for as long as the handler ran, so a running handler counts as installed.

**What it costs.**

- A thread that has a result waits for the handler. In a session, a handler of over 7 s can thus get `WorkerStuck` on another stream, as it would on its own. `oarlock.busy` in the handler covers both.
- A handler that polls with `time.sleep` for another thread's step never sees it finish, since that cannot be told from a slow save. The stall limit or the kill ends it.
- With a handler, an `irecv` is filled only in its `wait()`, which torch requires anyway.
- A call that began before the worker had any handler still writes straight to `out`. Only a copy in every call would cover it.
- A call still makes one copy, now after it in place of before. With no handler, a call reads one more empty set.

| A sum in place on 2 workers, best of 15, in three runs on a busy machine | 0.8.0 | Now |
|---|---|---|
| 1 KiB, no handler | 2.7-3.4 µs | 2.8-3.2 µs |
| 1 KiB, with a handler | 4.5-6.3 µs | 4.6-7.6 µs |
| 32 MiB, no handler | 4.5-4.9 ms | 4.7-5.4 ms |
| 32 MiB, with a handler | 8.4-9.0 ms | 8.7-10.9 ms |

## An overdue handler

After 15 s, the script's watch has the main thread run the handler inside the waiting call. [An earlier trial](handlers-that-can-still-lose-a-save.md) of that gave a mixed sum when the handler cleared its input.
So the call's arrays are hashed before and after, at any depth of its arguments. If they differ, or the handler raises or communicates, the generation ends before the call moves another byte. The handler's error is raised once the call has failed.
Copying every input in advance would have cost each call a second copy, for a case that needs a 15 s wait.

A handler that communicates still fails behind a late rank, as in 0.8.0, and the error says so. Its call would have to wait for the one beneath it on the same stack. On another thread, the handler could not use `signal` or SQLite.
An asynchronous operation goes on beside the handler, so a peer can get a changed input before the generation ends. Under gloo too, a handler can run between such an operation's start and its wait.

## What no runtime can see

A thread runs `x[0] += 1; x[1] += 1`, and a signal comes between the two. In one program the elements are two counters, and the save is right. In another they are one step's weights, and it is torn.
Both run the same instructions, and make no call into Oarlock. Holding the signal until the thread has paused would not help, since the first program's thread may never pause, and the second's may pause half way.
The same goes for a thread that was there before the handler, and reads an array for it: it cannot be told from one that the handler must wait for.
Python runs a handler beside every other thread, under torchrun too, and gloo's own threads write to tensors meanwhile. A flag, or a lock around the step, is the program's to add.

**Tests.** tests/collectives/test_handlers_beside_calls.py and conformance/test_backend_signals.py.
