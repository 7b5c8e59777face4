# A helper function keeps dropped values (open)

- **Found by** an independent check of clients' records, run by a model. 0.5.0 has it too.
- **How it showed.** A script's step called a helper that read a global `Ref`. After 30 swaps of a 40 MB value, with every `Ref` dropped, each worker held 9 of them on Python 3.11, and all on 3.14.
- **Cause.** Each call gets a fresh dict of globals. It holds the helper, whose `__globals__` it is, so only the cycle collector frees what the call captured. That counts objects, not bytes.
- **No fix was built.** Emptying the dict after the call would break the closures, generators and threads that outlive it. Collecting whenever a freed value is still referred to would stop
  every stream of a worker for a walk of its whole heap, while it serves.
- **Test.** `test_a_dropped_value_that_a_helper_function_has_read_is_freed_at_once`, an expected failure.
