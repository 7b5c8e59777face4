# A script waited for the runtime's threads

**Found by.** An independent check of the clients, run by a model. 0.7.0 has it too.

**How it showed.** Under `oarlock run`, a script that joined all of `threading.enumerate()`, or waited for `active_count()` to be 1, hung with no error.

**Cause.** The worker's five threads are ordinary ones, and last as long as it does.

**Fix.** In a script, those two functions leave the runtime's threads out. The runtime keeps the original for itself, as does a preloaded module that has imported it by name.

**A mistake in that fix.** An independent check of it, run by a model, got `KeyError` from the usual dump of stacks, which looks each of `sys._current_frames()` up in that list. They are now left out there too.

**Not chosen.** Taking them out of `threading`'s own table would put them back as dummies at their next `current_thread()`.

**Cost.** None was measured. Sessions are unchanged.

**Test.** `test_a_script_may_wait_for_all_of_its_other_threads`.
