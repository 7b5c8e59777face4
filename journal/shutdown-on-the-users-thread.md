# Ctrl-C or a finalizer left a session half closed

Found by an independent check of threads and signals, run by a model.

## How it showed

After Ctrl-C in `close`, a second `close` returned with the workers alive. A finalizer's `close` on one of the runtime's
threads raised "cannot join current thread". After `close`, a new thread could be taken for the finished I/O thread, and got
`RuntimeError`.

## Cause

Whoever called `close` did the shutdown, after setting a flag that promised it. A thread's id was kept after its exit.

## Fix

An owner thread starts with the session. `close`, `restart` and the exit put one request on its queue, and wait on a bare
lock, unless the shutdown needs their thread. Its last acknowledgement takes no sequencer's lock, which a handler may have
interrupted. The verdict waits for the next caller who can take it. The end is checked before the thread's id.

## Test

`test_an_interrupted_close_is_finished_by_the_next` in tests/commands/test_interrupt_sweeps.py; the tests of handlers,
finalizers and the loop's id in tests/commands/test_closing.py.
