# A first step that would have sent from a thread shifted a pipeline

- **Found by** an independent check of the fix for [a link's first value](a-links-first-value-was-refused.md), run by a model.
- **How it showed.** Every step was one function, which ran its input in a pool or through `asyncio.to_thread`. The first step's input failed, and its `recv` got the second step's value.
  So it was with `float` of an object that sends as it is read.
- **Cause.** A failure passes only if another function moves the next value, and the sender judged that by its own stack. A thread's or a task's stack lacks the command's function, and a builtin has no frame.
  A function that raised before a hidden `send` passed in the same way.
- **Fix.** Such a stack shows nothing, so the value is refused.
- **A first version** knew a task by a frame of `asyncio`. An independent check, run by a model, shifted values under uvloop, which has none. It now asks whether a loop is running.
- **Cost.** An unread error of an unrelated command with state now also ends an untagged pipeline whose values are moved by threads or under `asyncio`.
- **Tests.** `test_nor_does_one_that_leaves_its_value_to_a_thread` and the two after it, in tests/collectives/test_hidden_sends.py.
