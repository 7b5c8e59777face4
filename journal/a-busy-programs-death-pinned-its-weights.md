# A busy program's death pinned its weights

**Found by** an independent check of the operator's tools, run by a model. 0.7.0 was right.

**How it showed.** In 5 and 9 of 10 deaths of a serving program, its released weights stayed, and the last agent did not exit at SIGTERM.

**Cause.** [Only an orderly close](a-pause-lost-a-supervisors-weights.md) passes for a death, since a firewall can send resets. But the kernel also resets a dead process's connection if it has unread bytes.

**Fix.** A claim also has a quiet connection to each holder. That answers one renewal, and echoes no ping, so nothing is left unread.

**Cost.** A second connection to each holder, made anew for each update. A program that dies before that is open, or after a pause of 10 s, still counts as cut off.

**Test.** `test_a_supervisor_that_dies_with_answers_unread_is_seen_to_end`.
