# A stalled certificate folder blocked a process near its `ulimit -v`

**Found by** the model that mended [stalled reads](a-stalled-certificate-folder.md), as a gap in that fix.

**How it showed.** With 256 MiB of address space left and a certificate that could not be read, `Session()` never returned.

**Cause.** The folder is read on a thread. One of Python's takes a stack and a heap of its own, so none was started within 512 MiB of the limit, and the caller read the files itself.

**Fix.** There, a native thread with a stack of 1 MiB and no heap tries the files first. The caller reads them only if that has finished in time.

**Rejected.** A lower threshold would only move the gap, and take over 70 MiB from a process that has little.

**Limits.** A stall that begins between the two readings still blocks. So does one in a process that can start no thread at all.

**Test.** `test_a_stall_does_not_block_a_process_that_is_near_its_limit_on_address_space` in tests/io/test_tls_renewal.py.

**Cost.** About a millisecond for each look at the folder, in such a process.
