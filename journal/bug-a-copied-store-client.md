# A copied store client lost acknowledged writes

**Found by** an independent check of the store, run by a model.

**How it showed.** A script kept `store = Store(address)` in a global, and a command used it. Eight workers each added 1, all got 1, and the
counter was 1. The script's next `set` was acknowledged and never stored.

**Cause.** Everything in a `Store` could be pickled: its client id, its request number and even a descriptor's number. Each copy resumed under the same id
and number, so the store took a new write for a retry, and answered with the saved reply.

**Fix.** `Store` and `ByteStream` refuse to be pickled or copied, and the error names the remedy. Rebuilding a client from its address was the other
way. It would have to carry the secret inside a pickle, or guess it. Comparing a repeat's checksum with the first request's would not help: eight equal adds
have equal checksums. A child that is forked in the middle of a call now also gives up the id, which it used to put back in its own pool.

**Test.** `test_a_command_that_captures_a_client_is_refused_and_the_remedy_counts_every_add`, in tests/store/test_store_writes_last.py.
