# One SIGTERM counted as two

**Found by.** An independent check of restores and maintenance, run by a model.

**How it showed.** An agent ran under `timeout`, and its process group got one SIGTERM. It exited at once, and lost a value for which another host had room.

**Cause.** The wrapper passed on the signal that the agent had had already, and any second signal meant "stop at once".

**Fix.** Only SIGINT, at least a second after the first signal, is an order to stop at once.

**Not kept.** The first fix took any signal after that second. A check of clients' records under random SIGTERMs and bad links still lost a value in two runs of three. An agent had waited 20 s for its link, and got
another SIGTERM from a sender that did not know that it was stopping. A deployment script that tries again would do the same.

**Cost.** A second SIGTERM, or two quick presses of Ctrl-C, no longer stop an agent that holds a last copy.

**Test.** `test_only_a_later_sigint_stops_at_once_and_what_that_loses_is_named` in tests/saved/test_stopping.py.
