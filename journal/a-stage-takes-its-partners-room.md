# A stage outside a step takes its partner's room

**Found by** an independent check of the manual's caveats, run by a model.

**How it showed.** With `depth=1`, two stages that met in the store gave neither an answer nor an error in 30 s.

**Cause.** The depth counts each command outside a step, and a wait that is no `recv` names no rank.

**Open, and not tried.** Admitting a command whose ranks are idle would pass the depth that the program asked for, and make that command impossible to withdraw.

**Test.** `test_a_stage_outside_a_step_leaves_room_for_its_partner`, an expected failure.
