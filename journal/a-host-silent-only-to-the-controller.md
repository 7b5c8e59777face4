# No switch from a host that was silent only to the controller

**Found by** an independent check of the supervisor under network faults, run by a model.

**How it showed.** A sound standby went unused for 6.5 s, and over 60 requests failed.

**Cause.** Only late heartbeats at the store made a session suspect.

**Fix.** Each relay sends the controller something four times a second, so 1.5 s without a byte makes it suspect too. That counts only time in which the controller's loop ran, and is judged after a poll, so a held GIL or a pause accuses nobody.
We had thought that the monitor must do it.

**Cost.** A link that stalls for 1.5 s now costs a switch, if there is a standby. The limit is twice the store's, since this link also carries values, and loses packets under load.

**Test.** `test_a_standby_takes_over_from_a_host_that_is_silent_only_to_the_controller`.
