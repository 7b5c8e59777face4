# Another thread's messages hid a hung command

- **Found by** three independent checks, of collectives, the store and recorded histories, each run by a model.
- **How it showed.** A command hung before a sum while a thread of its worker sent a report each second, or only sat in `recv` for a healthy rank.
  The others waited for 600 s, and then an innocent rank was blamed.
- **Cause.** Any thread's message was the whole stream's progress, and any thread's wait passed the whole stream's debt on.
- **Fix.** A message is *aside* unless its thread is the command's, is being joined by it, or runs a pool's job whose future is awaited. Such progress and
  waits are shown apart. They answer only to another thread's wait, or to a peer whose last message in that direction was aside too. So a thread that passes
  values on is still not stuck while its source works.
- **Rejected.** Counting the threads that the running command started: the reporter is often one. Looking at the command's frames to see what it waits for:
  `sys._current_frames` can deadlock on Python 3.11.
- **Cost.** A command that waits on a queue for its own thread's messages, while others wait for it for 7 s, now needs `busy`. The error says so.
- **Tests.** tests/health/test_other_threads.py, in both directions, and tests/health/test_thread_waits.py.

## What the first fix missed

An independent check of failure detection, run by a model, found the first three. The rest came from reading for the same mistakes.

| How it showed | Cause | Fix |
|---|---|---|
| Once a thread had sent to one rank, its messages to another hid the hang from the first. | Such messages had one date for all peers. | Each direction has a date, and each thread a *round* of the directions that it uses. Coming back to one drops those that it passed over. |
| A command that waited for a pool's last send was called stuck. | Only the awaited job counted. | So does the first exchange of each job that is ahead of it. |
| A looping job hid a hang while an event loop held its future, or any other thread waited for it. | Any waiter would do. | Waits are followed through threads, futures and tasks, and must lead to the command's thread. |
| A thread that kept doing collectives hid a hang. | They always counted as the command's. | They are aside too. They answer to their members, to other ranks' threads and to the command timeout. |
| A command in `busy` was reported in a cycle, if its thread listened to the rank that waited for it. | The thread's wait stood for the whole stream. | A wait that is aside is followed only if it serves a waiter. |

An independent check of that fix, run by a model, found three faults in it. A job that looped for ever hid the one that was queued behind it, so only its first exchange counts. A pool's
initializer and callbacks did not count at all. And sums of every rank's thread answered a command's `recv`.

- **Rejected.** Dating each peer alone would end a thread that deals values out, while one receiver is busy. Treating collectives just as messages would let a reporter
  hide a hung engine thread, and would end a server whose command only waits for its engine.
- **Cost.** A collective on another thread than the command's leaves through Python, and no longer natively.
- **What cannot be told.** A thread that has sent to a rank, and then waits in one `recv` for a healthy third, may be about to pass that value on. The debt goes to the third.
