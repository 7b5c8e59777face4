# A queued dependent's failure refuses another stream

**Found by** an independent check of the later fixes, run by a model.

**How it showed.** A load failed on one rank, and the program got its error while a command that needed it was still queued. A later sum on another stream was refused. 0.7.0 ran it.

**Cause.** Getting an error clears the commands issued until then that need its result. Their own stream knows them by its order. Other streams were told only of those that the controller had already heard fail.

**Fix.** The controller numbers each time that the program gets an error, and every stream hears the number. A failure carries the latest that came before it. So any stream, and the controller, can tell whether it was issued before its input's error was got.
That replaces three tables of known failures. A dependent that is issued afterwards still counts, also on a stream that opens later.

**Rejected.** Clearing by the root alone would clear such a later one, which may be half a swap. Counting on each stream fails since a stream hears only once of an error that is got twice in a row.

**Tests.** `test_an_error_that_was_got_clears_a_queued_dependent_for_other_streams`, and the one after it, which guards the fix.

**Cost.** Two messages about failures have more fields. A new stream is told of up to 2,000 errors.
