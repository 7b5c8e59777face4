# With a depth, a dropped `Ref` passed waiting commands

**Found by** an independent check of clients' records, run by a model.

**How it showed.** Eight requests were issued on a stream with a depth, and then an adapter's `Ref` was dropped. They ran without the adapter. A `TemporaryDirectory` went ahead of six writes of eight.

**Cause.** A free was numbered before the next command that left the line. An earlier fix covered only the workers' own backlog.

**Fix.** A free waits for the entries that were in line when the `Ref` was dropped, on its own stream and those that used it.

Waiting from the moment that the Python object went would have been simpler, and wrong the other way: a waiting command holds its arguments, so the free would have come behind commands that were issued after the drop.
Entries therefore hold a twin of the `Ref`. Making everything wait would have kept thousands of answered requests' arrays on the workers, so those are told at once that they may free plain data.

The first version let go of a result only at the waiting stream's next command, so `sync` could return before the free. Its test failed in 4 of 25 repeats.
An independent check of the fix, run by a model, found that refs were finalized in reverse order, which lost what writers still held for their files. Python frees a list from its end. All drops now pass through one queue.
Another check found that this ended the generation when two streams' refs waited for one line: each stream counted its own drops, so the heap had a tie.

**Cost.** A `FREE` has a new kind of item. In a session with a depth, each `Ref` that a command or fetch uses costs the controller [a few microseconds](what-the-fixes-of-0.8-cost.md).

**Test.** tests/commands/test_frees_in_line.py.
