# A swap that changed nothing refused an `aio.scatter`

**Found by** an independent check of the clients and connectors, run by a model.

**How it showed.** An `aio.scatter` of objects whose class read a dict waited behind a swap, and raised `Refused`, though the dict never changed. 0.7.0 issued it.

**Cause.** [A call that a swap overtakes](a-request-in-flight-undid-a-change.md) is kept if its variables are the same. Scatters lacked that comparison.

**Fix.** They have it too.

**Cost.** An overtaken scatter pickles its values twice.

**Test.** `test_such_an_aio_call_is_refused_unless_they_are_unchanged`.
