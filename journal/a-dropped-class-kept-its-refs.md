# A dropped class kept its refs

**Found by.** An independent check of commands, values and streams, run by a model.

**How it showed.** Each request made a small local class whose method captured a `Ref` to 20 MB. After 30 requests, every worker still held 600 MB.

**Cause.** The controller's table of sent classes kept up to 1,024 of them alive, and counted a `Ref` as a few bytes.

**Fix.** The entry of a class that has a closure or holds a ref is itself garbage in a cycle, which the table refers to weakly. The collection that could free the class frees both. A class that
is still in use is looked at again, and nothing is sent twice.

Dropping such an entry at once would have made every command inspect the class anew. A callback of the collector was rejected, since Python swallows a Ctrl-C that lands in one.

**Test.** `test_a_dropped_class_lets_go_of_its_refs`, in tests/codec/test_hints.py.

Workers hear of a class's end with the next `FREE`, which an idle session also sends. They used to hear with the next definition, which might never come. The first version of
this fix let a local class of a generator's share die before its scatter was issued, so `scatter` now holds its shares' classes
(`test_a_shares_class_lasts_until_its_scatter_has_been_issued`).
