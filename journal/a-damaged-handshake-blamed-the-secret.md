# A damaged handshake was blamed on the secret, or on a certificate

- **Found by** an independent check of a record of requests, run by a model, which damaged packets on a link.
- **How it showed.** `Refused`: "the two ends have different secrets", between hosts that had the same one. Under TLS, flipping each early byte in turn also gave "it does not accept this end's TLS certificate: bad record mac".
- **Cause.** Greetings and proofs have no checksum but the proof itself, and a listener answered every bad proof with zeros. Every TLS alert was taken to be about a certificate.
- **Fix.** A listener that refuses sends a digest of the greetings and the proof that it got. If the dialler has the same digest, the bytes arrived whole and the secrets differ. Otherwise it raises `CorruptFrame`.
  Older diallers read the digest as a wrong proof, as they did the zeros. Under TLS, only a failed verification or an alert about a certificate is a refusal.
- **Rejected.** Dialling again to see whether the refusal repeats. On a far host, two dials take longer than the 3 s that an agent has to answer.
- **Tests.** tests/io/test_damaged_handshakes.py. `test_junk_from_a_stranger_is_never_admitted` demanded zeros. It now demands exactly that digest, which it computes without the secret.
