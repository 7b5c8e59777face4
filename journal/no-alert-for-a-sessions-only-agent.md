# No alert when a session lost its only agent

**Found by.** An independent check of the store and the operator's tools, run by a model.

**How it showed.** A one-host service's agent was killed, and restarted in a second. Prometheus, which scraped only agents, had no alert.

**Cause.** Only a generation's own agents counted its ending.

**Fix.** A controller's readings say when a generation of that name last lost a host. Those times are combined by their maximum, so nothing counts twice. A rule on the count of switches would not do, since that count restarts with the agent.

**Cost.** A field in each reading. A program that starts no other session tells no agent, and `oarlock_endings_total` still lacks that ending.

**Test.** `test_the_agents_show_an_ending_that_took_a_sessions_only_agent`.
