# A program that never closed its session exited with 0 over lost work

Found by an independent check of suspected wrong answers, run by a model.

## How it showed

A command raised, killed its worker or was killed unfinished. Python printed "Exception ignored", and the status was 0.

## Cause

Python fixes the status before it runs `atexit` functions, and ignores what they raise.

## Fix

The handler prints the error, and registers a C exit handler that turns a status of 0 into 1.

A `close` in `__del__`, in `weakref.finalize` or in a function given to `atexit` lost its error in the same way, as a lead from reading
said. It now fails the program if no frame between it and the finalizer has a handler. Where one has, the error may have been dealt with.
That is `test_a_close_whose_error_python_only_prints_fails_the_program`.

## Test

`test_a_program_that_never_closes_does_not_succeed_over_lost_work` in tests/commands/test_closing.py.

## What was rejected, and what remains

`os._exit` in the handler would skip later handlers and unflushed files. It is used only in a child of `multiprocessing`, which
leaves that way itself, and runs that module's finalizers in place of `atexit` functions.
