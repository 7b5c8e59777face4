# Kept values copied shared tuples, and equal arrays got two names

**Found by** an independent check of shards and checkpoints, run by a model.

**How it showed.** With `keep=True`, a tuple that appeared 5,000 times arrived as 5,000, and a tree with shared nodes took exponential time. An array that had been through a pickle was sent and kept a second time.

**Cause.** A name must not depend on which equal objects happen to be one. For tuples that was done by writing each mention anew. For dtypes it was missed: a letter was written only if `isbuiltin` was 1, which an unpickled dtype's is not.

**Fix.** Equal tuples are interned, as strings were. Their key is by type and bits, since `(1,) == (True,)` and `(0.0,) == (-0.0,)`, and by identity for anything mutable. A dtype's letter goes by its class.

**Tests.** The last two in tests/commands/test_whole_values.py.
