# A waiting update hides a hung worker

**Found by.** An independent check of clients' records, run by a model.

**How it showed.** One rank hung in a command with no collective, and an update came. Nothing was served or reported in 45 s. With no update, the next sum gave `WorkerStuck` in 7.5 s.

**Cause.** The update waits for earlier commands, and keeps out the collective that would show the hang.

**Still open.** No fix was tried. Timing the update's wait as a collective's would end sessions whose commands are only long, which an update must leave alone.

**Test.** `test_a_waiting_update_hides_no_hung_worker`.
