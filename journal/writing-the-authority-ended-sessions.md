# Writing `ca.crt` in place ended sessions

**Found by.** An independent check of the operator's tools, run by a model.

**How it showed.** The first step of changing the authority left the file empty for 0.3 s. A push that needed a new connection then ended its generation.

**Cause.** Only the certificate and key had a fallback, so that an authority which had been taken out would not stay trusted.

**Fix.** The last authority that loaded stands in, but only while the present file does not load. It is remembered even when the pair is itself a fallback, so an older one cannot come back.

**Tests.** `test_sessions_run_and_start_while_the_authority_is_being_written` and the next one, in tests/io/test_tls_renewal.py.
