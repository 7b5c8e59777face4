# A step that had issued nothing refused later messages

**Found by** an independent check of what the journal had left open, run by a model.

**How it showed.** A client left while another task's `exclusive` block kept its step's first call out. The next three steps got `MessageRefused`.

**Cause.** A block counted as begun as soon as any command started to be issued, even a fetch.

**Fix.** It is begun when a call of the program's is numbered, or joins its line, under the lock that cancellation takes.

**Test.** `test_a_step_that_is_cancelled_while_its_first_call_waits_refuses_nothing`.

**Cost.** One more lock for each call in a step.
