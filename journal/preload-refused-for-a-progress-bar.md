# A preload that loaded a model was refused

- **Found by** an independent check of 0.6.0's fixes, run by a model.
- **How it showed.** A preloaded module that called transformers' `from_pretrained` was refused for a thread, `tqdm_monitor`. 0.5.0 refused it too.
- **Cause.** tqdm's first bar starts a thread that lasts as long as the process, and a preload may leave none.
- **Fix.** The template stops that thread by tqdm's own method. tqdm then starts another for a worker's first bar, which it would not do for one that a fork had lost.
- **Test.** `test_a_preload_may_load_a_model_with_a_progress_bar` in conformance/test_preload.py.
