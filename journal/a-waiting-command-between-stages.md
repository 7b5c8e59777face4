# A command that waited between a step's stages ended the session

**Found by** an independent check of commands, depths and `aio`, run by a model.

**How it showed.** Another thread's command, which needed a result from another stream's backlog, came between a large `send` and its `recv`. The receiver was called stuck.

**Cause.** The line held the `recv` behind that command, but the monitor was told to excuse only that command's ranks.

**Fix.** It also excuses the ranks of the admitted units behind it.

**Cost.** A hang of those ranks is found only once that wait has ended.

**Test.** `test_a_command_that_waits_for_a_result_may_come_between_a_steps_stages`.
