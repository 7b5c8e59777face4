# A cancelled update killed a request's command

**Found by.** An independent check of the supervisor, run by a model. Another, with network faults, found the silent replica.

**How it showed.** An update waited for a request's 15 s command, and was cancelled. `fn` had not begun, but the session was ended, the command was killed, and nobody was told. Running out of `patience_s` did the same.
And an update began on a replica that was already known to be silent, failed there, and so cost the sound replica too.

**Cause.** One flag meant both "a thread has been started for this session" and "`fn` may have changed it". The wait for earlier commands also returned at once for an idle session, silent or not.

**Fix.** The update's thread and the scheduler race for two steps, *begin* and *succeed*, and the first to arrive decides. A session is replaced only if the thread won the first and not the second.
The thread begins only once the session is not silent. Silent replicas are taken first, so that the others serve during that wait.

Sparing the session was not enough where `current()` had returned it. The thread waited inside `exclusive`, which kept requests out until the long command ended, and whose barrier made all streams wait for that command even afterwards.
So it now waits outside the block first, and either wait ends as soon as the update is given up.

**Cost.** One or two more short-lived threads for each session of an update. An update waits up to 10 s for a silent replica.

**Tests.** `test_an_update_that_is_given_up_before_it_begins_leaves_the_session_alone` and `test_an_update_does_not_begin_on_a_silent_replica`.
