# Ctrl-C in a wait for a full queue only began another

- **Found by** an independent check of a record of requests, run by a model.
- **How it showed.** A loop of `scatter` and `send` filled the queue, and Ctrl-C did nothing until it was pressed again. So it was with any call inside `trace`.
- **Cause.** Both cleaned up with a command of their own, which waited for room in that same queue.
- **Fix.** An abandoned transfer now goes with the dropped refs, which wait in the controller for the next command or for room. The end of a trace uses the queue's reserve.
- **Rejected.** The reserve for transfers too: a program can abandon any number of them while the queue is full.
- **Test.** `test_one_ctrl_c_ends_a_wait_for_a_full_queue_and_its_clean_up_follows`, in tests/host/test_interrupts.py.
