# A detached child that changed `ulimit -x` outlived its generation

**Found by.** The manual, which listed it as a limit.

**How it showed.** Such a child ran on after `close` or `restart()`. Under a hard limit on the agent, any detached child did.

**Cause.** Processes were found only by their group and by that limit.

**Fix.** The relay adopts orphans, so they are all its descendants. It kills those outside its group before it exits, and the
agent does so before it kills the relay.

**Test.** `tests/host/test_leftovers.py`: `test_a_child_that_has_left_its_group_and_lost_its_mark_is_killed`.

**Other attempts and costs.** One still escapes if something else kills the relay. The agent then adopts it, but cannot tell it
from a preload's daemon. The expected failure is `test_a_child_that_leaves_its_group_and_changes_its_limit_is_killed_after_its_relay`.
