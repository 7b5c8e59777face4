# A stream for which a worker has no thread ends the session

**Found by** a test of limits on resources. It is open.

**How it shows.** A worker cannot start the thread of a new stream, and the generation ends at once with `OutOfResources`, which names the limit.

**Cause.** `stream()` waits for no worker, and a stream opens with its first command. By the time that one worker has failed, the others may have run that command, or be in its collective.

**Why it was left.** Opening the stream first would make `stream()` wait for every worker's GIL, and for a host that is paused. Refusing its commands on that worker needs a thread to read them,
and would still end the generation at their first collective.

**Test.** `test_a_session_outlives_a_stream_that_a_worker_has_no_thread_for`, an expected failure in tests/transfer/test_open_transfer.py.
