# A coalescing block's wait returned before its `irecv` had data

**Found by.** An independent check of the PyTorch backend and `oarlock run`, run by a model.

**How it showed.** After `block.wait()` the buffer still held zeros. gloo refuses such a block.

**Cause.** The block's handle followed the queue of collectives, which messages never enter.

**Fix.** The group keeps the messages of each thread's open block, and the handle waits for those too.

**Test.** `test_a_coalescing_block_waits_for_its_messages` in conformance/test_backend_forms.py.
