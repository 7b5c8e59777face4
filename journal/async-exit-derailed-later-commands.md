# `sys.exit` in an async command derailed later ones

Found by an independent check of commands, values and streams, run by a model.

## How it showed

The next async command failed with the error, and then ran on inside the one after it.

## Cause

`SystemExit` and `KeyboardInterrupt` leave `run_until_complete` with the command's task pending, on a loop that lasts.

## Fix

The executor runs the loop until the task is done. An exit from a task stays in that task, for whoever awaits it. One from a
callback or a signal handler cancels the command, and is its error.

## Test

`test_an_exit_in_an_async_command_fails_no_other_command` in tests/commands/test_ordering.py.
