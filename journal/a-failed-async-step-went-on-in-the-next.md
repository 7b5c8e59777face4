# A failed async step went on inside the next one

- **Found by** an independent check of the record of clients' requests, run by a model.
- **How it showed.** A step was `await asyncio.gather(validate(x), forward(x))`, and `validate` raised on every rank. The next step's sums of ones succeeded with
  values such as -993. With a `send` in `forward`, a pipeline was shifted for good.
- **Cause.** A stream's event loop lasts. The failed command's other task resumed in the next `async def` command, on the same thread, so its calls counted as that command's.
- **Fix.** A command's tasks and callbacks inherit a context variable. Once the command has failed, their collectives, sends and receives raise `RuntimeError`, and the session lives.
- **Cost.** One test of a global in each collective, and a context variable's lookup once any async command has failed. A lasting task that a failed command started is refused too:
  it issues the same calls as half of a failed step.
- **Considered and not built.** Cancelling the failed command's tasks, as `asyncio.run` does, would silently end a log writer or a connection's reader that the command happened to start.
  Letting them match only each other would end the generation for an ordinary error, and would not stop a `send`.
- **What is left.** A task that a successful command did not await can still enter a later sum. Refusing that would refuse the correct program in
  `test_a_lasting_task_outlives_the_failure_of_another_command`, whose task also sums inside a later command.
  So can one that a failed plain command left on the program's own loop. Having every command set the variable (5d226ad) stopped that, and was undone. An independent check of it, run by a model, found that the bar then also
  caught the command's own thread: the barrier after a failed load, finalizers and futures' callbacks. A kept `asyncio.Runner` stayed barred for good, and it or a loop in a pool job still let a task through.
  A failed stage's thread can still `send` too. Refusing the sends of a failed command's threads was built, and stopped that shift. It was undone, because it ended the session of
  `test_a_lasting_sender_may_come_from_a_stage_that_failed`, a correct program whose thread sends at the same point.
- **The first fix missed `run_in_executor`,** which copies no context, as an independent check of it, run by a model, found. A thread or job that a barred task starts is now barred too.
- **Tests.** tests/commands/test_async_failures.py.
