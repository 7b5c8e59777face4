# In a session, `async_save` ended the generation

**Found by.** Independent checks of PyTorch, run by a model.

**How it showed.** A command started a save on an Oarlock process group, and returned. The save's thread then got `CollectiveMismatch`, or "a stream can be in
only one collective at a time", whenever another command ran or a rank was half a second late.

**Cause.** A collective belongs to the command that its stream is in, and a stream has one order. That is how a skipped collective is found.

**Fix.** A save only exchanges plans and results. The members agree on a name while they are in the command, and the thread then uses the store. That agreement is a
collective, so a rank that skips one save can never join the others' with its next. A rank whose save fails says so there, and the others stop waiting.

**Test.** conformance/test_async_save.py.

## `close` broke it off

The store ended before threads were joined, so a save that was under way was lost, and `close` raised. A save now has a client of its own, which ignores a close, and
holds a connection on which it shows life. After a close the store goes on serving until every such holder is done. If one dies, or is silent for 5 s, the store ends, so
that the other ranks do not wait for ever. The save's thread is waited for like any other. The last two tests in that file show it.

Having `close` ask the store for saves before it ends the generation was not built. Every close would then depend on one more request.

## Still open

A program's own thread that outlives its command still gets `CollectiveMismatch`. conformance/test_open_backend.py shows it. These were considered, and not built.

| Option | Why not |
|---|---|
| A stream for each group, as scripts have | One group serves all of a session's streams, and a skipped collective would no longer be found. |
| Another route once the thread's command has finished | That moment differs between ranks, and one rank may use a thread where another does not. |

A script's groups past 15 share an order, too. More streams would only move that limit, and each adds to every host's shared memory and to the monitor's work.
An independent check of the clients, run by a model, showed that the limit counts the groups of all a new group's members, since its stream must be free on each. Letting each member choose its own would
break the monitor, which compares ranks stream by stream. The known issue now says so. Neither this nor the thread's group was attempted.
