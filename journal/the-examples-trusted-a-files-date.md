# The examples trusted a file's date

**Found by.** An independent check of vLLM and the example servers, run by a model. It showed the chat server's fault, and suspected GPT-2's, which a test then confirmed.

**How it showed.** New weights were unpacked over the served ones, from an archive with fixed dates. After a fault, one answer went on with the other model.

**Cause.** Equal sizes and dates were taken for equal files.

**Fix.** The chat server compares each file's digest after every load. GPT-2 already had one, and now also checks it when the inode's time of change has moved, which a writer cannot set.

**Cost.** The chat server reads its files once more for each load.

**Tests.** `test_a_restart_refuses_other_weights_of_the_same_size_and_date` and `test_a_restart_is_refused_after_the_weights_are_overwritten`.
