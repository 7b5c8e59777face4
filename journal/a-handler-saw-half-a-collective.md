# A signal's handler saw half a collective

**Found by** an independent check of the clients, run by a model.

**How it showed.** A script's SIGTERM handler saved a tensor that was part this step's broadcast and part the last one's. Another called `work.wait()`, got True, and saved a tensor
that had not been summed. Both were right under torchrun.

**Cause.** gloo's calls are native, so handlers run after them. The backend returns to Python after every time slice, where they run too. And a thread that waits runs the
queue itself, so its handler was taken for a future's callback, whose collective has finished.

**Fix.** Under `oarlock run`, a handler that finds a call of the backend on the stack is held until that call ends. That includes Ctrl-C's. Oarlock's own collectives, and commands
in a session, can still be interrupted. There a handler's `wait()` for the collective that it has interrupted raises.

**Cost.** As with gloo, a rank that waits for a slow one runs its handler only when that wait ends. Each call of the backend goes through one more function.

**A fault of the first version,** found by trying it under a timer: `torch.compile(fullgraph=True)` tried to trace the code that holds a handler, and raised. That is now hidden from it.

**Not built.** Receiving into a second buffer would double the memory of every script that has a handler, and would not help `wait()`.

**Tests.** conformance/test_backend_signals.py.
