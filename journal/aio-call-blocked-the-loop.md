# An `aio` call blocked the event loop

Found by an independent check of commands, values and streams, run by a model.

## How it showed

An object that held a long list stopped the loop for 1.2 s.

## Cause

A guess looked only inside built-in containers, and took everything else for small.

## Fix

The guess is gone. On the loop, the pickler gives up after 64 KiB, and the call goes to a thread.

## Test

`test_a_large_object_is_not_pickled_on_the_event_loop` in tests/commands/test_ordering.py.
