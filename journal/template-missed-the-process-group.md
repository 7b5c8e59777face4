# A worker's child outlived a killed agent and relay

**Found by.** An independent check of the operator's tools, run by a model.

**How it showed.** Under a hard `ulimit -x`, or after a child had changed that limit, the child ran on although it had never left
its process group.

**Cause.** The template, as the last guard, killed only by the mark.

**Fix.** The relay tells the template its process group. Once the agent has gone, the template kills that too.

**Test.** `tests/host/test_leftovers.py`:
`test_the_template_kills_a_child_that_has_lost_its_mark_when_agent_and_relay_are_killed`.
