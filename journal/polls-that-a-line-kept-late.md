# Polls that a line kept late were never reported

**Found by** an independent check of waiting commands, run by a model.

**How it showed.** On a busy stream with a depth, `get` with a short timeout raised `TimeoutError` for ever, though its command had finished.

**Cause.** Only a fetch that had been numbered counted as late, and so earned the next one its 0.1 s.

**Fix.** One that leaves the line counts too, once the line has passed its place. Counting every timeout would have raised `RuntimeError` behind one slow command.

**Cost.** None.

**Test.** `test_polls_that_a_line_keeps_late_are_reported` and `test_polls_may_outlast_a_slow_command_that_holds_up_a_line`.
