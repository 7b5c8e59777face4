# One global that could not be pickled left the others stale

**Found by.** An independent check of commands, values and streams, run by a model.

**How it showed.** Once a global of a class's methods held an open file, `call(Model.step, model)` succeeded, but the methods that it called kept all their old globals.

**Cause.** When a method's class could not be pickled, the encoder sent the method alone. That is meant for a static method of a class that never travels.

**Fix.** It does so only for a class that no command has used, and otherwise the call raises, and names the global. "Never sent" would not do: the first try sends the class before it
meets the global, so a static method would have worked only once.

**Test.** `test_a_method_of_a_class_in_use_is_refused_if_one_of_its_globals_cannot_travel`, in tests/codec/test_class_changes.py.
