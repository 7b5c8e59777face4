# An update raised the previous update's error

**Found by.** An independent check of the supervisor, run by a model.

**How it showed.** The latest update's file had been deleted, and a worker crashed. A good update that came while the restart repeated the old `fn` raised that one's `FileNotFoundError`, and never ran.

**Cause.** During an outage, every waiting call got the error of the attempt that failed.

**Fix.** An update is spared an error that came after `set_up`. The next attempt already left the old `fn` out. It costs nothing.

**Test.** `test_an_update_does_not_get_the_error_of_a_restart_that_repeats_the_last_one`.
