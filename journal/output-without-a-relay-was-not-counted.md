# What a script printed without its relay was not counted

**Found by.** An independent check of the clients, run by a model.

**How it showed.** After its relay was killed, a script's SIGTERM handler printed its last words. The job failed, but they were neither shown nor counted as lost.

**Cause.** Only the relay read and counted output. A script that had lost it emptied its own pipes, so that no `print` would block a save.

**Fix.** The relay gives its agent a copy of each script's pipes. If the relay hangs up before it has finished, the agent reads them and reports the count, which `oarlock run` prints. A script empties a pipe itself only once nobody has for a second, as when the agent is lost too.
To show the text, the agent would need a link and a spool of its own.

**Cost.** An agent holds two descriptors for each script. `Held` has a new field. With neither relay nor agent, a `print` can wait a second longer.

**Left.** With no agent, or for what the relay had read in its last moment, it is as with a lost host: `test_what_a_lost_host_had_printed_is_shown_or_counted`.

**Tests.** `test_what_a_script_prints_after_the_loss_of_its_relay_is_shown_or_counted` and `test_all_that_scripts_print_without_a_relay_is_counted` failed before. `test_a_script_may_print_and_save_without_a_relay_while_its_agent_is_frozen` guards the save.

**Still open.** An independent check of this fix, run by a model, had 64 ranks on 8 cores print about 3.3 GB after their relay was killed. In two runs, 259 MB and 43 MB were not counted.
A script empties its own pipe once the agent has left it unemptied for 1 s, so that a frozen agent cannot block its save. No fix was tried.
`test_output_without_a_relay_is_counted_by_an_agent_that_has_fallen_behind` is its expected failure.
