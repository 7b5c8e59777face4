# Under TLS, an agent dropped a session's own connections

**Found by** an independent check of a record of clients' requests, run by a model.

**How it showed.** 64 workers each sent to rank 0 on 16 streams. The session ended with `LinkFailed`: "the peer closed the connection".

**Cause.** The agent accepts faster than its tunnels shake hands. Past what a tunnel's queue holds, or 512 unauthenticated connections, it hangs up, and a worker dialled only once.

**Fix.** A dial for a generation that is hung up on during its handshake is made again, up to eight times over about 3 s. A dead agent refuses the connection, so it is reported as soon as before. Leaving the crowd in the
listener's queue was the other way. A flood of strangers would then keep honest diallers waiting behind it.

The first fix retried every hangup. The tests that send malformed hellos then took 3 s for each, and timed out. A hangup that follows the hello at once is now final: only an old connection is dropped for a crowd.

**Test.** `test_a_worker_whose_connection_is_dropped_in_its_handshake_dials_again`, in tests/io/test_held_diallers.py.
