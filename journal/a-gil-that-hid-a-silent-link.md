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

The same cost explains why two tests in tests/health/test_busy_gil.py could overrun when short sleeps were injected at random lines: each sleep gives the GIL up too. Their scenario took
15 to 20 s as it is, 44 to 90 s with 90 to 188 such sleeps, and 20 to 25 s when the sleeps kept the GIL, in three runs each.

## One hold, and a lost command

- **Found by** an independent check of a record of requests, run by a model.
- **How it showed.** Large packets to a host were lost, and the controller then held its GIL once, for 6 s. The error came after 12.7 s.
- **Cause.** Only links that send unasked could prove a silence. A missing acknowledgement of commands never did, so every hold was excused.
- **Fix.** From a tick at which written bytes are unacknowledged, polls prove that silence too. A hold that begins before that tick, at most 0.25 s after the write, is still excused.
- **Rejected.** Letting the existing clock for acknowledgements prove it. That also runs for bytes which the controller has yet to write, and for a command that is issued just after a hold, so a far host would be blamed.
- **Tests.** `test_a_hold_of_the_controllers_gil_is_charged_to_a_link_that_has_lost_a_command` and the next, in tests/health/test_busy_gil.py.
