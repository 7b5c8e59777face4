# One SIGTERM counted as two

**Found by.** An independent check of restores and maintenance, run by a model.

**How it showed.** An agent ran under `timeout`, and its process group got one SIGTERM. It exited at once, and lost a value for which another host had room.

**Cause.** The wrapper passed on the signal that the agent had had already, and any second signal meant "stop at once".

**Fix.** Signals within a second of the first are that same order.

**Cost.** Two quick presses of Ctrl-C no longer stop an agent that holds a last copy.

**Test.** `test_only_a_later_second_signal_stops_at_once_and_what_that_loses_is_named` in tests/saved/test_stopping.py.
