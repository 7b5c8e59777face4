# A rank was called stuck while its command's argument was being pushed

- **Found by** an independent check of a record of requests, run by a model.
- **How it showed.** A `recv` was issued before its `send`, whose command had an argument that took 10 s to push. The session ended: the sender "did not start" its command.
- **Cause.** A push comes before its command has a number, and showed progress on no stream. The monitor saw an idle rank that another waited for.
- **Fix.** The controller reports when each push last hashed, read or moved bytes, with its command's stream and ranks. That is progress for those of them that are idle. A push for another stream
  or another rank is not, nor is one to a rank that is in a command.
- **Rejected.** Showing progress in the worker that receives: a rank whose own copy has arrived, or whose turn has not come, waits for the same push.
- **A regression,** found by an independent check of that fix, run by a model. A rank that could not start a command, because another stream kept its GIL, was idle too, so a long scatter hid its hang for 28 s.
  A push now counts only for a rank that has finished all that it was given. Testing for a held GIL instead would blame a worker whose steps keep it.
- **Tests.** `test_a_rank_whose_next_command_awaits_a_push_is_not_stuck` and `test_no_other_push_hides_a_hang` in tests/health/test_slow_links.py, and the one after them.
