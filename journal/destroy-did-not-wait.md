# `destroy_process_group` returned before the group's sum

**Found by.** An independent check of the clients, run by a model.

**How it showed.** A script dropped the handle of an asynchronous sum, destroyed its group, and printed its own input as the total. With gloo it
printed the sum.

**Cause.** Gloo's group finishes its queue as it is destroyed. Ours only gave its stream back.

**Fix.** A group remembers the last collective that it started on each stream, and waits for those. Draining the streams would also wait for other groups'
later collectives.

**Test.** `test_destroying_a_group_waits_for_its_collectives` in conformance/test_backend_forms.py.
