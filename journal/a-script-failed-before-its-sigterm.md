# A script failed before its SIGTERM came

**Found by.** An independent check of the clients, run by a model. 0.7.0 has it too.

**How it showed.** An agent got SIGTERM while its scripts summed. In 5 trials of 10, some exited without running their handlers. If the agent's children got the signal too, all did.

**Cause.** The relay ends the generation first, and signals second. A script that died of the error in between was not signalled. And a relay that had just had SIGTERM took it that its scripts had too.

**Fix.** The worker knows what the relay guessed. A script with a handler that is about to die of an error after the ending first waits up to a second for the signal.
One that has heard none a second after a stop or an ending sends its own. A shared word keeps the two senders from both sending.

**Not chosen.** Signalling before the ending would mend only the relay's own endings, since workers also hear the monitor directly.

**Cost.** A failing script with a handler may exit a second later.

**Tests.** `test_a_script_that_dies_of_the_ending_runs_its_handler_first` and `test_a_sigterm_that_reaches_the_relay_but_no_script_is_passed_on`.
