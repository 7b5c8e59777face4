# Noting assignments breaks a controller's subinterpreters

- **Found by** an independent review of native/assignments.c, run by a model.
- **How it showed.** On Python 3.14, after the first command that named a script's class, `import enum` raised `TypeError` in a subinterpreter that had been made earlier.
- **Cause.** The slot behind `type.__setattr__` is the whole process's, but each interpreter has its own descriptors, and only one's are changed to match. By reading, the
  wrapper also used its table without that table's GIL.
- **Fix.** The wrapper leaves the table alone in other interpreters. The `TypeError` is open, with no attempt and no test, since CI's Python has no `concurrent.interpreters`.
