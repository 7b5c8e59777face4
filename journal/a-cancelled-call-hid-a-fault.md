# `close` returned over lost work after a cancelled `aio` call

- **Found by** an independent check of clients' records against the promises, run by a model.
- **How it showed.** `wait_for` cancelled a call that was waiting for room, and then a worker died. Of 264 accepted commands 7 ran, and the program exited with 0.
- **Cause.** `close` raises no fault that a call has raised already. The cancelled call went on in its thread, and raised the fault there, to nobody.
- **Fix.** An error on the threads of `aio` and of pushes counts as seen only when it reaches the caller.
- **Also.** The same check read that a `fetch` which was waiting to be issued suppressed the fault in the same way, and that was so.
- **Tests.** `test_close_raises_a_fault_that_only_*` in tests/commands/test_aio.py and test_closing.py.
