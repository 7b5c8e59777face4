# No alert when a session loses its only agent

**Found by.** An independent check of the store and the operator's tools, run by a model.

**How it showed.** A one-host service's agent was killed, and restarted in a second. Prometheus, which scraped only agents, had no alert.

**Cause.** Only a generation's own agents count its ending.

**Still open.** No fix was tried. The controller would have to tell the next generation's agents. A rule on the count of switches would not do, since that count restarts with the agent.

**Test.** `test_the_agents_show_an_ending_that_took_a_sessions_only_agent`.
