# A GIL that was taken again and again hid a silent link

- **Found by** reading the rules for held threads, and reproduced by an independent check of the store, run by a model.
- **How it showed.** With the controller's store requests dropped, and another thread taking the GIL for 1 s at a time, `StoreLost` came after 44 s.
- **Cause.** Every hold was excused, since an answer may lie unread during one. The simulation left these cases out.
- **Fix.** A poll that finds nothing proves that the link was silent until the look before it, holds or not, provided that the client sent nothing in between.
  Store requests count that time, on workers too. The controller reports its longest such proof, also for pushes and for the links on which relays and the monitor send
  unasked, and the monitor excuses none of it. The simulation has the cases again.
- **A wrong first version** reported only the proof's length. The monitor dated it from its own last tick, and so charged a pause of the store to the link.
- **Left.** Nothing can speak for the holds before a request has left, or for the latest, and the controller needs the GIL to report. Those still add to the 10 s.
- **Tests.** tests/health/test_busy_gil.py, and `test_a_gil_that_is_taken_again_and_again_*` in tests/health/test_simulation.py.

## An attempt at what is left

With holds of 1 s and a dropped store request, the caller had its error after 15 to 25 s. Each read, write and poll gives the GIL up, and so costs a hold.

| Option | Outcome |
|---|---|
| Keep the GIL across reads and writes, which never block | 12 and 14 s. Not kept: it still misses the 10 s, and changes every link's fast path. |
| Let the heartbeat's native thread poll the link | Not built. Workers would hear in time, but the caller needs the GIL to send, to read the verdict and to raise, so longer holds would break the bound again. |

So `test_repeated_holds_of_the_gil_do_not_delay_a_silent_links_error` is an expected failure.

The same cost explains why two tests in tests/health/test_busy_gil.py could overrun when short sleeps were injected at random lines: each sleep gives the GIL up too. Their scenario took
15 to 20 s as it is, 44 to 90 s with 90 to 188 such sleeps, and 20 to 25 s when the sleeps kept the GIL, in three runs each.

## One hold, and a lost command

- **Found by** an independent check of a record of requests, run by a model.
- **How it showed.** Large packets to a host were lost, and the controller then held its GIL once, for 6 s. The error came after 12.7 s.
- **Cause.** Only links that send unasked could prove a silence. A missing acknowledgement of commands never did, so every hold was excused.
- **Fix.** From a tick at which written bytes are unacknowledged, polls prove that silence too. A hold that begins before that tick, at most 0.25 s after the write, is still excused.
- **Rejected.** Letting the existing clock for acknowledgements prove it. That also runs for bytes which the controller has yet to write, and for a command that is issued just after a hold, so a far host would be blamed.
- **Tests.** `test_a_hold_of_the_controllers_gil_is_charged_to_a_link_that_has_lost_a_command` and the next, in tests/health/test_busy_gil.py.

## A late hold took a silent link's blame

- **How it showed.** Once, on a loaded machine, `test_a_gil_that_is_taken_again_and_again_hides_no_silent_link` got `WorkerStuck` in place of `LinkFailed`, with holds of 1.2 s.
- **A wrong guess** was that the new code before a collective gives the GIL up more often. The stack showed the reader already inside its plan, and 0.6.0 fails too.
- **Cause.** When waits had been without hope for 7 s, the monitor blamed whoever was held at that moment, however briefly. A hold of 1.2 s shows only near its end, so the kind of
  error depended on the holds' phase. With their start swept from 0 to 1.56 s after the silence, 7 of 40 runs were wrong in 0.6.0, and 2 of 40 in this tree. All started at 0.04 to 0.2 s
  or 1.36 to 1.48 s. The test starts at 0.5 s, so it takes a delay to get there.
- **Fix.** A held stream is not blamed if each of its waits polled in vain after half of the limit. The error is then what it would have been between two holds. No deadline changes.
  At the bad phases, 0 of 45 runs were wrong, against 16 of 45 in 0.6.0. Both raised after 7.1 to 7.7 s.
- **Rejected, unbuilt.** Judging by when the hold began would blame a live link after two long holds in a row, since bytes can lie unread. Giving the waiter more time would delay errors.
- **Test.** `test_a_hold_that_begins_late_in_a_links_silence_does_not_take_the_blame`, on a simulated clock.
