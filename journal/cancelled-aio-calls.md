# A cancelled `aio` call was issued later

Found by an independent check of commands, values and streams, run by a model.

## How it showed

A swap that timed out behind a full queue ran seconds later, outside its block, with what the caller had since put in its
buffer. Trying the block again deadlocked the session.

## Cause

Nothing told the thread that had begun the call. All blocks shared one backlog, so the old call waited for the new block,
whose call waited behind it.

## Fix

Each such call has a ticket. It is numbered, and the ticket is cancelled, under one lock, so the matter is settled before the
task sees `CancelledError`. Each block has its own backlog.

## Test

`test_a_call_that_is_cancelled_while_it_waits_is_never_issued` and the test after it, in tests/commands/test_ordering.py.
