# `wait_tensor` did not wait for an eager collective

**Found by.** An independent check of PyTorch and the example servers, run by a model.

**How it showed.** Inside `allow_inflight_collective_as_graph_input_ctx`, compiled code computed with the rank's own input in
place of the sum.

**Cause.** Torch's native process groups register their work for its tensors there. The backend's Python methods replace the
native ones, and did not.

**Fix.** The backend registers the results of collectives and receives. A wait takes them out again, or torch would keep the
tensors for ever.

**Not kept.** `Work.synchronize` does not remove an entry that Python made. Only `wait_tensor` does.

**Test.** `test_wait_tensor_waits_for_an_eager_operation` in conformance/test_backend_order.py.
