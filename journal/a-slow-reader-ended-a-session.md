# A slow reader of output ended a healthy session

- **Found by** an independent check of a record of requests, run by a model.
- **How it showed.** With the controller's output read at 100 KB/s, a rank that logged 20 KB a step ended with `WorkerStuck` once 16 MiB were behind. With no reader at all, the session lived.
- **Cause.** The spool was used only for a reader that had stopped. One that moved held the workers back, and a relay then read no pipe until its whole backlog had drained.
- **Fix.** Output goes to the spool whenever memory is full, whatever the reader does. The spool refills memory as soon as there is room, so a full one holds workers for no longer than before.
- **Rejected.** Finer pacing: a step that prints 1 MB still waits for 10 s. Excusing the wait: a worker that loops for ever around a `print` would be excused too.
- **Cost.** A reader that is only a little slower than the workers now falls up to 1 GiB behind, on disk, before it slows them.
- **Left.** With the spool full, either output is dropped, or a worker waits that cannot be told from such a loop. It waits, and that is a known issue.
- **Tests.** `test_a_slow_reader_gets_no_worker_called_stuck` in tests/host/test_output.py. The test that output is not queued without bound now fills a small spool first.
