# A start that failed late raised while its workers remained

Found by reading the code.

## How it showed

A start that failed after its lease had run out could raise before the agents had killed its workers and freed its slots.

## Cause

The wait for the agents was bounded by the lease's end, which had passed.

## Fix

The agents get at least half a second, which still fits within the 10 s.

## Test

`test_a_start_that_fails_after_its_lease_has_run_out_still_waits_for_its_agent` in tests/commands/test_start_and_status.py.
