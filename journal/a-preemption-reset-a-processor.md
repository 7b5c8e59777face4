# A preemption made a processor of the whole batch forget a request

**Found by.** A model that was trying [a lead](a-third-check-of-0.8.md): one request had timed out under priority scheduling and faults in a row.

**How it showed.** 14 requests shared a small cache, and lost their worker six times. Two got other tokens than with no fault.

**Cause.** A preempted request leaves the batch, so such a processor drops its state. A fault changes which requests are preempted.

**Fix.** On a server with such a processor, a preempted request [begins again](a-processor-forgot-the-real-logits.md), as after a fault. The same load then gave the same tokens in both of its rounds.

**Cost.** There, a preemption costs a step for each token that was sent, even if the processor has no state.

**The timeout** did not repeat. In six such rounds, four of them with a processor, every request finished within 9 s of the last recovery. The six restarts themselves took 84 to 126 s on a busy machine, which may be what that check met.

**Test.** `test_a_processor_of_the_whole_batch_keeps_its_state_when_the_cache_is_full`. A first test preempted by resetting the prefix cache, and passed without the fix, since that request is back in the next step.
