# Kept compiled code cannot `vmap` over a changed global

**Found by** an independent check of the clients and connectors, run by a model.

**How it showed.** The second call raised, after an integer global had changed. 0.7.0 answered.

**Cause.** Probably that [globals are now read through the function](compiled-code-kept-an-earlier-calls-globals.md), so torch makes a changing one symbolic, which its `vmap` cannot take.

**Open, and not tried.** Undoing that fix would bring back a silent wrong answer, and this is an error.

**Test.** `test_kept_compiled_code_may_vmap_an_argument_whose_global_changes`, an expected failure.
