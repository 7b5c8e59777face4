# An old tag passed for a new one

- **Found by** an independent check of a record of requests, run by a model.
- **How it showed.** Each step sent 1,100 values, tagged by position. One step raised before its first `send`, and later steps got the next step's values.
- **Cause.** A new tag settles a failure, and a link remembered only its last 1,024 values.
- **Fix.** Each end also remembers the first tag of its last 1,024 commands, since that is where a shift begins. After 256 or more failures in a row, which could skip a longer
  round, only a tag above all earlier ones is new.
- **Rejected.** Remembering every tag has no bound. Asking that tags always rise would refuse programs that tag by a request's id.
- **Tests.** `test_a_tag_is_not_new_because_many_others_came_after_it` and the test after it, in tests/collectives/test_shifts.py.
