# Pinned checkpoints

**The problem.** A supervisor runs `set_up` for each session, and each run read its checkpoint anew. An independent check of the service, run by a model, pointed a `current` link at new weights and killed one worker. Two replicas then answered with different weights, with no update and no error.
A file that is rewritten in place, a new index, or a link inside the folder did the same. So did a link that moved while an update went from one replica to the next.

**The rule.** What `set_up` or an update loads is the same bytes in every session until `replace()`, or an error. `py_modules` already works so.

## What proves that the bytes are the same

| Option | Why not, or why |
|---|---|
| Resolve the path once | Misses files that are rewritten, and links inside the folder. |
| Compare inodes, sizes and dates | [Has served old weights before](bug-remembered-digests-served-old-weights.md). It also refuses a good copy. |
| Hash whole files | Reads each once more at every load, and leaves a gap between the check and the push. |
| Keep a copy | The controller never holds the model. |
| **The names of the shards** | A push already hashes each shard, and workers check what they get against that. So it costs no read, and has no gap. |

A pin has each load's shards, by name and size, in the ranks' order. A set of names was the first idea, but would pass a file whose halves had changed places. Two paths that trade their contents are refused too.
The check comes after the hashing and before any byte is sent. Shards that travel inside their command were never named, and are now, by the same hash.

The resolved files only say where to look. Later sessions read each tensor from the file that it first came from, with the first configuration, so a moved link or a new index costs no outage. If those files are gone, the path is read as it is now, since deploy tools often leave the same weights in a new folder.
Hosts are still asked for their own copies at the given path while that leads to the same files, because their links may resolve otherwise than the controller's. A pinned load skips the search for damage, SHA-256 included: the first load passed it.

## Which loads

Pins by path alone would miss a `set_up` that calls `Path("current").resolve()` itself, or picks the newest folder. So a later run may make no load that the first did not. A new path passes if it gives pinned bytes, as a download into a temporary folder does.

A later run may leave a load out. Refusing that would stop a program that loads a checkpoint once, and afterwards restores a saved value. But once any load has failed, the run must make all of the pinned ones, so that `except` cannot leave a replica without an adapter that the others have.

A load finds its run through its session, since a plain thread has no context. A context variable adds `checkpoint_tensors`, and sessions that the function opens itself. A load that is under way as the function returns is waited for. Otherwise the first session's pin would lack it, and refuse the next session's.

## When the pin is made

The first design pinned at the first load, and counted the runs that relied on it, so as to drop it when all had failed. It is simpler to let each run take its own notes, and make them the pin if it is the first to succeed.
A run that fails then pins nothing, so a bad download can be mended. Of two first runs that race, the later is checked as it ends, and fails if it differs.

A first run that loads one path twice is refused if the path has come to stand for other files. An earlier version gave it the first files again. But the function may have moved that link itself, and would then have got the wrong weights with no error.

`replace()` renews the updates' pins too. If it did not, a kept update would put its old weights over those that `replace()` was called to deploy, and one whose files were gone could stop every later session.

**When a `replace()` counts.** The first version adopted the new pins when a session was *ready*, as `py_modules` did, and let a `replace()` that raised later leave replicas of both versions.
A recorded load of cancelled calls broke that twice, in 3 runs of 3 each. A call that was cancelled during `set_up` still moved the pin, so the next fault changed one replica's weights.
And a cancelled second call's session counted for the first call, which returned normally with replicas on checkpoints 2 and 3. A session's number said when it was begun, and not which files it had.

Now the number names the files. A version is adopted when one of its sessions first *serves*. Before that it lasts only while its call waits, and its sessions are discarded with it.
After that every replica goes to it, whatever became of the call, and a call returns only when all serve one version. The builder no longer guesses whether to read anew.
Moving the adoption alone would have left the second bug. Rolling back after a switch was the other choice, but the old files may have gone, and the new ones are known to work.

## Costs and limits

- A service whose pinned files were rewritten cannot recover until somebody restores them or calls `replace()`, even if its hosts still keep the shards, and even if an update would replace those weights. Asking hosts for the pinned names would mend the first, and save the hashing. It needs each chunk's digest in the pin as well, and [was built later](pins-that-do-not-hash.md).
- A trainer that resumed from its newest checkpoint in `set_up` must now do that in a `use()` block.
- What the program reads itself, and pushes with `put`, is not pinned: it may be meant to differ, as a seed does. Nor is a load that a thread begins after the function has returned, which is like a request's.

The tests are in tests/transfer/test_pins.py.
