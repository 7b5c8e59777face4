# `close` broke off a worker's thread, and returned

Found by an independent check of the fixes to `close`, run by a model.

## How it showed

A thread that saved a checkpoint was waited for, but its store call raised `SessionClosed`. The checkpoint was never
committed, and `close` returned.

## Cause

The generation ends before threads are joined, and a thread that dies does not change a process's status.

## Fix

A thread that is not a daemon, or a `ThreadPoolExecutor` job that no daemon submitted, gives its worker the status of an abandoned
thread if it dies of `SessionClosed`, or of an error that wraps it. So `close` raises.

The first fix used `threading.excepthook`. It missed a pool's job, which keeps its error in its future, and any program with a hook of its own.
The second missed `raise ... from None`, and a pool's initializer and callbacks, whose errors are now read from the pool's log.

## Test

`test_a_close_raises_if_it_breaks_off_a_thread_that_it_waits_for` and `test_a_close_raises_if_it_breaks_off_a_pools_job` in tests/commands/test_closing.py.

## What was rejected

Joining threads before the end would let that one finish, but would hang every thread that runs until it gets `SessionEnded`.
Counting every error that comes after the end would fail a close over a job's ordinary one, such as a prefetcher's `StopIteration`.

## Exit handlers

A handler that died of `SessionClosed` was only printed, so one that gathered a result and saved it was lost behind a `close` that returned. A worker now runs its handlers
before it chooses its status, and watches the two hooks through which `atexit` and `weakref.finalize` show errors. A handler that merely tidies the store, or ends with a barrier, fails the
close too, since nothing tells it from one that saves. It must catch the error.

An independent check of that fix, run by a model, found that it missed a thread that a handler starts and joins, and `multiprocessing`'s finalizers. Both count now.

The test is `test_a_close_raises_if_it_breaks_off_an_exit_handler`, in the same file.
