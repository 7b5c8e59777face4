# A forked child hid a dead controller

Found by an independent check of threads and signals, run by a model.

## How it showed

After the controller was killed, its workers stayed for 5 s and its slots for 7.5 s, if it had forked a child.

## Cause

The child's copies of the descriptors kept the connections open, so only silence told of the death.

## Fix

`forks.py` closes a child's copies of the connections to agents, relays and the monitor.

## Test

`test_a_forked_child_keeps_no_connection_that_would_hide_the_controllers_death` in tests/commands/test_start_and_status.py.
