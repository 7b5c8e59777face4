# A preload's native threads were lost

- **Found by** an independent check of the operator's tools, run by a model.
- **How it showed.** After a preload of ONNX Runtime, workers aborted as they exited. After a first JAX array, they hung in their next product.
- **Cause.** Only Python's threads were refused. Refusing every native one would refuse pandas, since importing Arrow starts an allocator's thread.
- **Fix.** The template forks once, which stops the threads of libraries such as OpenBLAS. It reads the stack of each that is left, and refuses it unless a library there calls `pthread_atfork`.
  ONNX Runtime and JAX are then refused, and imports of pandas and Polars, a used tokenizer and a parallel Numba function still work.
- **PyTorch** has such a handler, but it only marks the pool that `set_num_threads` made, to be dropped at its next use. A worker that exited first joined a thread of its own that had
  the old one's stack, and hung. The conformance suite's first run on Python 3.14 showed that. Such a worker now sets the number again as it starts:
  `test_a_worker_exits_though_its_own_threads_have_the_stacks_of_a_preloads_pool` in conformance/test_preload.py. Without the fix it fails with torch 2.14.1 on Python 3.14, but not with 2.13 on 3.11.
- **Open.** Nothing shows what a handler does. DuckDB has one, and its workers still crash as they exit. A thread that never sleeps shows no stack, and is let through.
- **Tests.** `test_a_preload_that_leaves_a_native_thread_is_refused` and the two after it, in tests/host/test_preload.py.
