# A slow link got a healthy worker called stuck

- **Found by** independent checks of collectives and of recorded histories, each run by a model.
- **How it showed.** A member had written its part of a `gather` and gone on computing, while the root read it for 15 s. And a stream's command was queued
  behind another stream's 12 MB on a link of 1 MB/s. Both ended with `WorkerStuck`.
- **Cause.** The monitor knew that a member had left a collective only once it entered the next, or finished the command. And an idle stream showed progress
  only when its own bytes came.
- **Fix.** A row shows whether its stream is still inside its last collective. A relay reports when it last fed each stream, and an idle stream that has been
  fed nothing of an issued command shares the link's progress. One that has been fed is not excused, so traffic cannot hide a stream that fails to wake.
- **Tests.** `test_a_stream_whose_command_*` and `test_a_member_that_has_left_*` in tests/health/test_slow_links.py.
