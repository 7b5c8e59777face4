# `os._exit(0)` did not end a script

**Found by.** An independent check of PyTorch and the example servers, run by a model.

**How it showed.** It hung in the `with` block whose teardown it was meant to skip, ran `except` blocks, and from a watchdog
thread it failed the job.

**Cause.** A worker's death ends the generation, so the call was turned into an exception, and only on the main thread.

**Fix.** The call shows the command as done, and then keeps the GIL for ever, so no more of the script runs on any thread.
Heartbeats need no GIL. The relay ends the process with the generation. `oarlock run` now watches the commands' counters, since
such a worker answers nothing.

**Not kept.** Letting the process really exit was considered, and not built. Its links would close, and a peer's receive from any
source would then end the generation.

**Test.** `test_os_exit_ends_a_script_at_once` in tests/host/test_run_scripts.py.
