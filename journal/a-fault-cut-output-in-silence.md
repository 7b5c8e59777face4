# A fault cut output short in silence

**Found by** reading the code, and reproduced by a model.

**How it showed.** A command printed 900 lines over a link of 200 kB/s, and returned. A worker on another host was killed. 296 lines came, and `dropped_output_bytes` was 0.

**Cause.** After a fault the controller reads output for about a second, and then closed links that were still delivering.

**Fix, in part.** It now says so on standard error, for each host whose last bytes were output, and that has not reported its end.

**An attempt that failed.** Waiting for as long as output arrives saved all 900 lines. But a `with` block closes before it raises, so at 50 kB/s the program got its error after 18 s, where it had taken 1.5 s.
The promise is 10 s.

**What is left.** The lines are lost, and not counted. Only the relay knows how many there are, and its word would wait behind them. Sending the count over another link was not built.
A host that is lost takes its unsent output with it.

**Tests.** `test_output_that_a_fault_cuts_short_is_reported`, and the expected failure after it, in tests/host/test_output_losses.py.
