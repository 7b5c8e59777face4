# A script waited 30 minutes for a rank that had finished, or in a cycle

**Found by.** An independent check of PyTorch and the example servers, run by a model.

**How it showed.** Under `oarlock run`, a `recv` from a rank whose script had ended, or a large `send` to it, hung for the whole
stall limit. So did ranks that used two groups in opposite orders, and a `new_group` that a member never reached.

**Cause.** In a session a later command may answer a wait. A script has none, but the monitor did not know that, and gave every
wait the same 30 minutes.

**Fix.** While a script shows a wait, a thread looks at its stacks four times a second. It shows whether the main thread, and
whether every thread, waits with no timeout. The monitor ends the generation 7.5 s into a main thread's wait for a finished rank,
or into a closed set of blocked ranks. `new_group` shows whom it waits for. What is left looks like work: a rank that sleeps,
polls or waits in native code, or that has any such thread.

**Not kept.** Shortening the limit of the monitor's own search for cycles was rejected before it was built. Two ranks whose
listening threads wait for each other would end a job whose main threads compute.

**A fault of the fix.** A check by another model found that it ended a script whose main thread waited for an event that a signal handler would set.
Such a main thread now counts as working, and so does any script with a handler for a signal that is not a request to stop.

**Two more kinds,** found by an independent check of failure detection, run by a model. A thread in a future's wait, or in DDP's backward pass, counted as working, since its
stack ends in native code. The kernel now answers for it: it is blocked while it and every native thread are in a private futex with no timeout. A first version also demanded that none had woken
between looks, so each pause of the process started the clock again.
Trusting the stack alone was rejected, because a native thread may be working towards that future. And a script that had ended, but kept its command open for an unreceived `isend`,
did not count as finished. It now shows that it has ended. conformance/test_script_waits.py has both, and healthy scripts beside them.

**Test.** tests/health/test_script_hangs.py, which also has healthy scripts that must go on, and
`test_groups_that_wait_for_each_other_are_found` in conformance/test_run.py.
