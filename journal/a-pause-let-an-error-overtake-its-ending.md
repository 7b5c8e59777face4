# After a pause, a command's error overtook the ending that it caused

- **Found by** running the suite with its threads held at random ([making-rare-races-common.md](making-rare-races-common.md)).
- **How it showed.** One rank raised before a sum. With the store or another worker paused for 0.6 s, the caller got a `CommandError`, which means "carry on", and only
  its next call got the `CollectiveMismatch`.
- **Cause.** The error waited 0.75 s of the controller's clock for an ending, whether or not the monitor had had a chance to see one.
- **Fix.** A lease says up to when the monitor has judged all workers, and the error also waits for that to pass it. A worker that wakes gets one report more, since its heartbeat comes before its wait.
- **Not kept.** Always going by the report before last was simpler, but took up to 1.1 s with no pause at all.
- **What cannot be told.** A rank that is still computing may never enter the sum, so the error does not wait for it.
- **Test.** `test_a_pause_does_not_let_the_error_behind_a_skip_come_first` in tests/collectives/test_mismatches.py.
