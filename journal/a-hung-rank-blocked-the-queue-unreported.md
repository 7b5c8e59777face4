# A hung rank blocked the controller, and nobody was told

- **Found by** an independent check of a record of requests, run by a model.
- **How it showed.** Rank 0 hung. The controller sent 16 MiB of commands to the others, and blocked, since rank 0 had not passed over them. After 30 s they were idle, and there was no error.
- **Cause.** The controller named a rank as holding it up only if that had a further command of its own queued. The manual makes no such exception.
- **Fix.** While the controller waits for room, it names every rank that has not finished its own commands. One that only has other ranks' to pass over is not named, since a slow link may be the cause.
  The earlier rule, of 16,384 commands behind, still needs a further command, since nobody is held up yet.
- **Cost.** A healthy command of over 7 s in that place now needs `busy`, as it did with one more command behind it.
- **A regression,** found by an independent check of that fix, run by a model. An idle rank whose one command was still arriving on a slow link was called stuck. A rank with no further command is now blamed only once it has started.
- **Open.** That check also hung a rank in a fetch, and in a `__del__`. Neither is a command of its own. Naming every rank that is not idle could blame one that is passing over others' commands, so it was not tried.
  And a worker shows no progress for part of a command in its ring, so one that others wait for is still blamed for such a link. Counting what its relay is fed would hide a rank that cannot start, for as long as commands flow.
- **Tests.** The last two in tests/health/test_others_commands.py, `test_a_rank_whose_one_command_is_still_arriving_is_not_blamed_for_a_full_queue` in tests/health/test_slow_links.py, and two expected failures in tests/health/test_open_detection.py.
