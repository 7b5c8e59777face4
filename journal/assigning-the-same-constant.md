# Assigning the same constant to a class is not sent

This bug is open.

**Found by.** The project's records admitted it. An independent check of commands, values and streams, run by a model, reproduced it.

**How it shows.** Workers count `Counter.n` up to 3, and the controller assigns `Counter.n = 0`, which its own copy already is. The workers keep 3.

**Cause.** The assignment leaves the controller's class exactly as it was, and Python has no hook for it.

| Attempt | Result |
|---|---|
| Watch the class's version tag | Tried on 3.11. It changes for `C.n = 0`, but equally for another attribute, a change to a base, and the first `copy.copy` of an instance, and it names none. Resetting every constant would lose the workers' state. Refusing would stop a correct program that assigns `C.rate = rate` at every step. |
| Give the class a metaclass that records assignments | Not built. `type(C)` would change, and a later subclass with another metaclass would fail. |
| Put an equal but distinct object in the class | Not built. `None`, `True` and small integers have none, and they are the usual case. |
| Replace `type`'s own `tp_setattro` | Not built. It would change the interpreter for every class in the controller, and every native metaclass that has copied the slot. |

Until then, reset the attribute in a command: `session.send(setattr, Counter, "n", 0)`.

**Test.** `test_assigning_the_constant_that_an_attribute_already_has_resets_it`, in tests/codec/test_open_classes.py, is expected to fail.
