# A SIGTERM came twice to a script in a native call

**Found by.** An independent check of [an earlier fix](a-script-failed-before-its-sigterm.md), run by a model. That fix caused it.

**How it showed.** SIGTERM went to every process of a job while a script was in a native call of over 1 s. Its asyncio handler ran twice.

**Cause.** A worker sends itself the signal if none has come a second after a stop. It learned of one only when the main thread ran Python, but asyncio counts each that the process gets.

**Fix.** Each time that Python installs a handler for SIGTERM, a native one is put in front, which notes the time. Python's own note stays, for a signal that comes between those two steps.

**Not chosen.** A process has only one wake-up descriptor, and asyncio needs it.

**Cost.** One reading of the clock for each SIGTERM.

**Test.** `test_a_whole_jobs_sigterm_comes_once_to_a_script_in_a_native_call`.
