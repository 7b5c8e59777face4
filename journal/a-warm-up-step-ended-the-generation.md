# A warm-up step inside a swap ended the generation

**Found by** an independent check of clients' records against the promises, run by a model.

**How it showed.** A swap's `exclusive` block, or an update, ended with a request in `step()`. With any client active it got `RuntimeError` after 1 s, which broke the block, and so ended the generation.

**Cause.** The client had the stream's turn and waited for the block, which waited for the turn.

**Fix.** A step inside `exclusive` passes the blocks that are kept out and have issued nothing. Those that still lack their turn wait for it.
A task that the block started may outlive it, and would then interleave with the client that has the turn, so that both were refused. It therefore passes only once the block has lasted for another 0.5 s.

**Rules that were weighed on paper.** If `exclusive` waited for every open step, a step that awaits a swap before its first call would hang. If no step could be entered during another's block, a plain `with` in a task would block the loop that has to end it.

**Tests.** `tests/commands/test_steps_inside_exclusive.py`.

**Cost.** None is known.
