# Noting assignments broke a controller's subinterpreters

- **Found by** an independent review of native/assignments.c, run by a model.
- **How it showed.** On Python 3.14, after the first command that named a script's class, `import enum` raised `TypeError` in a subinterpreter that had been made earlier.
- **Cause.** The slot behind `type.__setattr__` is the whole process's, but each interpreter has its own descriptors, and only one's are changed to match. By reading, the
  wrapper also used its table without that table's GIL.
- **Fix.** The wrapper leaves the table alone in other interpreters. Each of them is visited before the slot changes, and its descriptors stop checking it.
- **A fix that failed.** Changing their descriptors to match, after the slot, still gave the `TypeError` in all of three that were running just then.
- **Test.** `test_an_earlier_subinterpreter_can_still_assign_to_its_classes` in tests/codec/test_class_changes.py.
