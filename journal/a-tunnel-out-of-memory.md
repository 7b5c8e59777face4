# A tunnel that ran out of memory was called a failed link

**Found by** a model, in an earlier check of exhausted limits.

**How it showed.** With a TLS tunnel's address space used up, a large sum ended the generation with `LinkFailed`.

**Cause.** OpenSSL's buffers grow to the size of the pieces that they are given. The tunnel died of that, and both ends saw only a hangup.

**Fix.** With under 8 MiB of address space left, it moves pieces of 4 KiB, and frees 480 KiB of heap that it has held back for them. Small pieces alone still failed, in one run of about ten. Naming the limit was the first plan, but the far end cannot be told anything through a connection that has failed.

**Test.** `test_a_tunnel_with_no_address_space_left_goes_on_carrying_its_connections`, in tests/io/test_tls_limits.py.
