# Ctrl-C was lost in a finalizer

Found by an independent check of the fixes to `close`, run by a model.

## How it showed

In a program that had closed an earlier session, about one early Ctrl-C in twelve was printed as "Exception ignored", and the
program went on.

## Cause

The collector freed the old session's mappings on the main thread, in a slow Python finalizer. Python drops what a finalizer
raises.

## Fix

A mapping is released by native calls alone, so a handler runs only afterwards. The same goes for a failed future.

That alone still lost 1 interrupt of 61, probably in the next Python finalizer of the same collection. So a session also lets go of
its rings as it shuts down, on its owner's thread.

## Test

tests/commands/test_native_finalizers.py.

## What was rejected, and what remains

A few finalizers of some microseconds are still Python, such as that of a set of ranks.

A store connection's was one of them, and closing a socket made it slow: a loop that made and dropped clients lost 31 interrupts of 1,000. It is now native, and
the client's weak sets, whose callbacks ran next, have gone. The same loop then lost none.
