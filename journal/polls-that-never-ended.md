# Polls never got a finished value while another stream worked

**Found by** an independent check of a record of requests, run by a model. We had noted the limit when polls began to share a fetch,
and had wrongly taken it for a cost and not a hang.

**How it showed.** `get(timeout_s=0.005)` in a loop had no 256 MB value after 1,600 polls, while another stream ran small commands.

**Cause.** A command on another stream can change a value in place, so a poll drops a fetch from before any such command, and starts again.
It did so even for commands on other ranks.

**Fix.** Only commands for the value's own ranks count. For those, no poll can be both short and up to date. So after 10 s and four dropped
values the poll raises `RuntimeError`, and names `fetch()`.

**Rejected.** Counting only commands that take the ref: a global can hold the same object, and the answer would be stale. Overrunning the
timeout to finish a fetch. Raising a `TimeoutError`, which the loop would swallow.

**A fix that went too far.** The first version raised as it dropped a value, so a check of the fix got the error from a `get(timeout_s=60)` that had not yet tried.
It now only replaces a `TimeoutError`.

**Tests.** `test_a_patient_get_after_overtaken_polls_has_its_own_chance`, `test_polls_get_the_value_beside_another_streams_commands_for_other_ranks` and `test_polls_that_another_stream_keeps_overtaking_are_refused`.
