# `localhost` meant the wrong host

**Found by.** An independent check of saved values, run by a model.

**How it showed.** The list had `localhost` and a remote host. A value with one copy, on the first, was lost at SIGTERM, and workers on the second could never restore it. Both had been told to read from 127.0.0.1.

**Cause.** A save replaced loopback only if it had itself called a remote host.

**Fix.** Whoever gets a loopback address from another machine puts that machine's address in its place. A restore does the same for its remote workers. If the list has remote hosts, the handle also gets this machine's outward address as a spare.

**Not kept, and wrong guesses.** Storing only the outward address would lose an agent that listens on loopback alone, and a list of only `localhost` has no outward address.

**Cost.** None.

**Test.** `test_a_host_that_is_listed_as_localhost_is_read_from_other_machines` in tests/saved/test_finding.py.
