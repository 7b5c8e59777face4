# A command that arrived slowly was no progress

**Found by** the model that was fixing failure detection, from the leads of independent checks.

**How it showed.** A command of 900 kB took over `stall_timeout_s` to reach a rank that another waited for. That rank "did not start" it, and the generation ended.

**Cause.** A pipe wakes its reader for any bytes, which counts as progress. A ring wakes it only for a whole command.

**Fix.** Each time an idle worker finds no whole command, it shows when its relay last passed bytes on. The monitor counts that if the controller has given the rank a command that it has not finished.

**Rejected.** With the relay's date alone, later commands would hide a worker that cannot start the one that it has. Waking the reader for any bytes would let other ranks' commands hide a `recv` that nobody answers.

**Tests.** The first two in tests/health/test_needed_work.py.

**Cost.** One more number in each report.
