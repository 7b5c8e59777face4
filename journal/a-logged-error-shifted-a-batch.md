# An error that was only logged shifted a batch

- **Found by** an independent check of a record of requests, run by a model.
- **How it showed.** One command sent four values, and the next stage took one in each command. One of those raised before its `recv`, and once that had been logged, each later one got the value before its own.
- **Cause.** Between level ends, a call that follows `on_error` is taken for a second try. The link looked for a lag only when both ends changed commands, so a batch that was still waiting seemed level.
- **Fix.** Ends are level only if their commands have always paired one to one.
- **A first version** also refused values that are sent and received in one command, after a single early batch. A check of the change, run by a model, found that.
- **Cost.** With batches at one end, a program must get the error itself, or use tags, to try again.
- **Test.** `test_an_error_that_is_only_logged_shifts_no_batch_that_the_other_end_splits` in tests/collectives/test_shifts.py.
