# A callback that waited for another future hung every future

Found by the project's own manual, which stated it as a limit.

## How it showed

`result()` inside a future's callback, or inside `on_error`, never returned, and no later future was settled.

## Cause

One thread both settles futures and runs callbacks.

## Fix

On that thread, `result()` and `exception()` settle futures while they wait, and leave their callbacks for later.

That left every other way to wait: `concurrent.futures.wait`, an event loop, or another thread. So when a callback has run for
two ticks of the controller's loop and futures are waiting, a second thread settles them until it returns.

## Test

`test_a_callback_may_wait_for_another_future` and `test_a_callback_may_wait_for_another_future_in_any_way` in
tests/commands/test_sync_and_polls.py.

## What was rejected

A lasting second thread for callbacks would add a hop to each, and a future could then be done before an earlier one's quick
callback had run. Replacing the event that `concurrent.futures.wait` uses would mend only that one way.
