# Restored objects had a stranger's class

**Found by** an independent check of restores, run by a model.

**How it showed,** in five ways:

- A script that ran again restored enum members that equalled none of its own, so a filter silently gave nothing.
- After `restart()`, a method saw a global's first value, and not the saved one or the controller's.
- Restoring an older value first gave a newer one the older class.
- One open file in a global stripped the saved class of all its globals.
- With `axis`, equal objects "differed" between hosts, since their pickles held addresses.

**Cause.** A part was written like a reply, with each class's definition under a random uid. That suits two processes of one program. A saved value outlives the uid, and the rule that a reply never changes a class let whichever definition came first win.

**Fix.** A part holds a class's name. The handle lists the names, so the controller finds its own classes and passes them to the command that opens the part. They reach the workers as in any other command.
The class's fields are compared, as for `py_modules`, since a named tuple with reordered fields would be silently wrong. A class that only workers have is refused at the save.
Functions are still saved with their code. Each is a closed copy with no identity to lose, so that is exact, and `defaultdict(lambda: 0)` goes on working.

Parts of format 1 get the program's classes too. Their handles list none, so workers first read the names from the pickle's opcodes.

**Rejected.**

| Option | Why not |
|---|---|
| Keep the definition as a fallback | Three of the five bugs would stay in the fallback. |
| Refuse classes that a function defines, as `pickle` does | Scripts with everything inside `main()` worked in 0.7.0. |
| Find those only by name | A factory's second class would take the place of its first. The saving program keeps the very class instead. |

**Tests.** `tests/saved/test_classes.py`, `test_formats.py`, and `test_equal_objects_functions_and_sets_count_as_equal_on_two_hosts`.

**Cost.** A new format. The restoring program must have the class. Such a restore is two commands, and one of format 1 also waits for a reply. A saved class that a function defined is never freed.
