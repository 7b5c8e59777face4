# A worker that had just woken was taken for one that held its GIL

- **Found by** reading the code. It was not seen on real processes, where the window is one report.
- **How it would show.** After a pause, a report that falls between the heartbeat's waking and Python's made the worker *held*. That restarted the clock of a
  silent link that it was waiting on, so the error could come late.
- **Cause.** Being held was judged by the gap between two dates, which a pause also opens.
- **Fix.** Reports count heartbeats. After a jump in the date with none in the count, a worker that was not held before gets a second to show that it runs.
- **Test.** `test_a_worker_whose_heartbeat_wakes_first_*` in tests/health/test_held_threads.py.
