# An error was lost in `asyncio.wrap_future`

Found by an independent check of suspected wrong answers, run by a model.

## How it showed

A task awaited a wrapped fetch, and was cancelled in the same turn of the loop in which the error came. Neither it,
`on_error`, `sync` nor `close` got the error.

## Cause

asyncio copies the outcome by calling `exception()`, which counted as seeing it.

## Fix

`Fetch` recognises that callback, and gives it a plain copy. Just before the awaiting tasks wake, it marks the error as seen,
unless each of them has been cancelled. `_compat` holds the two assumptions about asyncio.

## Test

`test_a_wrapped_futures_error_is_seen_only_if_its_task_gets_it` in tests/commands/test_sync_and_polls.py.

## What was rejected, and what remains

Never counting the copy as seen would make `close` raise errors that programs have handled. A task that awaits the copy only
through `gather`, and is cancelled in the turn after, still counts as having seen it.
