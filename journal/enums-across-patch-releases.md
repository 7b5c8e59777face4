# A script's flags were wrong across patch releases

**Found by.** An independent check of public bug reports and other versions, run by a model.

**How it showed.** With the controller on Python 3.11.2 and workers on 3.11.7, `features & ~Feature.CACHE` was the empty flag.

**Cause.** Workers filled an enum's members in by hand and copied the sender's private tables. Their own `enum` needs other tables, which stayed empty.

**Fix.** The receiver's metaclass makes the members, from names and flag values, and no table travels (`_codec/enums.py`). Other values follow as attributes, since they may refer
to the class. The boundary does travel, so a flag behaves as it does on the controller.

**Test.** `test_an_enum_works_with_the_workers_own_tables`, in tests/codec/test_class_changes.py.
