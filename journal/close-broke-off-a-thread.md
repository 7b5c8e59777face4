# `close` broke off a worker's thread, and returned

Found by an independent check of the fixes to `close`, run by a model.

## How it showed

A thread that saved a checkpoint was waited for, but its store call raised `SessionClosed`. The checkpoint was never
committed, and `close` returned.

## Cause

The generation ends before threads are joined, and a thread that dies does not change a process's status.

## Fix

A thread that is not a daemon and dies of `SessionClosed` gives its worker the status of an abandoned thread, so `close`
raises.

## Test

`test_a_close_raises_if_it_breaks_off_a_thread_that_it_waits_for` in tests/commands/test_closing.py.

## What was rejected, and what remains

Joining threads before the end would let that one finish, but would hang every thread that runs until it gets `SessionEnded`.
A pool's job keeps its error in its future, and a program's own `threading.excepthook` replaces ours; neither is noticed.
