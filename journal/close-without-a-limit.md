# `close(math.inf)` crashed the relay

Found by an independent check of the store, fencing and failure detection, run by a model.

## How it showed

`close` raised `OverflowError`, and the workers' files were empty.

## Cause

The time was not checked, and reached timers and integer conversions in three processes.

## Fix

`close` checks it before it does anything, and clamps it to a million seconds.

## Test

`test_a_close_may_have_no_limit` and the test after it, in tests/commands/test_closing.py.
