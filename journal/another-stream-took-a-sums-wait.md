# Another stream took a sum's wait

**Found by.** An independent check of the clients, run by a model.

**How it showed.** A compiled tensor-parallel model now and then computed with its own input in place of the sum, while another stream left functional
collectives' results unread.

**Cause.** The freeing of unused results, new in 0.6.0, looked at the operations and then removed them, with nothing to stop another thread in between. Compiled
code starts its next sum on the same buffer. Torch removes entries by memory, so the new sum's went too, and its own `wait_tensor` found nothing.

**Fix.** No collective enters the registry between the look and the removals. That does not cover gloo's operations, so a thread also leaves other live threads' results alone.

**A wrong guess.** That the registry's size is the process's. It is the calling thread's, though `wait_tensor` searches them all.

**Test.** `test_freeing_unused_results_takes_no_wait_from_another_stream` in conformance/test_lazy_results.py.
