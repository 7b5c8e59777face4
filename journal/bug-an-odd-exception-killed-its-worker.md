# An odd exception killed its worker

**Found by** an independent check of commands, run by a model.

**How it showed.** `raise FileNotFoundError(["a.bin"], "missing")` ended the session with `WorkerLost`. So did an exception whose `__getattr__` raises `KeyError`.

**Cause.** Describing an error looked its `errno` up in a dict, and `traceback` asks it for `__notes__`. Both ran outside any guard.

**Fix.** All of the describing is guarded once, and falls back to the frames, the class's name and its text.

**Test.** `test_an_exception_arrives_as_it_was_raised_and_the_session_lives`, in tests/commands/test_whole_values.py.
