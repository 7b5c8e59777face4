# A message that ended a long wait could blame its link

**Found by.** Repeated runs of a new test, by a model.

**How it showed.** Two ranks of a script waited for each other for 11 s, until a second thread sent. Once in 20 runs the job
ended. With the reader paused for 1 s it does so with `LinkFailed`.

**Cause.** A report could show the message as sent and not yet read. The link's 7 s were counted from when the reader last had
hope, which under a long stall limit can be further back than that. The one chance failure's message was cut short in its log, so
that it had this cause is inferred.

**Fix.** With a stall limit over the default, they count from the report that first showed the message as sent.

**Test.** The case of a late reader, in tests/health/test_script_hangs.py.
