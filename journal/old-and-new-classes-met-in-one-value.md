# Old and new classes met in one value of 0.7.0

**Found by** an independent check of upgrades and the operator's tools, run by a model. 0.7.0 was right.

**How it showed.** A restored cache counted 2 tokens for 101. Its method tested its items with `isinstance`.

**Cause.** The cache got the program's class, and its items kept their stored one. Each class was judged alone. A marker's name was also taken from its first mention only, which for a dataclass's default is another field's.

**Fix.** A class keeps its stored definition if it refers to one whose objects do. Taking every mention of a marker for a name [failed too](a-markers-name-was-guessed.md).

**Cost.** `isinstance` with the script's class is false for such an object, as in 0.7.0.

**Test.** `test_a_class_of_format_1_goes_on_knowing_the_objects_of_one_that_has_changed`.
