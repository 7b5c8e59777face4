# Reading a class's tensor reset the workers' copies

**Found by.** An independent check of commands, values and streams, run by a model.

**How it showed.** The controller called `.numpy()` on a tensor in a class, and the next command overwrote what the workers had added up in theirs.

**Cause.** `.numpy()` marks the storage as not resizable, and that flag was part of the attribute's fingerprint.

**Fix.** Fingerprints leave it out.

**Test.** `test_looking_at_a_classs_tensor_through_numpy_leaves_the_workers_copy`, in conformance/test_class_state.py.
