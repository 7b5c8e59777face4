# A script failed before its SIGTERM came

**Found by.** An independent check of the clients, run by a model. 0.7.0 has it too.

**How it showed.** An agent got SIGTERM while its scripts summed. In 5 trials of 10, some exited without running their handlers. If the agent's children got the signal too, all did.

**Cause.** The relay ends the generation first, and signals second. A script that died of the error in between was not signalled. And a relay that had just had SIGTERM took it that its scripts had too.

**Fix.** The worker knows what the relay guessed. In a script with a handler, a call that is about to raise the ending first waits up to 0.25 s for the signal, as does a script that is about to die.
If none has come by then, or a second after any stop or ending, it sends its own. A shared word keeps the two senders from both sending.

**What failed.** The first fix waited only as the script died of an exception. An independent check, run by a model, lost the saves of scripts that turn the error into `sys.exit(1)`, or remove their handler in `finally`.

**Not chosen.** Signalling before the ending would mend only the relay's own endings, since workers also hear the monitor directly.

**Cost.** A failing script with a handler may get its error 0.25 s later.

**Tests.** `test_a_script_that_dies_of_the_ending_runs_its_handler_first`, `test_a_handler_runs_before_the_endings_error_can_remove_it` and `test_a_sigterm_that_reaches_the_relay_but_no_script_is_passed_on`.

That check also found that [a second signal was sent during a long native call](a-sigterm-came-twice-in-a-native-call.md).
