# A function went stale once a class held it

**Found by.** An independent check of commands, values and streams, run by a model.

**How it showed.** After any command had named a class with `tick = staticmethod(count)`, `call(count)` kept what it wrote in its own attributes, and missed the
controller's changes to them.

**Cause.** The function had become the class's lasting method, whose `__dict__` was sent once.

**Fix.** A call that names a function which was not written in a class brings a fresh copy of its attributes. Those of any other method are the class's data.
Sending the function apart from the class was rejected, since `f is Ops.tick` would be false. So commands that overlap on two streams share those attributes, which is open.
One function cannot show each its own: tried on 3.11, Python reads a function's `__dict__` without calling a subclass's `__getitem__`, and refuses it another class. A copy for the later command would make
`is`, and tables keyed by the function, fail only when commands happen to overlap.

**Test.** `test_a_function_means_the_same_once_a_class_holds_it`, in tests/codec/test_class_changes.py.
