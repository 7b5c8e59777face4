# Timed-out `get`s piled up on the workers

Found by an independent check of commands, values and streams, run by a model.

## How it showed

Polling behind a long command ended the session with `WorkerStuck`, after 16,384 polls. A 200 MB value was sent once for each
poll, and polls that were shorter than a transfer never got it. A timeout also said that a command "did not finish" when only
its fetch was queued.

## Cause

A `get` that timed out forgot its fetch, which stayed in the queue, and the next one issued another. `sync` did the same.

## Fix

`polls.py` keeps the fetch. The next `get` of that value waits for it, and takes its value if it is a poll within 5 s of the
last, with no command in between that it must see. Otherwise it asks again afterwards. `sync` reuses an unfinished request
for an acknowledgement. The message tells the two cases apart.

## Test

`test_polls_add_one_command_to_the_queue` and the three tests after it, in tests/commands/test_sync_and_polls.py.

## What was rejected, and what remains

Resuming at any later time would hand over a value that a worker's thread had changed long since. Polls beside other streams are in
[polls-that-never-ended.md](polls-that-never-ended.md).

The first version of the fix resumed a fetch from before an `exclusive` block inside it, and left out `aio`, where a cancelled `get` now
hands its unfinished fetch to the next.
