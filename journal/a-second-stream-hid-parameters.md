# A second stream hid a method's parameters

**Found by.** An independent check of the clients, run by a model.

**How it showed.** Code that passes a method only the options that `inspect.getfullargspec` lists dropped them all once a second stream was open, so the same call gave 20 and then 2.

**Cause.** A method with a closure or a default that is no constant then forwards its calls, through code that takes any arguments. Only `inspect.signature` follows `__wrapped__`, and it missed the defaults that had become variables.

**Fix.** Such a method has a `__signature__`, with the defaults that a command last brought. That costs some microseconds for each such default in each command, with several streams.

Code with the real parameters was rejected: it could not tell an argument from a default that has been left out. So `__code__` still shows the forwarding code, as does `getfullargspec` for a decorator's
wrapper, whose `__wrapped__` a signature would hide.

**Test.** `test_a_second_stream_hides_none_of_a_methods_parameters`, in tests/codec/test_namespaces.py.
