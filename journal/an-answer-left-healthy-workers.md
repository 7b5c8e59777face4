# An answer left healthy workers, and failed

**Found by.** An independent check of vLLM and the example servers, run by a model.

**How it showed.** During an update, a drain or a rollback retired a healthy replica. Its answers ended with "its workers were lost".

**Cause.** An answer left as soon as `is_serving` was false, and only then found that no replica had its weights.

**Fix.** It goes on where it is until it has entered a block on a replica with the same weights. It keeps that block, since looking first and entering later would race with the update.

**Cost.** A drain that needs a restart of the only replica now waits for that one's answers.

**Test.** `test_a_text_stays_on_a_retired_replica_while_no_other_has_its_weights`.
