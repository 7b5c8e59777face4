# `sync` returned before its commands had run

Found by an independent check of commands, values and streams, run by a model.

## How it showed

Rank 0 raised while rank 1 was still in the command, and another thread's `get` was given the error. `sync` then returned
normally.

## Cause

A ripe error ends a `sync`'s wait early, but the raising was left to a table of unseen errors, from which the other thread
had just taken it.

## Fix

Both forms of `sync` loop: if an error ended the wait and none is left to raise, they wait again for the same command
numbers.

## Test

`test_sync_goes_on_waiting_if_somebody_else_sees_the_error_that_woke_it` in tests/commands/test_sync_and_polls.py.
