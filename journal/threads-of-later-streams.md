# Threads that a later stream started were killed at close

- **Found by** an independent check of commands, run by a model.
- **How it showed.** A command on a second stream started a plain thread to write a checkpoint. `close` returned with no error, and the file was cut short.
- **Cause.** A thread is a daemon by default if its parent is, and the streams' threads were.
- **Fix.** They are ordinary threads. They stop when the generation ends, so they delay no exit unless a command is still running.
- **Test.** `test_a_thread_that_a_later_stream_starts_is_waited_for_at_close` in tests/collectives/test_counterparts.py.
