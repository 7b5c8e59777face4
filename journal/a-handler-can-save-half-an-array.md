# A handler could save half an array

**Found by** an independent check, run by a model, of [holding signals during collectives](a-handler-waits-for-its-collective.md).

**How it showed.** A link broke during a broadcast into the weights. A handler that was held then ran, and saved weights that were part old and part new.

**Cause.** A call writes straight into `out`. [Spares](a-handler-saved-half-a-failed-sum.md) were kept only for torch's collectives, in scripts, with a handler for SIGTERM.

**Fix.** One rule for sessions and scripts, torch and Oarlock's own calls, collectives and `recv`: while the program has a handler, a call copies what it will overwrite, and puts it back if it fails.
Handlers for SIGCHLD, which every `DataLoader` installs, for SIGWINCH and for profilers do not count.

**A wrong turn.** An earlier prototype of this was dropped, because weights that come in two calls are still half new after the second fails. But a handler can run between those calls with no fault at all. It now sees only states that the program itself passes through.

**A mistake in the fix.** An `irecv` at first took its copy when it was posted. An independent check, run by a model, showed that one which got no byte then undid 100 later steps. So did a `recv` that waited while another stream trained. Each now reads into new memory, and copies only a whole value.

**Not chosen.** Dropping the handler after a failure would lose the saves that are right, such as of weights while gradients were being summed.

**Cost.** With a handler, a copy of each `out` in time and memory, and torch's small sums and receives lose their shortcut. Without one, a call looks at one empty set.

**Tests.** `test_a_handler_saves_no_array_that_a_failed_collective_left_half_written` and `test_in_a_session_a_handler_finds_no_half_of_a_failed_operation`.
