# Collectives: one planner, and why a root waits too

Broadcast, scatter, gather, all-gather and all-to-all, each on one island, on several and on none, would be
fifteen algorithms. They differ in only three facts: whether one member or all send, whether one or all receive,
and whether each receiver gets its own row. `collectives/moves.py` turns those into a cached list of steps, of three
kinds: a round of the island, an exchange on streams, and a local copy.

- A row with one receiver goes straight to it. An all-gather's row goes to one member of each other island, who
  relays it. A broadcast goes down a tree of islands that narrows to a chain as it grows, so the root's link
  carries a large one once. A test counts the bytes at a proxy.
- Posting strided pieces took one more argument in `Island.post`. Without it, an all-to-all needed a round for each
  member, and a reduce-scatter a staging copy. Neither was built.
- Running a whole allreduce and keeping one row would give reduce-scatter its bits for free, but would send twice
  the bytes between hosts. It has its own plan on the same kernels, and a test compares the bits.

## A root that waits

MPI's root leaves a broadcast as soon as its data is queued. Here nobody may succeed when members differ, so every
member must hear from every other, and back-to-back calls cannot overlap. For small rows the word rides in the same
exchange as the data, to keep to one hop. That is the likely reason for the small rooted misses in
[collectives-speed.md](collectives-speed.md): a call cannot cost less than a barrier.

Members away from the root must pass the dtype and shape. Sending those first would cost every call another round,
because the root cannot know that the others already have them.

## Blame for send and recv

Treating a `recv` like any other wait goes wrong in three ways, found by reading the monitor's rules:

| Case | The verdict would be |
|---|---|
| The link swallows the value, and the sender goes on making progress | None, ever |
| The sender is idle, and its bytes still trickle in | The sender is stuck |
| Both wait, across a dead link | A cycle of waits |

Acknowledgements would need the receiver's GIL, and so raise false alarms of their own. Instead each sender counts on
the board the values that it has begun for each peer, and a `recv` shows which one it awaits. Once that one has been
begun, only the link can be at fault. Each case has a test.

A stage that raises before its `send` would shift every later value by one, and the runtime cannot tell that from a
program that meant it. So a value carries a tag, which `recv` checks.
