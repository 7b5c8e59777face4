# An exit abandoned waiting output in silence

- **Found by** an independent check of the fix for slow readers, run by a model.
- **How it showed.** A program exited while its reader was paused, with the spool full. It reported 0.18 GB as dropped, and 1.27 GB was lost.
- **Cause.** Once output has been dropped for a stalled reader, the exit does not wait for that reader. What still waited in memory and on disk was never reported.
- **Fix.** The exit says on standard error how much it leaves. It cannot be in `dropped_output_bytes`, which the program reads earlier.
- **Test.** `test_past_the_spool_a_reader_that_never_reads_holds_up_neither_the_workers_nor_the_exit` in tests/host/test_output.py.
