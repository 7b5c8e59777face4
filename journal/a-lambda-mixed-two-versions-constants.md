# A sent module's lambda mixed two versions' constants

**Found by** an independent check of the manual's caveats, run by a model.

**How it showed.** A constant was edited in a module of `py_modules`, and the session restarted. The module's lambda divided by the controller's old value what the worker's function had multiplied by the new: 700, for 7.

**Cause.** A nameless function's code was compared with the worker's file, but the globals that it brought were not.

**Fix.** The worker compares those with its own module's, and raises `TypeError` if one differs. Names that the module's functions assign are the program's state, and are left out.

Binding the lambda to the worker's globals, or comparing always, would break a program that fills `CONFIG` from its arguments and reads it in a lambda, which the manual allows. Nobody knows which text the controller imported.
So the comparison is made only if a file, or a link on the way to it, has changed since the controller's process began. That guess can only refuse too much, given clocks that agree with the file system's. A forked controller always compares.

An independent check of this fix, run by a model, found two false refusals: equal tensors pickle differently, and a path made from `__file__` differs on each host. Both are now compared by what they mean.

**Cost.** After an edit, such a lambda's globals are pickled twice more on the worker, and one that the controller has changed in place must be passed as an argument.

**Test.** `test_a_lambda_of_older_code_is_refused_if_its_globals_have_changed`.
