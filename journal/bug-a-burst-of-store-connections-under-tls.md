# Under TLS, a burst of store connections ended a healthy session

**Found by** an independent check of a record of clients' requests, run by a model.

**How it showed.** 64 workers with 12 threads each met at one key. After 7 s the session ended with `StoreLost`. The 768 threads had made up to 4,200 connections.

**Cause.** All dialled at once, and a client gave up on a handshake that was only queued after 2.5 s, and joined the queue again. Meanwhile each waiting thread woke 50 times a second to date its
request, which took four cores and starved the store and its tunnel.

**Fix.** A client starts with one first dial at a time, and allows one more for each that is quick. Its other threads wait for a turn or a free connection, and owe nothing meanwhile, since those dials time the store. No lock is involved, which Ctrl-C could leave held.
A thread in `wait` looks every 0.15 s. A tunnel serves its open connections first, and then four handshakes, the oldest first.

**Wrong guesses.** The tunnel began one handshake a turn, so the first fix had it begin up to 32. Heartbeats then waited behind them, and the store was called frozen. Pacing the dials made things worse at
first, even without TLS, because threads waited longer and so woke more. Only adding up each process's CPU time showed that. Two dials at a time still failed on crowded cores.
Always one at a time made 64 threads on a link of 50 ms take 9.5 s and miss their barrier, as an independent check of the fix showed.

**Cost.** A burst of threads on one client connects a few at a time. A wait may hear of its generation's end 0.15 s later.

**Test.** `test_a_burst_of_threads_dials_in_turn_only_while_dials_are_slow`, in tests/store/test_store_under_load.py.
