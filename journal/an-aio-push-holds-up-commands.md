# An `aio` push holds up other tasks' commands

- **Found by** an independent check of the clients, run by a model. It is still open.
- **How it shows.** While one task's `aio.scatter` read a slow source for 12 s, another task's steps on that stream waited.
- **Cause.** A stream's `aio` calls are issued in the order in which they were first awaited, by one thread, and a push is issued only once it has arrived.
- **Why it stays.** No fix was built. A push that others may overtake would change the order of programs that gather a `put` with later calls, and loading a value can run code and change classes.
  That would trade a delay for a wrong answer. A push on another stream holds nothing up.
- **Test.** `test_a_coroutines_push_holds_up_no_other_tasks_command`, an expected failure in tests/commands/test_open_commands.py.
