# A connection emptied a shared DNS answer

**Found by.** An independent check of the store and the operator's tools, run by a model.

**How it showed.** With hosts listed by name and a slow nameserver, a stopping agent lost a confirmed value, every later save hung, and a store's client got `IndexError`. With a silent one, a supervisor found no host, though it had just resolved one.

**Cause.** `connect` popped addresses from the list that `resolve` keeps and shares among callers. Only the filter for loopback made a copy, so it took TLS or `OARLOCK_PLAINTEXT`.

**Fix.** An answer is a tuple, and each connection has its own list.

**Cost.** None.

**Test.** `test_connecting_leaves_a_names_last_answer_for_when_dns_is_silent`.
