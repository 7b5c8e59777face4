# A save used an old list of hosts

**Found by.** An independent check of saved values, run by a model.

**How it showed.** A second host was added to a supervisor's file, and a later save was confirmed with one copy. After a host had been replaced by the manual's steps, every save raised `Unavailable` and named the old one.

**Cause.** The list was fixed when the generation started.

**Fix.** Each save looks at the file's size, date and inode, and reads it if one has changed or the clock has reached another second.

**Cost.** One `stat` for each save.

**Test.** `test_a_save_follows_the_hosts_file` in tests/saved/test_finding.py.
