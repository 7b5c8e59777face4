# One session's preload made a host unhealthy for everybody

**Found by.** An independent check of the operator's tools, run by a model.

**How it showed.** A preload that asked for an absurd amount of memory had the host offer no slots, and fail its health check. The
error also hid the traceback.

**Cause.** A `MemoryError` in the user's traceback was taken for a limit of the host.

**Fix.** It fails only that start, and the error has the traceback.

**Test.** `tests/fleet/test_host_fitness.py`: `test_a_preload_that_asks_for_too_much_harms_only_its_own_session`.
