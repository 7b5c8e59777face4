# After Ctrl-C in `send`, later sends did not run

Found by an independent check of threads and signals, run by a model.

## How it showed

Behind a relay they waited until somebody fetched or synced.

## Cause

The interrupt landed between setting the flag that says that a timer will flush, and starting the timer.

## Fix

An interrupt clears the flag. The loop's tick also flushes whatever is unsent, and runs callbacks whose wake-up was lost.

## Test

`test_sends_still_run_after_an_interrupted_send` in tests/commands/test_interrupt_sweeps.py.
