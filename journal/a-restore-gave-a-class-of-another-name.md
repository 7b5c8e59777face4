# A restore gave an object a class of another name

**Found by** an independent check of upgrades and the operator's tools, run by a model. 0.7.0 was right.

**How it showed.** A script chose one of a function's classes by a setting. A run with the other setting restored a `Delta` as a `Plain`, and read wrong numbers.

**Cause.** A class that its name does not lead to is found where the saver kept it. Only the shortest route was followed, and any class there was taken.

**Fix.** All its routes are followed, and must lead to just one class of that name. Otherwise the program must have just one anywhere.

**Cost.** None.

**Test.** `test_a_variable_that_now_holds_another_class_does_not_supply_it`.
