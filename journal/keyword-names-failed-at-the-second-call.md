# A keyword's name failed at the second call

**Found by.** An independent check of commands, values and streams, run by a model.

**How it showed.** A call whose keyword was named by a `StrEnum` member or a NumPy string worked once, and then raised "unmarshallable object".

**Cause.** The quick encoding, which a script's function gets from its second use, checked only the keywords' values.

**Fix.** It checks their names too.

**Test.** `test_a_keywords_name_may_be_a_subclass_of_str_at_every_use`, in tests/codec/test_class_changes.py.
