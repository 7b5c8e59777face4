# Kept compiled code could not `vmap` over a changed global

**Found by** an independent check of the clients and connectors, run by a model.

**How it showed.** The second call raised, after an integer global had changed. 0.7.0 answered.

**Cause.** [Globals are now read through the function](compiled-code-kept-an-earlier-calls-globals.md), so torch makes a changing one symbolic, which its `vmap` cannot take. It compiles a real global's integer in, but this one passed for part of an argument.

**Fix.** An integer that is read through a function's `__globals__` is compiled in too.

**Cost.** Each new value compiles anew, as it does without Oarlock.

**Test.** `test_kept_compiled_code_may_vmap_an_argument_whose_global_changes`.
