# A small reply carried the weights

**Found by.** An independent check of the clients, run by a model.

**How it showed.** Gathering eight tiny objects of a script's class took 1.2 GiB on the controller, because a method of the class used a `Ref` to 128 MiB of weights.

**Cause.** A value brings its classes with their methods' globals, in case the receiver lacks them. The controller had the class, and threw them away.

**Fix.** A reply leaves them out if they are over 1 MiB, and the class came from the controller and is not local to a function. The controller keeps such a class, even once it is redefined, until it has sent
over a thousand other definitions. After that, a method of a fetched object of the old class raises `NameError` for such a global.

A message between workers still carries them, since its receiver may not have reached the command that brings the class. So does a reply with a local class, which the controller may have dropped.

**Test.** `test_a_reply_leaves_out_large_globals_of_a_class_that_the_controller_has`, in tests/codec/test_classes.py.
