# A swap applied on some workers only

**Found by** an independent check of the operator's tools, run by a model.

**How it showed.** One worker had room for a pushed tensor's bytes, but not for the copy that it gets on arrival. `scatter` returned, the manual's swap ran on the other
worker, and every later step succeeded with a sum over two versions of the model. A module that one host lacked did the same.

**Cause.** A push is all or nothing only until its bytes are staged. Each worker unpickles them later, and skips the commands that use a value that it could not load. The steps used
the model and not that value, so nothing made them fail.

**Fix.** A worker that skips a command for this reason enters a barrier of that command's workers. If all of them skipped it, the barrier passes and the session lives. If one ran it,
the monitor sees a skipped collective and ends the generation, with the load's traceback. The worker that is behind runs nothing in between, so no sum can mix the two states. Workers whose load succeeded do nothing new.
Arguments that are large enough to be pushed count as such a value too.

**Fixes that were rejected.** Having `put` wait for the load, or a barrier in every `scatter`, deadlocks a program in which an earlier command waits for a later one. Loading when the bytes are staged runs imports and
`__setstate__` out of order, and misses small values. Failing the other refs that the skipped command used misses state in globals.

**What is not covered.** A command that itself raises on some workers, or whose own small argument they cannot load, is reported as that command's failure. What it changed elsewhere stays changed.

**Tests.** tests/transfer/test_unloaded_values.py.
