# An error that was only logged shifted a batch

- **Found by** an independent check of a record of requests, run by a model.
- **How it showed.** One command sent four values, and the next stage took one in each command. One of those raised before its `recv`, and once that had been logged, each later one got the value before its own.
- **Cause.** Between level ends, a call that follows `on_error` is taken for a second try. The link looked for a lag only when both ends changed commands, so a batch that was still waiting seemed level.
- **Fix.** Ends are level only if their commands have always paired one to one.
- **An exception that was undone.** Values that are sent and received in one command are now refused after a failure too, if the link has ever had a batch. Letting those pass shifted a step that takes one value from an earlier command and one from its own. Checks of the change, run by models, found both.
- **Cost.** With batches at one end, a program must get the error itself, or use tags, to try again.
- **Test.** `test_an_error_that_is_only_logged_shifts_no_batch_that_the_other_end_splits` in tests/collectives/test_shifts.py.
