# A script's `msgspec.Struct` failed with no remedy

**Found by.** An independent check for wrong answers, run by a model.

**How it showed.** The command failed with "type.__new__(msgspec._core.StructMeta) is not safe".

**Cause.** A native metaclass that lays out its fields needs the real class statement, and cannot be bypassed as others are.

**Fix.** The error names the class, and says to move it to a module.

**Test.** `test_a_class_that_only_its_statement_can_make_is_refused_with_the_remedy`, in tests/codec/test_hints.py.
