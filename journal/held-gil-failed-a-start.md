# A held GIL failed a start, and a healthy host was blamed

Found by an independent check of the store, fencing and failure detection, run by a model.

## How it showed

Another thread held the GIL for 8 s during `Session()` or `restart()`. The start raised `HostLost`, `ControllerLost`,
`FleetFull` or `ChannelError`, and the host became suspected.

## Cause

Until the native heartbeat runs, reservations and the monitor's first deadlines depend on Python threads.

## Fix

The owner thread notes any gap of over 2 s during a start. A start that fails after such a gap suspects no host, and begins
again, up to five times in all.

## Test

`test_a_start_survives_a_held_gil_and_suspects_no_host` in tests/commands/test_start_and_status.py.

## What was rejected, and what remains

Attempts are bounded so that a real fault is reported under a GIL that is held again and again. Five starts in a row that
each meet such a hold still fail. A fix would need reservations, launches and handshakes that run without Python.
The expected failure is `test_a_start_outlasts_a_long_hold_of_the_gil_in_each_of_its_attempts`.
