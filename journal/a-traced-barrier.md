# A traced barrier is recorded or refused

**Problem.** `dist.barrier()` ran as a graph was recorded, and was missing from it, so ranks that ran the graph did not wait for each other. [An audit of the manual's caveats](two-silent-caveats-of-the-torch-backend.md), run by a model, found it.

**Fix.** Under plain `make_fx`, a blocking barrier goes through torch's dispatcher, which records it. Any other recorder raises, as it does at the other eager operations.
An earlier attempt failed because torch first makes a dummy tensor, which the redirection took for the collective. A later trial let that through, and this builds on it.

**What the trial missed.** Its test only looked for `c10d.barrier` in the graph's text. The new test runs the graph, with one rank late.

| Recorder | Outcome |
|---|---|
| `make_fx`, with real or fake tensors | The graph waits for the late rank. |
| `make_fx(pre_dispatch=True)` | It recorded the stand-in group that makes the operator's arguments, and the graph raised "No backend type associated with device type cpu". Refused. |
| `async_op=True` | No graph holds the `wait()`. Refused. |
| `torch.compile`, through `allow_in_graph` | Refused without a trial, since a compiler may drop an operator whose result is unused. Elsewhere it breaks its graph. |
| `torch.export`, `torch.jit.trace` | Refused, as in the trial. |

Refusing it everywhere would have been a dozen lines shorter, but `make_fx` keeps a barrier with gloo.

**Tests.** The last three in conformance/test_backend_modes.py.
