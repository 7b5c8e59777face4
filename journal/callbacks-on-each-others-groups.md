# Callbacks that use each other's process groups deadlock

**Found by** an independent check of the clients, run by a model. It is open, and 0.5.0 has it too.

**How it showed.** One tensor was summed by row and then by column, and another the other way round, each second step in a future's callback. The script hung, and passes under torchrun.

**Cause.** A request completes only after its callbacks, and a collective first waits for its group's earlier requests. So each callback waits for the other. Neither waits for a rank, so the
search for a script's hangs sees nothing.

**Not attempted.** A collective could wait only for the earlier collectives, and not for their callbacks. But those may start collectives on the same group, and their order would then
differ between ranks, which could pair the wrong sums. An ending is the smaller fault.

**It is now reported.** A callback that waits for another queue notes that, and ends the generation at once if those waits lead back to it. That needs no timer, and costs other waits nothing.
The test is the case of callbacks in conformance/test_script_waits.py.

**Test.** A case of `test_a_script_that_runs_under_torchrun` in conformance/test_open_backend.py, an expected failure.
