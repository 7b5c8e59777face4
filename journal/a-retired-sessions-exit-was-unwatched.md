# Nobody watched a retired session's exit

**Found by.** An independent check of the operator's tools, run by a model.

**How it showed.** After `replace()`, the old workers were still saving on a thread.

- If one was killed during `Supervisor.close()`, neither that nor `on_failure` said so. A program that just ended cut them off, with status 0.
- An outage that needed their slots waited for all of `retire_timeout_s`.

**Cause.** The loss went to the scheduler, which had stopped, and the session no longer had an exit handler. Whether anybody waited for the slots was asked only before the exit began.

**Fix.** The retiree keeps its loss. `close` raises it, and the program's exit waits for it. Attempts that keep failing for lack of slots cut the exit short, as does Ctrl-C.

**A first try** also raised the error that the program had just had from a killed command.

**Not built.** Giving such an exit only 7 s at `close`, as other sessions get: that would kill saves which were promised the time.

**Tests.** tests/fleet/test_retired_exits.py.
