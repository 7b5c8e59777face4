# A value of 0.7.0 did not open if the program had only some of its classes

**Found by** reading the fixes to restores. 0.7.0 was right.

**How it showed.** `restore` raised `TypeError` for an object of a class that the program lacks, such as one that a function defines, if its base or an enum that it uses was still in the script.

**Cause.** The stored definition would have brought a second class of that name, so the restore was refused.

**Fix.** A definition names other classes by 12 random bytes. Those are replaced with the uids of the program's own classes before it is built, so it refers to them in every process that it reaches.
A module's class has no uid. If the definition needs one, the value opens with all of its stored classes, as in 0.7.0, so that they agree with each other.

**Rejected.** An alias in the worker's registry would not travel with the class. Always using the stored classes would make an enum's members silently unequal to the script's.

**Cost.** None.

**Test.** `test_a_class_of_format_1_that_the_program_lacks_may_refer_to_those_that_it_has`.
