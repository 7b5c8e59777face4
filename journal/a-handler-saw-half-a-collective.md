# A signal's handler saw half a collective

**Found by** an independent check of the clients, run by a model.

**How it showed.** A script's SIGTERM handler saved a tensor that was part this step's broadcast and part the last one's. Another called `work.wait()`, got True, and saved a tensor
that had not been summed. Both were right under torchrun.

**Cause.** gloo's calls are native, so handlers run after them. The backend returns to Python after every time slice, where they run too. And a thread that waits runs the
queue itself, so its handler was taken for a future's callback, whose collective has finished.

**Fix.** Under `oarlock run`, a handler that finds a call of the backend on the stack is held until that call ends. That includes Ctrl-C's. Oarlock's own collectives, and commands
in a session, can still be interrupted. There a handler's `wait()` for the collective that it has interrupted raises.

**Cost.** A rank that waits for a slow one runs its handler up to 5 s late. Each call of the backend goes through one more function, for 0.15 µs.

**A fault of the first version,** found by trying it under a timer: `torch.compile(fullgraph=True)` tried to trace the code that holds a handler, and raised. That is now hidden from it.

**Two more,** found by an independent check of this fix, run by a model. A handler that ran just as a call ended could not itself be interrupted. And a hold with no limit lost the save of a rank whose
peer was stuck, or saved slowly: it was killed after 30 s, where gloo's wait ends at the group's timeout or when the peer destroys the group. So a signal that has been held for 5 s is sent again, and then runs.
That handler can still see an unfinished tensor, which the README lists.

**Not built.** Receiving into a second buffer would double the memory of every script that has a handler, and would not help `wait()`.

**Tests.** conformance/test_backend_signals.py.

**uvloop counted a held signal twice,** as an independent check of the 5 s bound, run by a model, found. Sending it again wrote to the wake-up pipe again. Its handler is now passed through, like asyncio's:
`test_a_native_event_loop_counts_a_signal_once_in_a_long_call`.
