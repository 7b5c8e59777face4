# A `set_up` that was only slower than the first ran twice at once

**Found by.** An independent check of programs that follow 0.5.0's manual, run by a model. [The fix for a hung `set_up`](hung-set-up-blocked-the-supervisor.md) caused it.

**How it showed.** The first set-up was quick, and the one after a fault took 9 s. A second began beside it, and wrote its own session's `Ref` into the program's global after the other had begun to serve. Every request then failed.

**Cause.** A set-up seemed hung after 5 s and twice the longest so far. A cold disk takes longer.

**Fix.** A restart's set-up runs alone for half of `patience_s`, while its session lives. That leaves the callers time for another.

**What remains.** A slower one can still overlap the next, and so can a standby's. A supervisor must get past a `set_up` that never returns, and nothing tells that from a slow one.
The changelog has the upgrade step, which was missing.

**Cost.** A restart whose set-up really hangs is tried again after 150 s by default, where it was 5 s and more.

**Test.** `test_a_restarts_set_up_runs_alone_while_its_callers_have_time_for_another` in `tests/fleet/test_supervisor_waits.py`.
