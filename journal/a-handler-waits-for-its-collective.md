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

**What remains.** After a failed call the array's contents are unspecified, as with gloo, and a handler still runs then. A script that sets a flag on SIGTERM, and whose one call
then lasts over 15 s, now loses its generation.

**Tests.** tests/collectives/test_signals.py and conformance/test_backend_signals.py. One test of hangs used a handler to stop a thread inside a collective. It now uses a profile function.
