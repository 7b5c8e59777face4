# A dropped value was finalized ahead of earlier commands

**Found by** an independent check of what the journal had left open, run by a model.

**How it showed.** An object switched an adapter on for as long as it lived. Its `Ref` was dropped after 60 steps had been issued. Sums of 400 became 4, and some 301, since each rank finalized it at another step. 0.6.0 was right.

**Cause.** [Frees pass the backlog](frees-pass-the-backlog.md) freed any value once no queued command named it. A finalizer or a weak reference makes a free visible to commands that do not.

**Fix.** Only what is known to be plain data goes early: numbers, text, bytes, exact arrays and tensors, and exact lists, tuples and dicts of them. An array's chain of bases must be plain too, and nothing in it may have a weak reference.
A container or array that something else holds waits as well, since the other holder could add a finalizer later, and freeing it early would return no memory.

**Cost.** Behind a backlog, results of other types, such as a dataclass around an array, stay until their turn, and so does one of over 10,000 objects. A depth avoids that backlog.

**Tests.** `test_a_release_that_could_be_noticed_passes_no_command`. The two older tests watched early frees through a finalizer, which is now exactly what must not happen. They watch an array's memory through `tracemalloc` instead.
