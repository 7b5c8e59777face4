# Oarlock could not be imported on older conda builds of Python

**Found by** an independent check from outside the project, run by a model.

**How it showed.** On conda-forge's 3.11.9, `import oarlock` raised `AttributeError` for `time.CLOCK_BOOTTIME`.

**Cause.** Those builds are made against old system headers, and lack names that the running kernel has. Only `memfd_create` had been allowed for.

**Fix.** `_os/linux.py` has the numbers, and `prlimit` through libc. The list came from checking every attribute of a system module that the source uses against that build.

**Test.** `test_a_session_needs_no_name_that_older_builds_of_python_lack`, in tests/host/test_lesser_systems.py.
