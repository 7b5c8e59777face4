# A successful job killed the compressor that had its results

**Found by.** An independent check of the clients, run by a model. 0.7.0 has it too.

**How it showed.** Each rank wrote its results to `xz`, closed the pipe and ended. The files were empty, the status was 0, and nothing was printed. Under torchrun they became whole.

**Cause.** Only a job that was stopped or had failed [gave its programs time](a-scripts-child-was-killed-unwarned.md).

**Fix.** A successful one gives them the same 30 s, with no signal. The relay names those that it has awaited for 3 s, and those that it then kills.

**A mistake in that fix.** It took any session's close for a successful job, so `close` waited 30 s for a worker's child. The fault sweep's seed 70 showed it. Only scripts now get the wait (`test_a_session_gives_its_workers_programs_no_such_time`).

**The same after a stop.** An independent check of that fix, run by a model, lost a save that went through an `xz` which the script had started after its SIGTERM. torchrun signals only what runs at the stop.
So whatever began later, and outlives its host's ranks, now also gets the time and no signal (`test_a_program_that_began_after_the_stop_may_finish_the_save`).

**Not chosen.** Leaving them, as torchrun does, breaks the promise that nothing outlives a generation. Waiting only for those that use a core would kill an upload.

**Cost.** A job that leaves a server running ends 30 s later. Forks get the time too, so `os._exit(0)` beside a process pool can cost as much.

**Open.** That check also found that a signal during the wait is not passed on. The command sends none once the generation has ended, and the relay chooses its programs only once.
It is left because passing it on would lose data: `xz` catches SIGTERM and SIGINT only to give up, and it is what the wait is for. torchrun has exited by then, and signals nothing.
Before the fix such a program got no signal either, and no time. `test_a_program_that_a_successful_job_awaits_gets_the_commands_signal` is an expected failure.

**Tests.** `test_a_successful_job_lets_a_program_finish_with_its_results` and `test_a_successful_job_names_a_program_that_it_kills`.
