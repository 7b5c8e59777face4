# Fetches and frees counted as a worker's backlog

Found by reading the code, and then reproduced.

## How it showed

8,192 calls with a fetch each, behind one command of 11 s, ended the session with `WorkerStuck`. The manual allows 16,384
commands.

## Cause

The controller measured the backlog in command numbers, which fetches, frees and definitions also take.

## Fix

It remembers the numbers of those, and leaves them out.

## Test

`test_fetches_and_frees_do_not_count_as_a_workers_backlog` in tests/commands/test_sync_and_polls.py.

## What was rejected, and what remains

The monitor still compares numbers when it asks whether the members of a finished collective are far ahead of one that is not
done with it.
