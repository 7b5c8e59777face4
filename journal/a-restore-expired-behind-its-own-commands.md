# A restore expired behind its own commands

**Found by** an independent check of clients' records, run by a model.

**How it showed.** On an idle stream with a depth, under `deadline(0)`, a restore on another number of workers always raised `Expired`.

**Cause.** It issues a command for each part that a worker reads, and one to join them. Each needed its own room.

**Fix.** They share one unit, so they are admitted or withdrawn together. A `step` would do that too, but it waits for its turn, and a task's open step could be waiting behind that very restore.

**Test.** `test_a_restore_of_several_commands_needs_room_for_one`. **Cost.** None.
