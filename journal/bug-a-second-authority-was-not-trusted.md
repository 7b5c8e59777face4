# A second authority was not trusted

**Found by** an independent check of the operator's tools, run by a model.

**How it showed.** With two authorities from the manual's command in `ca.crt`, the second's certificates got "certificate signature failure". So the authority could not be changed without an outage.

**Cause.** The command gave every authority one name, and its certificates name no key of their issuer. OpenSSL tries only the first authority of that name.

**Fix.** The command gives each authority a name of its own, and the manual says how to change one.

**Test.** `test_two_authorities_are_trusted_side_by_side`, in tests/io/test_tls_renewal.py, which runs the manual's commands.
