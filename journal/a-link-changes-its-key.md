# A TLS link changes its key

**Found by** an independent check that counted a link's records, run by a model.

**The problem.** RFC 8446 lets one AES-GCM key seal 2^24.5 full records, or 362 GiB. OpenSSL leaves the change to its caller, and [we made none](the-owner-of-a-link-encrypts-it.md),
because the bindings in `cryptography` lack `SSL_key_update`. A link between workers that carries 1 GB/s passes the limit in seven minutes.

| Option | Outcome |
|---|---|
| Shake hands again inside the link | Not built. The writer would need an answer, which may lie behind data that its program has yet to read. On some links it never reads. |
| Dial anew | Not built. Every kind of link would need its own way to resume, and a closed link is how a death shows. |
| Seal the records ourselves | The bindings have no cipher calls either. |
| Have OpenSSL answer a request for a change that we forge | Not built. That also moves its key for reading, so each link would need two sessions. |
| Fail the link at the limit | It ends healthy work. Kept only for a library in which the function cannot be found. |
| **Find `SSL_key_update` in the library** | Kept. It is TLS's own mechanism, and the reader needs no new code. |

A build that links to a shared OpenSSL gives the function to `dlsym`. A wheel has it as a local symbol, so `_compat/symbols.py` reads the file's symbol table, in about 6 ms.
`readelf` shows it in all 18 wheels that we looked at: releases 46 to 51, for x86-64, ARM and musl. The address is used only if the kernel says that the loaded file still has that path, so an upgrade under a running process gives no wrong one.

Every write under TLS goes through `seal` in `native/tls.c`, whether Python or C makes it, and whoever has taken the link over. So one counter there covers all links.
The change travels just ahead of a record and asks for no answer, so an idle socket never looks readable.

**How often.** Every 4,096 records, which is at most 64 MiB. A limit near the standard's would have needed a setting for tests, and its code would first have run after hours of service. With this one, any large push runs it.

**Cost.** Writing and reading a record of one byte took 10.2 to 11.3 µs before, 10.7 to 11.2 µs now, and 24 to 29 µs with a change of key. That adds 4 ns to the mean.

**Tests.** tests/io/test_tls_key_changes.py.
