# A command that waited for a moving backlog timed out

- **Found by** an independent check of a record of requests, run by a model.
- **How it showed.** One stream had more than `command_timeout_s` of short steps queued. A command on another, which used the last step's `Ref` or came after `exclusive`, ended the session with `WorkerStuck`.
  So did a sum that waited for one rank's backlog on the same stream.
- **Cause.** The command timeout ran from the waiter's own last progress, though its command could not yet go on.
- **Fix.** While a command waits for others, the progress of the streams that it waits for counts for it. So does that of the slowest member that it needs, while that is in an earlier command. The credit passes along a chain of waits.
  Whoever is ahead has a timeout of its own, a second sooner, so a hang there is still reported, and against the right command.
- **Rejected.** Counting any progress of a peer. The command timeout is what reports a `recv` whose sender gets other commands for ever.
- **A regression,** found by an independent check of that fix, run by a model. The first version took the slowest member of the whole stream, so an endless loop of unrelated ranks put the timeout off for ever.
- **Stages that were issued last to first,** by another such check, still timed out. Credit could not pass from a peer in a later command, whose backlog may be later too.
  Each waiter now passes on *which* member it needs that is furthest behind, and each judges for itself whether that one's command is earlier than its own. It costs nothing.
- **Tests.** The first four in tests/health/test_command_timeout.py, and `test_stages_that_are_issued_last_to_first_may_wait_for_a_backlog` and the next in tests/health/test_needed_work.py.
