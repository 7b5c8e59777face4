# A thread's `send` arrived torn, and its `recv` lost its place

**Found by** an independent check of sums and messages, run by a model.

**How it showed.** A job was sending 8 MiB when its command raised, and the next request refilled the buffer. The `recv` succeeded with parts of both.
And a job's `recv` that outlived its command swapped values with the next one's, if a `torch.distributed` message came first.

**Cause.** A blocking call used the connection directly, and so was in no queue. A failure could not find its memory. A `recv` that met another scope's message was posted only then, behind later ones.

**Fix.** Only the command's own thread takes that shortcut. Any other call is a transfer from its start. A failure copies what it sends, pickled values too, and waits for a receive that is filling an array.

**A wrong guess.** The first version still tore a pickled value, since the writer read those directly. The test for it found that.

**Tests.** `test_what_a_failed_commands_thread_was_sending_arrives_whole` and `test_a_recv_that_outlives_its_command_keeps_its_place_behind_another_scopes_value`.

**Cost.** A job's messages queue, and its sends are copied chunk by chunk. Scripts under `oarlock run` are spared, since no command follows them.
