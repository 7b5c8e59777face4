# `status()` ended a healthy session

Found by an independent check of the store, fencing and failure detection, run by a model.

## How it showed

One connection that was reset, a GIL hold during the handshake, or a tight loop that used up the ports, gave `StoreLost` for
good.

## Cause

It dialled once, and offered any failure to the monitor as the store's loss.

## Fix

It tries again until the lease has had its say, and then raises `ChannelError` and ends nothing. It closes with a reset, so
that no port stays in TIME_WAIT.

## Test

The first three tests in tests/commands/test_start_and_status.py.
