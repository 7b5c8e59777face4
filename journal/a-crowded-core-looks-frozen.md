# A session on a crowded core was taken for frozen

- **Found by** running the suite beside busy loops ([making-rare-races-common.md](making-rare-races-common.md)).
- **How it shows.** 64 workers share one core with 12 busy loops, each in a POSIX session of its own. Within 20 s the generation ends with `StoreLost`. With 24 loops it may be `WorkerFrozen`.
  Eight workers beside 24 such loops went on, as they did beside 100 loops in their own POSIX session.
- **Cause.** Linux gives each POSIX session one share of the core, and the store has a 66th of this one's.
- **Tried.** Lowering the workers' priority by 10 or 15 steps saved the run with 12 loops. With 24 loops, or 19 steps, a worker got no time and was called stuck. It would also
  cost every session speed beside other programs. Not kept.
- **Why it stays open.** A process that does not run for 5 s cannot be told from a frozen one before it runs again, and nobody can be told within 10 s who gets no core.
- **Test.** `test_a_session_outlasts_a_crowd_on_its_core` in tests/health/test_open_detection.py, an expected failure.
