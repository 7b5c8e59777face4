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
- **Left.** A job that loops for ever still hides a hang if a running event loop holds its future, and so does a thread that keeps doing collectives.
- **Tests.** tests/health/test_other_threads.py, in both directions.
