# A kept group paired the sums of two streams

- **Found by** an independent check of collectives, run by a model.
- **How it showed.** A model kept `oarlock.group(...)`, and two streams called it. Both got 4004, for 8 and 8000. Its `send` and `recv` crossed over too.
- **Cause.** A group was bound for good to the slots, links and command number of the stream that made it, so calls paired in each worker's order of arrival.
- **Fix.** `oarlock.group` returns a handle, which finds the caller's stream at each call, also through a bound method that was kept. The torch backend
  still uses the streams' own groups, because a script's groups are on other streams on purpose.
- **Tests.** `test_a_kept_group_*` in tests/collectives/test_counterparts.py.
