# No room for NumPy

**Found by** a model, in an earlier check of exhausted limits.

**How it showed.** Under `ulimit -v` of 100 to 260 MiB, `Session(1)` ended the program with OpenBLAS's "Memory allocation still failed".

**Cause.** OpenBLAS calls `exit` while NumPy is imported.

**Fix.** Under such a limit, another interpreter with as much room imports NumPy first. An estimate would depend on the build and the count of cores.

**Test.** `test_too_little_address_space_for_numpy_is_named`, in tests/host/test_lesser_systems.py.
