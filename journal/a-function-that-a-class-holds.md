# A function went stale once a class held it

**Found by.** An independent check of commands, values and streams, run by a model.

**How it showed.** After any command had named a class with `tick = staticmethod(count)`, `call(count)` kept what it wrote in its own attributes, and missed the
controller's changes to them.

**Cause.** The function had become the class's lasting method, whose `__dict__` was sent once.

**Fix.** A call that names a function which was not written in a class brings a fresh copy of its attributes. Those of any other method are the class's data.
Sending the function apart from the class was rejected, since `f is Ops.tick` would be false. So commands that overlap on two streams share those attributes, which is open.
On 3.11, Python reads a function's `__dict__` without calling a subclass's `__getitem__`, and refuses it another class. A copy for the later command would make
`is`, and tables keyed by the function, fail only when commands happen to overlap.

**An attempt that failed.** The `__dict__` got an entry for each stream, under keys that equal the name only on that stream. The expected failure passed, and three correct programs broke. `vars(f)` listed each name twice.
A third stream that reached the function through a `Ref` got an error. A command that polled `Tools.first.stop` never saw another stream set it, although the manual says that a class's attributes are shared.

The last of those shows that no fix exists. `gain.value = 2` and `Tools.first.value = 2` are the same change, and send the same commands. As a function's state, a running command must not see it, and as a class's, it must.
Refusing the second command, or making it wait, would stop the polling program too.

**Test.** `test_a_function_means_the_same_once_a_class_holds_it`, in tests/codec/test_class_changes.py.
