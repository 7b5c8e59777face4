# A handler can save half an array

**Found by** an independent check, run by a model, of [holding signals during collectives](a-handler-waits-for-its-collective.md). It is open.

**How it shows.** A link breaks during a broadcast into the weights. A handler that was held then runs, and saves weights that are part old and part new.

**An attempt that failed.** A prototype copied `out` before each call, and put it back after a failure. The test passed. With the weights broadcast in two calls it failed again: the first half was new, and the second had been put back.
So a copy of every array would buy a whole array, but not a whole step. Only the program knows where its steps end.

**Other ways.** Dropping the handler after a failure would lose the saves that are right today, such as of weights while gradients were being summed. Holding it for other threads' calls would starve it beside a lasting loop.

**Test.** `test_a_handler_saves_no_array_that_a_failed_collective_left_half_written`, an expected failure in tests/collectives/test_signals.py.
