# A queued dependent's failure refuses another stream

**Found by** an independent check of the later fixes, run by a model.

**How it showed.** A load failed on one rank, and the program got its error while a command that needed it was still queued. A later sum on another stream was refused. 0.7.0 ran it.

**Cause.** `Splits.note_seen` clears only the failures that it knows, and a stream that is ordered after another now counts that one's.

**Open, and not tried.** It was found too late. It is a refusal, and undoing its cause would bring back a wrong answer.

**Test.** `test_an_error_that_was_got_clears_a_queued_dependent_for_other_streams`, an expected failure.
