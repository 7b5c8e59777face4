# A hung rank blocked the controller, and nobody was told

- **Found by** an independent check of a record of requests, run by a model.
- **How it showed.** Rank 0 hung. The controller sent 16 MiB of commands to the others, and blocked, since rank 0 had not passed over them. After 30 s they were idle, and there was no error.
- **Cause.** The controller named a rank as holding it up only if that had a further command of its own queued. The manual makes no such exception.
- **Fix.** While the controller waits for room, it names every rank that has not finished its own commands. One that only has other ranks' to pass over is not named, since a slow link may be the cause.
  The earlier rule, of 16,384 commands behind, still needs a further command, since nobody is held up yet.
- **Cost.** A healthy command of over 7 s in that place now needs `busy`, as it did with one more command behind it.
- **Tests.** The last two in tests/health/test_others_commands.py.
