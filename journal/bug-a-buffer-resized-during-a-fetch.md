# A buffer that was resized during a fetch gave another value

**Found by** independent checks of shards and of commands, run by a model.

**How it showed.** A worker's thread appended to a `bytearray` while the controller fetched the dict that held it. `get` returned the bare `bytearray`, hung, or ended the session.
The appended bytes had been run as pickle opcodes in the controller. A tensor that another stream grew with `resize_` killed the worker with SIGSEGV.

**Cause.** Replies are not copied until they are sent. Pickle writes a large `bytearray`'s length and then hands over the object itself, so the length and the bytes were read at
different times. A tensor was held as a raw address, and an array as an object whose size had been noted earlier.

**Fix.**

- A `bytearray` is copied when pickling ends, and the length in the pickle is set to the copy's. Copying it inside `write` only narrows the race, since pickle calls `write` once for the length and again for the
  bytes. Comparing the two and raising would have failed nearly every fetch of a busy log. Pinning it with a `memoryview` gives the other thread a `BufferError`.
- An array's size is checked as it is read, and a change fails the fetch.
- A resizable tensor in a reply is read a chunk at a time from wherever its storage is now. `resize_` runs without the GIL, so holding that is no help: the copy goes through `process_vm_readv`, for which a
  freed page is an error, and counts only if the storage has not moved meanwhile. `Tensor.numpy()` would pin the storage, but for ever.

The first fix made a view with gaps contiguous before it guarded it, and an independent check of the fix, run by a model, crashed the worker inside that copy. Views are now gathered through the same guard, in `_codec/movable.py`.

**Cost.** One more copy of large `bytearray`s, and of tensors that are fetched.

**Tests.** The tests of resizing in tests/commands/test_whole_values.py and conformance/test_tensor_state.py.
