# `sync` missed errors after the first thousand

Found by independent checks of commands and of clients' histories, each run by a model.

## How it showed

With 1,000 unseen errors on one stream, another stream's `sync` returned normally over a failed command. After 1,100 errors
had all been fetched, `sync` raised one again. And one error that failed 1,000 dependent commands lost its traceback.

## Cause

The table of unseen errors refused new entries when full. Ageing counted failed commands and not errors, and replaced them
with one shared placeholder, which could not be marked as seen.

## Fix

Every error enters the table. An old one gives up its text in place, once it has been reported. A stream's old unseen errors
are folded into one with a count, which each later fetch of one of them lowers.

## Test

`test_sync_raises_an_error_however_many_came_before_it` and the two tests after it, in tests/commands/test_sync_and_polls.py.

## What was rejected, and what remains

A cap for each stream would only move the limit. A fold without a count would raise errors that had all been fetched.
