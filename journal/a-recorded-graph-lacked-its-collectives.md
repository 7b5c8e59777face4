# A traced or exported graph lacked its collectives

**Found by.** An independent check of the PyTorch backend and `oarlock run`, run by a model.

**How it showed.** A model with `dist.broadcast` exported, and one with `all_gather` traced. The graphs gave each rank its own value, with no error.

**Cause.** The backend works on NumPy views, outside torch's dispatcher, so no recorder sees it. For fake tensors it did nothing at all.

**Fix.** An operation raises while its thread records a graph. Functional collectives are recorded above the backend, and still work.
A `barrier` carries no values, and still runs as the graph is recorded. The look costs each call about 0.4 µs.

**The same mistake elsewhere.** A trace of `oarlock.allreduce` gave uninitialized memory. Taking a tensor as an array now raises too, at the same cost for each tensor.
Inside a custom operator, or an `autograd.Function` under `jit.trace`, the graph makes the call again at each run, so both are allowed.

**A trap.** Torch's `get_proxy_mode` would refuse healthy work: export's modes are kept for the whole process, so another thread would seem to record.

**Tests.** `test_a_recorded_graph_*` and `test_a_thread_may_sum_while_another_records_a_graph` in conformance/test_backend_forms.py.
