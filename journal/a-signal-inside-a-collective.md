# A signal handler that raised lost a message, or repeated a sum

- **Found by** a check of suspected bugs, run by a model.
- **How it showed.** A handler raised in `recv` between a header and its body, and the next `recv` gave the message after it. One that raised as a short
  `allreduce` ended made it look undone, and the retry met the others' next sum.
- **Cause.** Only the parts that block ended the generation on an exception. A handler can run at any call between and after them.
- **Fix.** The outermost frame of every public collective, `send` and `recv` ends the generation if a handler's exception passes it. A handler is known in
  the traceback by being installed, or by its arguments. (A first version looked only for a variable that held the interrupted frame. Checks by a model showed
  that to be too wide, and to miss a handler that deletes its arguments.) So an `OverflowError`, or a value that fails to unpickle, still only raises.
  The steps of queued messages end it on any exception. A handler that raises in the caller's own code is still the caller's affair.
- **Tests.** `test_a_recv_that_a_signal_handler_breaks_off_*` and `test_a_sum_that_took_effect_*` in tests/collectives/test_counterparts.py.
