# A lost relay cost its scripts their saves

**Found by.** Reading, after an independent check of the clients, run by a model, had shown the same for a lost store.

**How it showed.** With a relay killed or frozen, its scripts got no SIGTERM, and were killed within 1.5 s.

**Cause.** The relay alone signalled scripts, timed them and read their output. The agent, the template and the command each took its loss for the end of the host.

**Fix.** The relay names its scripts to its agent and template, which wait up to 30 s for them once it has gone. An agent kills only the relay if that is frozen.
A script that has a new parent sends itself SIGTERM. It also keeps a reading end of its own output, or its next `print` would raise `BrokenPipeError` before the save.
The command asks the agent of each host that it has not heard from, and restarts only when those scripts have gone.

**Cost.** Two descriptors for each script. After a silent host, a restart comes a second later, and after a frozen relay about five. Output after the loss is discarded.

**Test.** `test_scripts_have_time_to_save_after_the_loss_of_their_relay`.

**A dead agent.** An independent check of this fix, run by a model, found that the template still killed scripts 10 s after their agent's death. It now waits for them there too: `test_scripts_have_over_ten_seconds_after_their_agents_death`.
