# A waiting update hid a hung worker

**Found by.** An independent check of clients' records, run by a model.

**How it showed.** One rank hung in a command with no collective, and an update came. Nothing was served or reported in 45 s. With no update, the next sum gave `WorkerStuck` in 7.5 s.

**Cause.** The update waits for earlier commands, and kept out the collective that would show the hang.

**Fix.** After 2 s of that wait, the requests that are waiting go first, as if no update had come. That happens once for each session, or requests that leave long commands behind would starve the update.
Timing the update's wait as a collective's was not chosen: it would end sessions whose commands are only long.

**A wrong turn.** Those requests first had all of `patience_s`, so a long one kept all others out, as another check found. They have `retire_timeout_s` from the end of the earlier commands.

**Cost.** The update, and later requests, also wait for those. If none of them needs the hung rank, later ones still wait for that long.

**Tests.** `test_a_waiting_update_hides_no_hung_worker` and `test_an_update_that_gives_way_behind_a_long_command_still_succeeds`.
