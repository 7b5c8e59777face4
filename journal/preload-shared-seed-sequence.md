# Workers drew the same numbers from a preloaded `SeedSequence`

**Found by.** An independent check of public bug reports and a newcomer's use, run by a model.

**How it showed.** Generators spawned from a module's unseeded `SeedSequence` gave the same numbers on every rank, and so did a
`RandomState`'s next normal deviate.

**Cause.** Only bit generators were reseeded.

**Fix.** Unseeded sequences get new entropy in each worker, and a deviate that was drawn in advance is dropped.

**Test.** `tests/host/test_preload.py`: `test_unseeded_sequences_and_deviates_drawn_in_advance_differ_among_workers`.
