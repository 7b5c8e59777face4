# An asynchronous reduce-scatter read its input late

**Found by** an independent check of the clients, run by a model.

**How it showed.** A script zeroed a gradient right after it had started that gradient's reduce-scatter, and its shard was zeros. So it was with functional collectives and DTensor. gloo's is right.

**Cause.** The operation kept a view, and read it when its turn came. gloo copies this operation's input in the call.

**Fix.** An asynchronous one copies too, which costs it one pass over its input and as much memory. A blocking one does not. Nor does one whose input an earlier collective
has yet to fill: that has always been read in its turn here, and a copy would hold the old values.

**A fault of the first version,** found by an independent check of this fix, run by a model. It compared storages, and so skipped the copy for another slice of one flat buffer, and made one for
two storages over the same memory. It now compares addresses.

**Tests.** The three tests of a reduce-scatter's input in conformance/test_backend_forms.py.
