# News of a failure was overtaken

**Found by** an independent check of large transfers, run by a model.

**How it showed.** A swap inside `exclusive` failed on one rank while 3 MiB of results were on their way on its stream. A later step on another stream returned
`['new', 'new', 'new', 'old']`, in 38 of 45 sessions, and the generation ended only afterwards. Likewise, an error that the program had handled through another stream's command was raised again by `sync`.

**Cause.** The controller holds results back once it hears that a worker missed a change. That news shares a queue with its stream's values, and the relay's window for each stream let other streams pass it.

The window was not the whole cause, so taking it out would only have made the bug rare. Reading the code gave three more ways:

- In a local session, a caller reads only its own stream's replies. If the loop's thread was late, it got the same mixed answer, with no fetch under way. A test confirmed that.
- Each stream's progress was read just before its own replies. News could be written on one stream, and a command finish on the next, between the two readings.
- The last stream to free a failed result says so, and could be read before the failure. The controller then believed that a ref still named the error, and every collective was refused for ever. A test confirmed that too.

**Fix.** One rule: no acknowledgement passes news that was written before its command finished. Workers count their news in shared memory. A reader notes every stream's progress first, and then empties each stream that has news, whatever its window.
News can still pass other news, so the controller takes it in any order: an error that came through another stream stands for its root, and a release may precede its failure.

**A mistake.** Over TCP a worker's bytes can reach the relay late. The first version then held back the whole host, which an existing test showed. Only that worker is held now.

**Tests.** tests/commands/test_news_of_failures.py. All six cases fail on 0.7.0.

**Cost.** A failure lets up to 1 MiB a worker of its stream's results go ahead of other streams' replies. A local `get` reads one more row of counters for each other stream.
