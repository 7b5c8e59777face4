# A value of 0.7.0 did not open if its class had a list of `_fields`

**Found by** an independent check of the later fixes, run by a model.

**How it showed.** `restore` raised "unhashable type". 0.7.0 was right.

**Cause.** The new check of a class's order of fields took any `_fields` for a named tuple's.

**Fix.** Only a tuple counts. It cost nothing.

**Test.** `test_a_value_of_format_1_opens_whatever_its_class_calls_fields`.
