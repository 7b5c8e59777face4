# Swaps starved a large call, and an `aio` call read its arguments twice

**Found by** an independent check of clients' records, run by a model.

**How it showed.** Beside short `exclusive` blocks, a call with 512 MiB did not return in 30 s, though the dict that its class read never changed. A check of the clients found that an `aio` call behind a swap raised if another task had changed its argument since. 0.7.0 had neither.

**Cause.** [An overtaken call](a-request-in-flight-undid-a-change.md) dropped what it had pushed, and was pickled whole again, only to compare its variables.

**Fix.** A captured call remembers the classes that it names. Where a swap overtakes it, only those are captured again, and the call goes on if they are the same. One whose variables change during four pushes in a row is refused.
An independent check of this fix, run by a model, found that a call which reused an earlier pickle remembered no classes, and so was always refused. Those remember them too.

**Cost.** A blocking call pushes twice if it is overtaken, since its first attempt keeps no digest.

**Test.** `test_a_swap_during_each_push_does_not_starve_a_call` and `test_an_aio_call_that_a_swap_overtakes_reads_its_arguments_only_once`.
