# Oarlock's own copying and planning were taken for a hang

- **Found by** an independent check of collectives, run by a model.
- **How it showed.** `broadcast` of a transposed 1.5 GiB array ended with `WorkerStuck`. So did a `gatherv` in which one of 33 workers had 256 MiB.
- **Cause.** The copy into C order was one silent call. A sender's slot was divided equally among all members, however unequal their parts, so one long
  part took tens of thousands of rounds, each planned in Python for every member, in silence.
- **Fix.** Copies go in blocks of 4 MiB, each of which is progress. A slot is divided among the parts that have not yet ended, and planning shows progress.
- **Tests.** tests/collectives/test_slow_preparation.py.
