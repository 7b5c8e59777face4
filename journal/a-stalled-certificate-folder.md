# A stalled certificate folder ended sessions, or hung the controller

**Found by.** The model that was fixing TLS, following a lead from reading.

**How it showed.** With `tls.crt` replaced by a pipe that nobody wrote to, the agents' sessions ended with `StoreLost`. On the controller's side, the program hung with no error.

**Cause.** Agents, tunnels and the controller look at the files several times a second and at each connection, on the threads that carry heartbeats.

**Fix.** A process that has good files reads on a thread that touches nothing else, and waits half a second for it. After that it uses the files that it remembers, without waiting again.

**Costs and limits.** Each look starts a short thread, also in agents and tunnels. [Near a limit on address space](a-stall-blocked-a-process-near-its-limit.md) it is not one of Python's.
That is open. Not reading there would miss every renewal. A new program blocks too, since it has no certificate at all.

**New templates and local agents** had never read the folder either, so a start with a new preload or environment, or a local one, hung. A template read it only to save its relays the work, and no longer does:
each relay gets the agent's files. A local agent gets the controller's. Any limit on address space, however large, also ruled out the thread. The room is now read from `/proc`, since a trial mapping could take it from another thread.

An independent check, run by a model, found that an authority too large to pass on was not remembered either. Now it is, so only a new tunnel waits, and its dialler gets an error.

**Test.** `test_sessions_run_and_start_while_reads_of_a_certificate_stall` in tests/io/test_tls_renewal.py, and those after it.
