# An `aio` call captured what other tasks did after it

- **Found by** an independent check of the clients, run by a model.
- **How it showed.** While another task's push was under way, a batching loop served a request twice.
- **Cause.** A call that had to wait was pickled later, on a thread, while the loop ran on.
- **Fix.** It is encoded on the loop, with copies of its small arrays, and only issued later.
- **A first version** issued a subset call's variables as it captured them, so they overtook earlier calls, and ranks could end up different. It also gave up on a
  new function during another's `exclusive`. An independent check of the change, run by a model, found both. Variables now wait with their call, and code goes at once.
- **Test.** `test_a_call_that_must_wait_has_captured_its_arguments` in tests/commands/test_aio.py.

## Classes, new functions and larger calls

A call still went to the thread uncaptured if it pickled to over 64 KiB, named a class that was new or changed, or named a new function while the queue was full. Another check of the clients, run by a model,
added a class that the stream's tables had forgotten. Now all of a waiting call's definitions wait with it, and count as sent only once they have gone. So nothing overtakes, and no other call relies on them.
The limit is 1 MiB. The tests are in tests/commands/test_aio_capture.py.

It costs the event loop up to 1 MiB of pickling for a call, and the pickling of a class's data at its first use. At first every waiting call paid that again, as a check of the change, run by a model, found. A class's size is now remembered.

## What is left

Pickling more than 1 MiB still happens on the thread. To capture a value of any size at once and never to block the loop cannot both be had.
A deep copy would block just as long, and would run `__setstate__` on the controller. A copy of only the lists and dicts would part an object that appears twice.

A prototype had no limit on what the loop pickles. The expected failure passed, and `test_a_large_object_is_not_pickled_on_the_event_loop` failed: it brings back [the bug](aio-call-blocked-the-loop.md) that the limit fixed.
