# A GIL that was held inside `busy` got another stream called stuck

- **Found by** the history check, which was then changed to use one stream for this fault.
- **How it showed.** One stream held the GIL for 11 s inside `busy`. A peer waited for the same worker's other stream, and the session ended with `WorkerStuck`.
- **Cause.** `busy` excused only its own stream, although the GIL stops them all.
- **Fix.** While a worker's GIL is held and one of its streams is in `busy`, its relay reads from /proc how often each stream's thread has slept. A thread that
  waits for the GIL wakes all the time to ask for it, and is excused. The history check uses several streams again.
- **Rejected.** Excusing all the worker's streams: a stream that hung with the GIL, or on a lock, would hide for as long as the other's `busy` allowed.
- **Tests.** `test_a_gil_that_is_held_inside_busy_*` and `test_busy_on_one_stream_*` in tests/health/test_busy_gil.py.
