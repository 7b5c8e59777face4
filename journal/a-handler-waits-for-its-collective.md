# A signal's handler waits for its collective

**Problem.** A handler could save a half-written array in three places: in a session, in Oarlock's own collectives, and 5 s into a script's call, when the held signal was sent
again ([the first fix](a-handler-saw-half-a-collective.md)). The 5 s were a guess that the peer was stuck, and that guess permitted something.

**Rule.** Every handler of a worker runs only once the call that it came in has ended or failed. One wrapper does it for all three, and for the wait at a command's end. It costs
a call nothing new, since the signal finds the wrapper on the stack. Because every handler now passes through one function, an error is known to be a handler's by that frame.
That replaces two guesses: by which functions were installed, and by a frame's arguments. With nothing sent twice, the exception for asyncio and uvloop went too.

**A peer that never comes.** A script's stall limit is 30 minutes, and it is killed 30 s after a request to stop.

| Option | Outcome |
|---|---|
| Hold for ever, as gloo does | The job ends by the kill, but the save is lost. That was a reported fault before. |
| Run the handler after a while | The old wrong answer |
| Fail the call at once | Ends every job whose handler only sets a flag, and saves after the step |
| **Fail the call 15 s after a request to stop** | Half of the time is the step's, and half the save's. The guess now only refuses. |

Only the last was built. Other signals, such as a scheduler's early SIGUSR1, end nothing. A session needs no such limit, since its waits are bounded already.

**The limit lost checkpoints.** An independent check, run by a model, sent SIGTERM to a script that only sets a flag, while one rank was 20 s late. The call failed after 15 s, and the save after the step, which 0.6.0 made,
never came. A SIGHUP that only reopens a log ended the job in the same way. Any other limit would lose one kind of script or the other. But the late rank is outside the call, so it has run the same handler already.
Once that has returned on any rank, the script means to go on, and no call is failed for that signal. This only withholds a refusal, and what follows is as with gloo.

**What remains.** After a failed call the array's contents are unspecified, and a handler still runs then: in that check it saved half a sum after a peer's death, as in 0.6.0. Dropping the handler would lose every save after a fault.
A handler also runs beside the calls of other threads and streams, as with gloo. Holding it for those would starve it beside a lasting loop. And a rank that spends the 15 s in one native call runs no handler, so the limit then applies.

**Tests.** tests/collectives/test_signals.py and conformance/test_backend_signals.py. One test of hangs used a handler to stop a thread inside a collective. It now uses a profile function.
