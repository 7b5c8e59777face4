# MiniMax's right rule was refused

**Found by** an independent check of the clients and connectors, run by a model. 0.7.0 took any rule.

**How it showed.** `Split(0, heads=4)` was refused for its `qkv_proj`, and the error's first remedy loaded wrong rows.

**Cause.** It was missing from the models that interleave, and the error spoke as if any other were known not to.

**Fix.** It is listed, and the error says that the model's code decides. A search of transformers' sources for such a reshape found no other.
Refusing `layout=` for unlisted models was rejected: it is the caller's own statement, no file can contradict it, and it is right for nearly all.

**Cost.** None.

**Test.** `test_minimax_interleaves_as_many_keys_as_queries`.
