# A new stream read a half-filled cell

**Found by.** The project's records suspected it. An independent check of commands, values and streams, run by a model, reproduced it.

**How it showed.** A stream opened while the first was unpickling a dict into a method's cell. It resumed a generator, which read `None` for a key.

**Cause.** The only stream writes in place. A stream that opened moved every function to a cell with the old value, but a frame cannot be moved.

**Fix.** A new stream runs nothing until that one command has been unpickled, and shows the monitor that it waits for the first. The code that turned writes into a draft is gone.

**Tests.** `test_a_stream_that_opens_late_never_resumes_a_generator_on_a_half_filled_value` and the one after it, in tests/codec/test_overlap.py.
