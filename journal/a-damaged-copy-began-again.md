# A damaged copy began again from its start

**Found by.** An independent check of restores and maintenance, run by a model.

**How it showed.** A link changed one byte in 30 MB. A restore of 400 MB over it succeeded, but a stopping agent could not move the value, and lost it.

**Cause.** A range was read again from its first chunk, twice at most. Any range over 30 MB failed every time.

**Fix.** A range keeps its place, and a forked copier reports that with any error. Each chunk that is stored restores the three retries. A source that is silent for 5 s still fails the whole part, which is then tried anew.

**Cost.** None.

**Test.** `test_a_copy_resumes_where_its_link_damaged_it` in tests/saved/test_stopping.py.
