# A deadline counted the wrong waits

**Found by** an independent check of commands, depths and `aio`, run by a model, and one of large transfers.

**How it showed.** A tiny `aio.put` under `deadline(0)` expired on an idle stream. A call whose change had waited 5 s for another stream ran despite `deadline(0.1)`. An `aio` push went on for 7 s past its deadline.

**Cause.** The time before the line was judged by whether the call had been given to a thread.

**Fix.** A call notes whether it has really waited: behind other calls, for a change, for room or in a push. If so, its deadline counts from its start. A push that begins a unit checks the deadline wherever it checks for cancellation.

**Cost.** A push that is broken off closes its connections, so one is always given 0.25 s.

**Test.** `test_a_small_aio_value_need_not_wait_on_an_idle_stream`, `test_the_wait_for_a_change_counts_towards_a_deadline` and `test_a_deadline_breaks_off_an_aio_push`.
