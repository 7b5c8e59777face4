# By default, whoever could change traffic could run code

**Found by** a review of the manual against the brief, run by a model. docs/security.md stated it as a limit.

**How it showed.** `oarlock agent` listened on every address, with TLS off. The secret proves only a connection's opening, and commands are code.

**Cause.** Safety was an option.

**Fix.** The two functions through which every TCP listener and dialler passes use only loopback addresses, unless `OARLOCK_TLS` or `OARLOCK_PLAINTEXT=1` is set. They judge the addresses that a name resolves to, and not the name,
which on many hosts means 127.0.1.1. Making loopback the agent's default address was rejected: an upgraded fleet would start, and then be unreachable with no reason given.

**Tests.** tests/io/test_plaintext.py, in network namespaces of their own.
