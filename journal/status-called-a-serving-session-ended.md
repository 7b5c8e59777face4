# `status` said that a serving session had ended

**Found by.** An independent check of the supervisor under network faults, run by a model.

**How it showed.** The operator could not reach a live session's host. `oarlock status NAME` reported only the ending of an earlier generation of that name.

**Cause.** The search by name dropped the hosts that had not answered.

**Fix.** If no running session matches and any host is unreachable, the error says that it may be running there, and names those hosts before any earlier ending. It costs nothing.

**Test.** `test_a_session_is_not_called_ended_while_a_host_that_may_run_it_cannot_be_reached`.
