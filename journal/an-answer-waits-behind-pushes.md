# A finished answer waits behind others' pushes

**Found by** an independent check of the manual's caveats, run by a model.

**How it showed.** Under overload with a deadline of 3 s, 131 of 182 answers took over 3.6 s. Inside `step()`, none did.

**Cause.** A fetch is ordered like a command, so it queues behind the `aio` calls that came after its own call.

**Open, and not tried.** A fetch that passed them could miss their changes to its value. Calling `fetch()` right after the call avoids the wait.

**Test.** `test_a_finished_answer_passes_other_tasks_waiting_calls`, an expected failure.
