# A name lookup could outlast any deadline

**Found by** a review of this project's records against its promises, run by a model.

**How it showed.** With a resolver that never answers, a dial did not return, whatever its time limit.

**Cause.** `getaddrinfo` cannot be interrupted, and the deadline was looked at only after it.

**Fix.** A name is looked up on a thread of its own, which is abandoned if the deadline passes. An IP address needs none. The thread is joined before a successful dial goes on, since a relay forks afterwards.

**Test.** `test_a_name_server_that_never_answers_does_not_outlast_a_deadline`, in tests/io/test_held_diallers.py.
