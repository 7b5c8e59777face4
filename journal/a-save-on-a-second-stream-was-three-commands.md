# A save on a second stream was three commands

**Found by** an independent check of clients' records, run by a model.

**How it showed,** in six ways. A confirmed save held half of a later step, if another thread issued that, if a deadline was open, or if a later `aio` call came first.
An expired save dropped a `send` of the value's stream. A cancelled one had that stream's messages refused. A failed value's error was raised twice.

**Cause.** To order the copy on both streams, `save` put a hidden call before it and another after it, on the value's stream. Those were ordinary calls. A command could be numbered between them, and each could expire, fail or join the caller's step.

**Fix.** The copy is the only call. Under the lock that numbers it, the value's stream is stopped, and each stream gets a bare wait for the other. Nothing can come between, and a wait can only name a command that already has a number, so there is no cycle.
With a depth, two markers keep its place in the other line. They belong to no unit, so they cannot be withdrawn. An `aio.save` takes its place in both streams' backlogs at once.

**Rejected.**

| Option | Why not |
|---|---|
| Run the copy on the value's stream only | A model that is made on one stream, and stepped and saved on another, would be torn by plain use. |
| Put the three calls in an `exclusive` block | It would wait for a lasting loop on a third stream, and could never expire. |

**Tests.** `tests/saved/test_two_streams.py`.

**Cost.** The next command of the value's stream takes the slow path once.
