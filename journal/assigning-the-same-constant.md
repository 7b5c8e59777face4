# Assigning the same constant to a class was not sent

**Found by.** The project's records admitted it. An independent check of commands, values and streams, run by a model, reproduced it.

**How it showed.** Workers counted `Counter.n` up to 3, and the controller assigned `Counter.n = 0`, which its own copy already was. The workers kept 3.

**Cause.** The assignment leaves the controller's class exactly as it was, and Python has no hook for it.

**Fix.** Once a controller sends a class by value, it wraps the interpreter's slot behind `type.__setattr__` (`native/assignments.c`). The wrapper calls Python's own, and then numbers the assignment
if the class is one that has been sent. That number is part of the attribute's fingerprint. Every metaclass that had copied the slot gets the wrapper in the same step, as do the methods that expose it:
Python refuses `super().__setattr__` in a metaclass if the two differ.

It costs a look in a table for each assignment to any class in the controller. A program that assigns `C.rate = rate` at every step now sends an update at every step, even if the rate is the same.

| Other attempt | Result |
|---|---|
| Watch the class's version tag | Tried on 3.11. It changes for `C.n = 0`, but equally for another attribute, a change to a base, and the first `copy.copy` of an instance, and it names none. |
| Give the class a metaclass that records assignments | Not built. `type(C)` would change, and a later subclass with another metaclass would fail. |
| Put an equal but distinct object in the class | Not built. `None`, `True` and small integers have none, and they are the usual case. |

**Tests.** `test_assigning_the_constant_that_an_attribute_already_has_resets_it` and the one after it, in tests/codec/test_class_changes.py.
