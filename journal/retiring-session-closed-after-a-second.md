# A switch cut off a request that paused for a second

**Found by.** An independent check of the operator's tools, run by a model.

**How it showed.** A request with 1.5 s of the controller's own work between commands got `SessionClosed` just after a drain,
though `retire_timeout_s` was 60.

**Cause.** An old session that had been idle for 1 s was taken to be unused.

**First fix.** It stayed for `retire_timeout_s`, and the idle second remained only where its slots were needed. A later check found what
that cost: every drain took a minute, a local supervisor had no standby meanwhile, and a drain that needed a restart still cut requests.

**Fix.** `set_up` gets a second object for the session, which the runtime refers to only weakly, and which every stream, target and `Ref`
keeps alive. When that has gone, nobody can issue a command, and the session is closed. If it had gone before the switch, the program
reaches its workers in another way, and the session stays. A local standby is set up once the old session has gone or is seen to stay.

Where callers wait for the slots, references are not enough: a loop still holds the last request's session while it asks for the next. So
each `current()` also leaves a loan in its thread's or task's context. The session is closed once it is unreferenced, or no loan is left.

**Test.** `tests/fleet/test_retirement.py`, and `test_a_request_may_pause_after_a_switch` in `tests/fleet/test_supervisor_waits.py`.

**Other attempts and costs.** Counting live `Ref`s alone, or threads alone, was not built: both miss requests. Loans still miss one that
was handed to another thread. Its reference cannot be told from the loop's stale one, and honouring both would stop every caller for a
minute, so that case keeps an expected failure. A program that keeps a reference and has a thread that lately asked and is now idle makes
callers wait during a restart, for 10 s. Each `Ref` has one more field.

A drain after `replace()` does not hurry the retiring session. That is right: the new one serves meanwhile, so nobody waits.

**What an independent check of this fix, run by a model, found.** The early close cut a worker's saving thread in silence: workers now get
the rest of `retire_timeout_s` to exit, and an unclean exit is reported. It cut a request that held only the store: taking the store now keeps
the session. And half the patience bounded a request's age, where it should bound the caller's wait. Idle threads that keep both a loan and a
reference stopped service for a minute. Nothing tells them from a paused request, so while no session serves a pause may last 10 s.
A longer one is cut, and has an expected failure.

0.5.0 cut both of the requests that are still open after 1 s, so neither is new. Only the callers' wait of 10 s is. No rule can serve both sides: a thread that keeps the session and
sleeps for ever does exactly what a paused request does, until that wakes.

A loan used to be over once its thread or task had ended, which cut requests that got their session from `asyncio.to_thread` or a task. Those now have the 10 s too:
`test_a_request_may_pause_with_a_session_that_a_helper_got_for_it`. The cost is that wait for a server with a task for each request which also keeps a reference, or has taken the store.
A dispatcher that asks again is still the twin of a plain loop.

The error of a failed attempt to move referred, through its frames, to what `set_up` had returned for the old session, which then stayed for all of `retire_timeout_s`.
An attempt now has only the runtime's own object: `test_the_error_of_a_failed_move_does_not_keep_the_old_session`.
