# A second stream hid a method's parameters

**Found by.** An independent check of the clients, run by a model.

**How it showed.** Code that passes a method only the options that `inspect.getfullargspec` lists dropped them all once a second stream was open, so the same call gave 20 and then 2.

**Cause.** A method with a closure or a default that is no constant then forwards its calls, through code that takes any arguments. Only `inspect.signature` follows `__wrapped__`, and it missed the defaults that had become variables.

**Fix.** Such a method has a `__signature__`, with the defaults that a command last brought. That costs some microseconds for each such default in each command, with several streams.

The forwarding code has the real parameters too, unless a default has become a variable. It then could not tell an argument from a default that has been left out, which is open. Marks in place of the
defaults were tried, in a tuple and a dict that showed the real ones to Python code. Calls gave the right answers, but `torch.compile` failed on any module that held such a method: it traces what is shown, and its
guards read the marks. The keyword through which the code finds its copy also still shows in `__code__`.

**Tests.** `test_a_second_stream_hides_none_of_a_methods_parameters` and the one after it, in tests/codec/test_namespaces.py.
