# Lost packets shortened `close`'s time

**Found by.** An independent check of a record of requests, run by a model.

**How it showed.** A host got no packets for 1.2 s as `close` began. Its exit handlers were killed after 1 s, and `close` raised.

**Cause.** The time to exit travels in the cause, which relays get from the store. The store went after 1 s, or sooner with its own host's relay, whether or not
the cause had arrived. The late relay then saw a reset, and took it for a fault.

**Fix.** After a close the store stays until every relay has answered or hung up, for at most the 5.75 s after which a relay gives it up. Its own relay stays with it.
`close` waits for neither: it has them killed once all workers have gone.

**Not built.** Sending the cause on the controller's own link too. After a loss, that copy would race with the store's reset.

**Test.** `test_a_host_that_hears_of_a_close_late_has_its_time_to_exit` in tests/commands/test_exits_after_faults.py.
