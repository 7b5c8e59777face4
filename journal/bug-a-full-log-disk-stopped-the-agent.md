# An agent could not start with its log on a full disk

**Found by** an independent check of the operator's tools, run by a model.

**How it showed.** Under `oarlock agent >> log 2>&1` on a full disk, the agent died as it started, and no message could say why.

**Cause.** Its log skips what it cannot write, but the line that announces its address did not.

**Fix.** That line is skipped too.

**Test.** `test_an_agent_starts_with_its_log_on_a_full_disk`, in tests/host/test_output_losses.py.
