# A resumed store answered after its generation's end

**Found by** an independent check of clients' records against the promises, run by a model.

**How it showed.** The store's host was paused until the generation had ended and been restarted. For about 0.1 s after it resumed, the old store admitted a client and acknowledged its `add`.

**Cause.** The store refused only once its monitor had a verdict, and the loop reads input before it runs timers.

**Fix.** The store reads requests and admits clients only while the lease that it grants to workers runs. After a pause, that lease grows only through a fresh round trip with the controller.
Ending the generation after any long pause would have been simpler, but a session outlives a pause of 7 s if all its processes share it. Nor can the store say "ask again", which would tell a repeated write that it had changed nothing.

**Test.** tests/store/test_store_after_a_pause.py.

**Cost.** One reading of the clock for each request. Requests wait whenever workers do, after 5 s of somebody's silence.
