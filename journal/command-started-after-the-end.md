# An old worker started a command after the end

Found by the project's history check, and reproduced by an independent check of the store, fencing and failure detection, run
by a model.

## How it showed

A host was frozen while its worker decoded a command. It thawed after `restart()` had returned, and ran the command.

## Cause

The lease was checked before decoding, which can take any time.

## Fix

It is checked again just before the function is called.

## Test

`test_a_command_that_is_still_being_decoded_at_the_end_does_not_start` in tests/commands/test_ordering.py.

## What was rejected, and what remains

A process that is stopped between that check and the function's first instruction is like one that is stopped just inside the
function: the command began under the lease. No check can come later.
