# A lost handle releases its save

**The problem.** An independent check, run by a model, cancelled requests while they awaited their saves. Each save went on and was confirmed, with nobody to release it. 240 requests left 830 MB, and other saves were refused until `ttl_s` had passed.
A timeout, a dropped future and Ctrl-C do the same. So does asyncio itself: `gather` drops the finished handles when one of its awaitables fails.

**The rule.** A save is released once Python has freed its future and every copy of its handle, unless `result()` has returned the handle, it has been pickled, or the program has forked.

| Option | Outcome |
|---|---|
| Release when an awaiter is cancelled, or at `cancel()` | Not built. A save that is under way cannot be withdrawn, and its future can still be read: by another request, or after a `wait_for` that timed out. It would lose those saves, and still miss dropped futures. |
| Release if the future is dropped unread | Not built. `wait_for` and `gather` read it in a task of their own, and so does any wrapper such as `return await future`. The handle is lost later. |
| Release whenever the last unpickled handle goes | Built first, as the simplest rule. 7 of the 235 tests of saved values failed: they put a value on a host, drop its handle, and look at the host. The manual promised that dropping a `Saved` frees nothing. |
| **The same, but for a handle that `result()` has returned** | Chosen. Blocking code keeps that promise. It leaves a handle that such code had and then dropped, as in `[each.result() for each in futures]` with a later failure, to `ttl_s`. |

**How.** A handle's copies share a small object, whose weak reference only appends to a queue. The client's thread sends the releases. That object is hidden from the collector, so a finalizer in a dead cycle can still rescue the handle.
Two cycles of the runtime's own had to go, since an idle program may never collect: one through the fetch that a save follows, and one through `wrap_future`'s callback. The tests run with the collector off, and found the second.

**At exit,** saves that are not kept are released after the last exit handler, since any of those may pickle one. A finalizer in the later teardown cannot: pickling a `Saved` there already failed, as imports no longer work. If a daemon thread tries in between, pickling raises.

**What is left.** A cancelled task that the program keeps also keeps its traceback, and so its future. An error that is in a cycle keeps its frames until the next collection, as does a cancelled `asyncio.shield` from Python 3.12. A program that is killed leaves its saves to `ttl_s`.

**Checks.** `tests/saved/test_lost_handles.py`. Ctrl-C at each of the 155 calls and returns of `save(ref).result()` left a value only when the caller had its handle.
