# Later sessions repeat every update

**The problem.** An independent check of the manual's caveats, run by a model, showed two silent losses. After `update(a)` and `update(b)`, a failover served weights without `a`, since only the latest function was repeated.
And a swap inside `exclusive`, which the README recommended, was undone by the next failover. The manual warned of both. Nothing raised.

## Which updates to repeat

| Option | Result |
|---|---|
| Only the latest, as in 0.8.0 | Takes each update for a whole one. That guess permits. |
| All, for ever | Right, but a trainer's thousandth update makes a recovery load a thousand versions, and keeps them all. |
| The same function replaces itself | A guess: `load("layer 1")` and `load("layer 2")` share a function. |
| Copy the state from a live replica | There may be none, and the controller's half of the state cannot be copied. |
| **All, but for those that the program says are replaced** | Chosen. The default is right and slow, and `key` makes it quick. |

An update with no key may have read anything before it, as when it merges an adapter into the weights. So it pins all before it. An update with a key promises to depend on no other key, since the new one goes to the end of the list.
Putting it in the old one's place was weighed. That gives an order in which no live session ran them.

**The limit is 100.** It is a choice, and no measurement. A program of 0.8.0 that updates in a loop with no key keeps every version, so it should hear soon. A service with a key for each adapter needs some dozens.
An update that replaces another is never refused. Keys are strings, so that the scheduler runs none of the program's code to compare them.

**`replace()` keeps the list,** as it kept the latest update. It is the way to deploy code, and dropping the list there would silently bring back the weights of `set_up`. The price: a broken update with no key can be shed only with its supervisor. Its error says so.

## What the old rule had hidden

While only the latest update counted, any session could be completed by any update. Two paths relied on that, and were found by reading:

- A set-up that seems hung is not waited for. It could arrive one update behind, during the next update, and get only that one. Such a standby is now dropped.
- While nothing serves, a new session left out the last update, since the waiting one might be meant to mend it. It now leaves out only what that one replaces, and no other update may complete it. An update that cannot mend the failure gets its error at once.

Each kept update has its own claim on the saved values that it restored, which is closed when it leaves the list.

## `exclusive` under a supervisor

Recording a block's commands and repeating them was weighed. They name refs of one session, and the block's effect on the controller's own objects is invisible. So the block is refused outside `set_up` and updates, and the error names `update`.
A plain command that changes the model inside `use` is still lost at a switch. It is the same call as one that fills a request's cache, which must not be repeated.

**Tests.** tests/fleet/test_kept_updates.py, and `test_each_kept_update_keeps_its_value_until_it_is_replaced`.
