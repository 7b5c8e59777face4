# A rank was called stuck while its `send` waited for room behind a rank in `busy`

- **Found by** an independent check of earlier fixes, run by a model.
- **How it showed.** A `recv` was issued. A third rank then got three large values, and spent 9 s in `busy` on the first, so the controller waited for staging room. The sender "did not start" its command.
- **Cause.** A wait for room counted for idle ranks only once it was over.
- **Fix.** A rank that has nothing to run is excused while the controller waits for room on its stream behind a member that is in `busy`.
- **Rejected.** Excusing every wait for room. A `recv` can itself fill the queue, and that deadlock would last until the command timeout.
- **A regression,** found by an independent check of that fix, run by a model. The controller reported a backlog of 16,384 commands as it did a wait for room, so a busy rank's backlog hid a `recv` that was never answered. The report now tells them apart.
- **Tests.** `test_a_send_may_wait_for_room_behind_a_busy_rank_and_no_longer` in tests/health/test_others_commands.py, and the next.
