# A busy program's death pinned its weights

**Found by** an independent check of the operator's tools, run by a model. 0.7.0 was right.

**How it showed.** In 5 and 9 of 10 deaths of a serving program, its released weights stayed, and the last agent did not exit at SIGTERM.

**Cause.** [Only an orderly close](a-pause-lost-a-supervisors-weights.md) passes for a death, since a firewall can send resets. But the kernel also resets a dead process's connection if it has unread bytes.

**Fix.** A claim also has a quiet connection to each holder. That answers one renewal, and echoes no ping, so nothing is left unread.

An independent check of this fix, run by a model, found two more ways to hide a death. A forked child kept the connections open, so children now close them.
And a program can die after the old holders have stopped, before it has dialled the new ones. That is open: to those it looks just like a pause, and freeing the value would lose a paused program's weights.
`test_a_supervisor_that_dies_before_it_has_followed_a_move_is_seen_to_end` is expected to fail.
The old holder could stay until the program has followed, but then a paused program would hold up every agent's stop. That was not built.

**Cost.** A second connection to each holder. At first each update made its own, and that check found that frequent updates ran out of descriptors (`test_updates_share_their_connections_to_a_holder`). A program that dies before that is open, or after a pause of 10 s, still counts as cut off.

**Test.** `test_a_supervisor_that_dies_with_answers_unread_is_seen_to_end`.
