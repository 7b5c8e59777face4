# `batch_isend_irecv` failed with torch 2.14

**Found by.** An independent check of use from outside the project, run by a model.

**How it showed.** It raised "No backend type associated with device type cpu". `_set_pg_timeout` did so with 2.13 too, and 2.14's
`gather_single` was missing.

**Cause.** Torch 2.14 asks every group for its backend, which a group written in Python did not have.

**Fix.** The group is its own backend, and has `gather_single` and `set_timeout`. Nothing that sets a timeout shortens a script's
stall limit any more, as a later `new_group` did.

**Test.** `large_messages_cross_while_a_collective_runs` in conformance/test_backend.py shows it with 2.14. With 2.13,
`test_the_group_has_what_newer_torch_asks_for` in conformance/test_backend_order.py does, and
`test_a_later_group_does_not_shorten_the_stall_limit` in conformance/test_run.py.
