# A definition travelled outside the order

Found by independent checks of commands and of suspected wrong answers, each run by a model.

## How it showed

Another thread's change to a class took effect inside an `exclusive` block. A call that was refused for a ref of an earlier
generation had already sent the class, whose attribute then named an unrelated value.

## Cause

A definition counted as the runtime's own command, and was issued before its refs were looked at.

## Fix

It waits for a block as the user's commands do. Its refs are checked, and waited for, before it is issued.

## Test

`test_a_change_of_a_class_waits_for_another_threads_block` and `test_a_call_that_is_refused_for_an_old_ref_changes_no_class`
in tests/commands/test_ordering.py.
