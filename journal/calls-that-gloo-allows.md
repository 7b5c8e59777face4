# Calls that gloo allows, and the backend refused

**Found by.** Independent checks of PyTorch and of the clients, run by a model. Each showed as an error in a script that runs under torchrun.

Most have one cause. A group written in Python replaces torch's own methods, and so bypasses its overloads and its dispatcher.

| Call | Fix |
|---|---|
| Keywords such as `root=` and `timeout=` | They are translated in one place. |
| A last argument of `None` or seconds for the timeout | It is dropped, as a `timedelta` was. |
| The future of an operation with `asyncOp=False` | It held an empty list, and now holds the results. Each blocking call makes a handle, for 0.8 µs. |
| Profiling | Each operation records its own event while the profiler runs. |
| Meta and fake tensors | The operation does nothing if all of its tensors are such. Gloo does nothing if any is. |
| Tensors inside `torch.func.grad` | They are unwrapped. |
| DDP's native FP16 hook | It cannot read a future that Python made, so DDP gets torch's Python hook. |
| A compiled `batch_isend_irecv` | Torch's kernel asks the group for a native backend. For Oarlock's groups, a kernel in Python starts each message. |
| `all_to_all_single` with sizes on only some ranks | Sizes are always exchanged, which costs equal parts one more small collective. |
| A script's class in an object collective of a session | What pickle refuses goes in Oarlock's format. |

**Tests.** conformance/test_backend_forms.py.

**No bug.** A negated view is still refused as a result. With gloo its sum "succeeded", and left the view unchanged.

## Still open

conformance/test_open_backend.py has these. None of the options was built.

- **`CommDebugMode`** watches the dispatcher. Its kernels need a native backend, which torch 2.13 does not let Python subclass.
- **Nothing listens on `MASTER_PORT`.** A `TCPStore` there would take connections without the secret, in every job, and would take the port from scripts that
  start their own. Answering such clients from the session's store would part them from a server that rank 0 does start.
  A listener that gave way to a script's server would need torch's `TCPStore` replaced on every rank, and a child process would still find the port taken. That is no small fix.
