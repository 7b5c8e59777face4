# The GPT-2 example served nonsense from a replaced or damaged file

**Found by.** An independent check of the example servers, run by a model.

**How it showed.** The weights were saved again with a longer header, and a worker was killed. From then on the answers were other text, with status 200. A download with a hole, which `load_checkpoint` refused, was served too.

**Cause.** The example reads the bytes itself. It kept the offsets from its start, but opened the path again at each restart, and `checkpoint_tensors` looks only at headers.

**Fix.** It keeps the files open, and refuses to restart from one that was overwritten in place. It asks `checkpoint_tensors` for the checks of `load_checkpoint`.
Those are not the default there, since a program that only lists shapes would then hash the whole model, and again as it loads it.

**A wrong guess.** The first fix took any new modification time for an overwrite. An independent check of it, run by a model, ended the service with `touch` and a fault. A new time now only makes it compare a digest.

**Cost.** The example hashes its weights as it starts, twice if they came with a digest.

**Test.** In `tests/examples/test_demo.py`: `test_a_restart_has_the_same_weights_after_their_file_is_replaced`, `test_a_restart_is_refused_after_the_weights_are_overwritten` and `test_a_damaged_download_is_refused`.

**The same mistake elsewhere.** The checker saw, by reading, that the chat server loads the weights again at a restart but keeps the configuration from its start. It now refuses if that has changed:
`test_a_restart_does_not_run_another_model_with_the_old_configuration` in `conformance/test_chat_engine.py`.
