# A callback that waited for another future hung every future

Found by the project's own manual, which stated it as a limit.

## How it showed

`result()` inside a future's callback, or inside `on_error`, never returned, and no later future was settled.

## Cause

One thread both settles futures and runs callbacks.

## Fix

On that thread, `result()` and `exception()` settle futures while they wait, and leave their callbacks for later.

## Test

`test_a_callback_may_wait_for_another_future` in tests/commands/test_sync_and_polls.py.

## What was rejected, and what remains

`concurrent.futures.wait` uses an event of its own, so it still blocks there.
