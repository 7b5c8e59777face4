# Survivors in DDP's `backward()` died of SIGSEGV

**Found by.** An independent check of the clients and collectives, run by a model.

**How it showed.** When a worker died, the others crashed and got no error, so no `except` or exit handler ran.

**Cause.** Python's `Future.set_exception` completes the native future successfully, with the error as its value. DDP's reducer
took that for its tensors.

**Fix.** The caller gets a future that is chained to ours, which really fails. Its error is a `RuntimeError` that quotes the
cause, as with gloo.

**Test.** `test_everybody_gets_an_error_that_names_the_rank`, with the case of DDP, in conformance/test_backend_failures.py.
