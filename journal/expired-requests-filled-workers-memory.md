# Expired requests filled the workers' memory

**Found by** an independent check of commands, depths and `aio`, run by a model.

**How it showed.** During one command of 6 s, 120 requests of 8 MiB expired, and each worker grew by 953 MiB.

**Cause.** A withdrawal freed its room in the line at once, but a worker drops staged bytes only between commands.

**Fix.** The controller counts withdrawn bytes until the workers have passed the commands before them. At 64 MiB, further pushes wait, until their deadline. A caller whom the running command may need, in a block or beside an open step, does not. Dropping the bytes over the transfer connection would need the worker's GIL, which a slow command may hold.

**Cost.** After such a burst, a large request is pushed only once the slow command has ended.

**Test.** `test_expired_requests_do_not_fill_the_workers_memory`.
