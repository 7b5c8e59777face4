# The allocator's arenas passed for a leak

**Found by** a run of the suite on a loaded machine.

**How it showed.** `test_100_sessions_leave_descriptors_threads_and_memory_level` saw 31.4 MiB of growth, where it allows 30.

**Cause.** Each session's threads take other arenas of glibc's, and each arena keeps 2 or 3 MiB that were freed. A controller grew by 23 to 24 MiB and then stayed level, in 0.7.0 too, while Python's own allocations grew by 23 KiB.
`malloc_trim` was the first guess, and returned nothing. With one arena the growth was 3 MiB at most.

**Fix.** The test runs in a process with one arena. Its work and its limit are the same.
