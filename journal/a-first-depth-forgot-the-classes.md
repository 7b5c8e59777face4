# A session's first depth forgot what its classes held

**Found by** an independent check of clients' records, run by a model.

**How it showed.** A model was made, and then a stream with a depth was opened. Another task changed a constant between two stages, and the step succeeded with both versions.

**Cause.** The table of what waiting calls bring began empty, and a first value is no change.

**Fix.** Where that table lacks a variable, it takes the workers' own.

**Cost.** None.

**Test.** The cases `a later depth` in tests/commands/test_steps_and_changes.py.
