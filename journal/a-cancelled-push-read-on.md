# A cancelled `aio.put` went on reading its array

- **Found by** an independent check of clients' records against the promises, run by a model.
- **How it showed.** A caller reused its buffer after `wait_for` had raised, and the healthy session ended with a failed checksum.
- **Cause.** A cancellation was looked at only when the command got its number, which is after the push.
- **Fix.** A push stops at a cancellation, and `CancelledError` waits for that. It does not wait for the whole call, which may be waiting for room without end.
- **Test.** `test_a_cancelled_push_reads_its_array_no_more` in tests/commands/test_aio.py.
