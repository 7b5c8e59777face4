# A push to a host that is listed by name

**Suspected by** an independent check of the store and the operator's tools, run by a model. No bug was found.

**The suspicion.** A push timed its dial differently for a name than for an address, so a slow or failing nameserver might end a running session.

**What was tried.** After a session had started on two named hosts, lookups were made to take 15 s, to fail for now, and to say that the name is unknown. Each first push arrived within 0.2 s.
None made a lookup, since a session keeps the address that first answered.

**Change.** The special case is gone. All that it still did was to charge the link with a hold of the pushing thread before its first look.
