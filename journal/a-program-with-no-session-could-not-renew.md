# A program with no session could not renew a moved value

**Found by** an independent check of the operator's tools, run by a model, as it compared the manual with the promises.

**How it showed.** After `drain --to`, once every host that a handle names had gone, `renew()` gave False in a program that had opened no session. The value would then expire.

**Cause.** Only sessions gave a search further hosts.

**Fix.** Such a program asks those in `OARLOCK_HOSTS`. With none, it knows no address that is still alive, so it can only give False.

**Cost.** Where that is set, a local session's search for a lost value also asks those hosts.

**Test.** `test_a_program_with_no_session_asks_the_hosts_in_its_environment`.
