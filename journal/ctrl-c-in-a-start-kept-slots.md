# Ctrl-C in `Session()` kept the fleet's slots

Found by an independent check of threads and signals, run by a model, and placed by a sweep that interrupts a start at each
place in turn.

## How it showed

The slots stayed taken for 7 s after the interrupt, until their reservation lapsed. Random signals hit this too seldom to
show it.

## Cause

A reservation passes from the search to the placement through local variables. An interrupt in between left it open, with no
owner.

## Fix

The placement notes every reservation that is asked for anything during a search. If the search raises, it takes over those
that are still open, and releases them.

## Test

`test_an_interrupted_search_for_slots_keeps_none` in tests/commands/test_interrupt_sweeps.py.

## The same for threads

An interrupt just as one of the session's threads started left that thread parked. A start now notes how to stop each thread before the
thread exists. The test is `test_an_interrupted_start_leaves_no_thread`, in the same file. The two descriptors of a half-made event loop can
still stay open.
