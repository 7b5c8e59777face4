# A sum joined a step of which one part had lost its input

**Found by** an independent check of clients' records against the promises, run by a model.

**How it showed.** One step swapped each rank. Rank 0's input expired on another stream after the step was admitted. The next sum gave 101, with that error unseen.

**Cause.** A command that lacks a withdrawn result has run on no worker, so it was entered in no ledger. But the rest of its step had run.

**Fix.** Inside a step it is entered like any failure.

**Test.** `test_no_sum_joins_a_step_of_which_one_part_has_lost_its_input`.

An older test, `test_commands_that_fail_for_want_of_a_withdrawn_result_refuse_no_sum`, required that very sum to succeed, and failed in the first full run. It now requires that outside a step, and the refusal inside one.

**Cost.** Such an error must be got before a collective that spans the step's parts.
