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

**A frozen relay and a long save.** An independent check, run by a model, once lost a save of 27 s, and it repeated with a script that first prints 200 kB. The script had its SIGTERM at 6 s, and its `print` waited until the agent killed the relay, at 10 s.
But the worker's own limit ran from the verdict, at 5 s. It now begins anew at the relay's death, as the agent's and the template's do. Reading the pipe earlier would discard output that a relay which resumes could still send.
A script that never exits is killed 5 s later there. The test is `test_a_frozen_relay_takes_none_of_a_scripts_time_to_save`.

**A signal as well.** If the command itself was signalled while a relay was frozen, that host's scripts heard of it 6 s late, and were killed 30 s after the command's signal.
After the loss of a host or the store, the command now adds the time that an agent takes to give up on a relay. Such a stop can take that much longer. It is the same test's second case, which failed before.
