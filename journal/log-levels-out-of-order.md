# Changes of logging levels were applied out of order

Found by an independent check of commands, values and streams, run by a model.

## How it showed

Two changes that travelled on different streams left the workers at the older level for good.

## Cause

Each change was sent once, on whichever stream issued next.

## Fix

Every stream carries all changes, each with a version, and a worker ignores older ones.

## Test

`test_log_levels_hold_on_every_stream_and_the_latest_lasts` in tests/commands/test_ordering.py.

## What was rejected, and what remains

Sending the whole table would undo levels that a worker's own code had set.
