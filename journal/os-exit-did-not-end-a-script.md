# A script that had ended, or called `os._exit(0)`, went on running

**Found by.** Two independent checks run by a model, one of PyTorch and one of the clients and collectives.

**How it showed.** `os._exit(0)` hung in the `with` block whose teardown it was meant to skip, ran `except` blocks, and from a
watchdog thread it failed the job. And the daemon threads of a finished script ran on, so its watchdog ended the job while another
rank was saving.

**Cause.** A worker's death ends the generation. So a finished script's interpreter stayed alive, and `os._exit(0)` was turned
into an exception on the main thread.

**Fix.** A script that succeeds is finalized at once, as under Python. The process then shows its command as done from a C exit
handler, and waits there for the generation's end. Heartbeats need no Python. `os._exit(0)` goes straight to that wait, and keeps
the GIL. `oarlock run` watches the commands' counters, since such a worker answers nothing. An `isend` that nobody has waited for is first given
until its peer's script ends. Dropping it after 5 s, as at first, failed a late receiver.

**Not kept.** Letting the process really exit was not built: its links would close, and a peer's receive from any source would
then end the generation. The first version froze only `os._exit(0)`, from Python, and left a finished script's threads and alarms
running.

**Test.** `test_os_exit_ends_a_script_at_once` and `test_nothing_of_a_finished_script_runs_on` in tests/host/test_run_scripts.py.
