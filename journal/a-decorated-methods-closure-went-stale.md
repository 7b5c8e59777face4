# A decorated method's closure went stale

**Found by.** A load of four streams, written by the model that fixed [closures on streams](closures-kept-one-streams-cells.md).

**How it showed.** A lambda that a decorated method had stored in its object never saw a later value of a global or a cell, even with one stream. Without the decorator it did.

**Cause.** The wrapper holds the method in a cell, so each command brought a fresh copy of the method, with globals and cells of its own.

**Fix.** While that cell holds the wrapper's `__wrapped__`, the command sends a mark, and the worker uses the class's lasting copy. Making the cell fixed was rejected, since nothing would notice a later assignment to it.
A decorator that does not use `functools.wraps` still holds a function like any other, which each call copies.

**Test.** `test_a_closure_that_a_decorated_method_made_sees_later_changes`, in tests/codec/test_overlap.py.
