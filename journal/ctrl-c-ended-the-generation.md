# Ctrl-C in a call ended the generation

Found by the project's own tests. The manual stated it for sends, but it was also true of a `get`.

## How it showed

An interrupt while commands were written to a relay, or while a local session's replies were read, gave `LinkFailed`. An
interrupt among frees could leave a result that two streams had used on the workers, or free it too early.

## Cause

Those steps run on the caller's thread. They kept what was in hand in local variables, so nobody knew afterwards how far they
had come.

## Fix

Python runs handlers only as a function starts, after a native call, and as a loop turns. What is in hand now lives in the
link, and changes only in runs of statements that have none of those between them. The next flush goes on from there. A reply
is dropped only after it has been heard, and hearing it twice is harmless. A free carries a receipt, which the native step
that numbers it fills in.

## Test

`test_an_interrupted_call_is_issued_or_not_and_the_session_lives` and the two tests after it, in
tests/commands/test_interrupt_sweeps.py. The test with real signals in tests/host/test_interrupts.py no longer allows an
ending.

## What was rejected, and what remains

Leaving all reads and writes to the I/O thread would be simpler, but made a local `get` five times slower when it was tried.
