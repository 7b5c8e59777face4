# `exec` made sent modules look edited

**Found by** an independent check of the clients and connectors, run by a model.

**How it showed.** A container's entry script copied the code and ran `exec python`. A lambda that read a global which the program had set raised `TypeError`. 0.7.0 ran it.

**Cause.** Files counted as edited if they were newer than the process, whose starting time `exec` keeps.

**Fix.** A module that was imported after Oarlock is compared with the moment of that import. Linux does not record when `exec` ran, so one that was imported earlier can still be refused in this way.

**Cost.** None.

**Test.** `test_files_that_an_entry_script_wrote_before_python_began_are_not_edited`.
