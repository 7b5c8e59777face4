# Ctrl-C left futures pending for ever

Found by an independent check of threads and signals, run by a model.

## How it showed

After an interrupt in `result()`, every later future hung. An interrupt in `get` could lose another caller's future. Failed
futures also raced with Python's exit finalizers.

## Cause

A future's `Condition` runs Python with its lock held, and the callbacks' thread then blocked on it. A request was removed
from its table before its owner was told. `weakref.finalize` has one registry, which Python walks at exit.

## Fix

`Fetch` has a lock that is entered and left natively, and waits on a `Latch`. A request is removed last, so that it can be
settled again. A future's finalizer is native.

## Test

`test_futures_still_settle_after_an_interrupted_wait_for_one` and `test_an_interrupt_among_replies_loses_no_value_and_no_error`,
 in
tests/commands/test_interrupt_sweeps.py.
