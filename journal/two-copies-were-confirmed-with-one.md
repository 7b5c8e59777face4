# `copies=2` was confirmed with one copy

**Found by.** An independent check of what the manual and the journal had left open, run by a model.

**How it showed.** A session that listed one host saved with `copies=2`. The future succeeded, and one kill lost the value.

**Cause.** The default was the number 2, so a save could not tell a caller's demand from no demand. Both were lowered to the number of hosts, so that local sessions could save.

**Fix.** The default is `None`, and only that is lowered. A named number is met, or the future raises `Refused`. Two names of one agent count once.

**Cost.** A program that names more copies than it has hosts, such as `copies=2` in a local session, is now refused.

**Test.** `test_a_named_number_of_copies_is_met_or_the_save_is_refused` in tests/saved/test_saving.py.
