# Handlers that can still lose a save

**Found by.** An independent check of the manual's caveats, run by a model. Both are open. What follows is reasoning, and no fix was built.

**Beside another stream's sum,** a handler saved a half-written array in 6 of 15 tries. Only the main thread's own calls hold a signal.
Holding it for all streams means waiting for their calls, and keeping new ones out. A stream that waits in `recv` would then hold it for ever, and two ranks that each keep a different stream out would wait for each other.
A time limit would either run the handler anyway, or end a healthy session for a harmless signal. Nor would it make a save safe, since NumPy and torch write to an array without the GIL, outside any collective.
A failed `recv`, or a failed collective of Oarlock's own with `out=`, also leaves half of its array for a handler to find.
The test is `test_a_handler_sees_no_half_of_another_streams_sum`.

**A handler that calls a helper and returns** loses the save after its step, if every rank that could show that spends 15 s in a native call.
It needs the call to go on, and a handler that saves needs it to fail. Only running one tells them apart, and that is what must wait.
The test is `test_a_handler_that_calls_a_helper_keeps_its_save_behind_a_long_native_call`.
