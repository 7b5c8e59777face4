# `close` reported success over lost work

Found by an independent check of commands, values and streams, run by a model.

## How it showed

`close` killed a command that was declared as long, or a worker that was still exiting, and only logged it. The program
exited with 0 and half a file. So did `sys.exit(0)` inside a `with` block.

## Cause

Giving up was treated as a normal ending, and the controller never heard how its workers had exited.

## Fix

Relays report each worker's exit. `close` raises `SessionClosed` if it killed a command, or if any worker did not exit with
0. A `sys.exit` that reports success closes as the block's end does.

## Test

The first two tests in tests/commands/test_closing.py, and
`test_an_exit_that_reports_success_from_inside_the_block_waits_for_commands`.

## What was rejected, and what remains

Letting `busy` lengthen `close` would take away its bound.

An independent check of this fix, run by a model, found two holes in it. A worker that died between commands, with a thread at work,
went unreported; `close` now raises any fault that the program has not seen. And when another thread's `close` had raised, the main
thread's returned; each thread is now told once.
