# Handlers that can still lose a save

**Found by.** An independent check of the manual's caveats, run by a model. Both were open until [handlers and fills took turns](a-handler-and-a-fill-take-turns.md).

**Beside another stream's sum,** a handler saved a half-written array in 6 of 15 tries. Only the main thread's own calls hold a signal.
Holding it for all streams means waiting for their calls, and keeping new ones out. A stream that waits in `recv` would then hold it for ever, and two ranks that each keep a different stream out would wait for each other.
A time limit would either run the handler anyway, or end a healthy session for a harmless signal. Nor would it make a save safe, since NumPy and torch write to an array without the GIL, outside any collective.
A trial showed that. With one worker and no collective, a handler found a mixture in 10,271 of 12,655 looks at an array to which another stream was adding 1. So no change to the collectives can make such a save safe.
The test is `test_a_handler_sees_no_half_of_another_streams_sum`.

**A handler that calls a helper and returns** loses the save after its step, if every rank that could show that spends 15 s in a native call.
It needs the call to go on, and a handler that saves needs it to fail. Only running one tells them apart, and that is what must wait.
A trial ran the handler inside the waiting call, before anything had been written. A harmless handler then returned, and the sum was right. But one that cleared the call's input gave every rank a mixture of two sums, as a success. A lost save is the smaller fault.
The test is `test_a_handler_that_calls_a_helper_keeps_its_save_behind_a_long_native_call`.

**It has been narrowed.** The guess now follows a handler into its own methods and its global functions, and knows more calls that save nothing, such as `logger.error` and `signal.Signals`.
It had counted names against calls, so `if args.debug: ...` beside a `save()` passed for a log, and that handler lost its save to a stuck peer. It now looks at what each call calls.
The tests are `test_a_handler_whose_helpers_only_set_a_flag_keeps_its_save_behind_a_long_native_call` and `test_a_handler_that_saves_is_not_taken_for_one_that_logs`.
An independent check of that change, run by a model, found that it allowed a helper by its bare name, so a callback's `on_preempt`, which saved, passed for the trainer's empty one. Only a call on `self`, or of a global, is now followed.
It also found `partial`, callable objects and five usual ways to log unknown, and they were added.

**No guess can close the rest.** The expected failure's handler writes a file and returns, and so does a handler that saves. For 15 s, a late peer looks just like a stuck one. One script then needs the call to go on, and the other needs it to fail.
