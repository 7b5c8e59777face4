# A DNS fault stopped a move

**Found by.** An independent check of the store and of DNS faults, run by a model.

**How it showed.** Hosts were listed by name, and lookups took 10 s or failed. An agent that got SIGTERM lost a value, though the other hosts were empty. Once agents waited with last copies, it waited for as long as DNS was slow.

**Cause.** Spares were kept only as names, since a host may come back at another address.

**Fix.** The addresses of the session's own hosts follow their names. Its other listed hosts are still known only by name.

**Cost.** Up to twice as many spares in a handle.

**Test.** `test_a_value_moves_though_its_agent_cannot_look_up_the_names_of_the_sessions_hosts` in tests/saved/test_stopping.py.
