# The commands of a target that a finalizer had rescued were not counted

- **Found by** reading the fix for [rescued refs](ref-freed-under-a-finalizer.md), and reproduced by a model.
- **How it showed.** After a program had addressed 1,024 other sets of ranks, a `__del__` brought a `session.on(0)` back from a dead cycle. A poll then returned
  a value from before that target's command, and `close` did not know that such a command was unfinished.
- **Cause.** A stream finds its sets of ranks through weak references, which the collector clears before it knows that a cycle will come back.
- **Fix.** A set of ranks can be in no cycle, so it is hidden from the collector, and goes only when its last reference does.
- **Tests.** The last two in tests/commands/test_refs_in_finalizers.py.
