# A record outlives the controller

**Problem.** On 0.8.0 a restarted controller served its first weights again, and said nothing. In a full fleet, another program took all its slots while it restarted. With free slots, 8 replicas with a set-up of 2 s took 24 s.

## One rule

A program serves what the record says. One thread, the recorder, takes every call of `update` and `replace`, and asks the scheduler as a program would. Whatever the record has and the sessions lack, it asks for in the same way.
That one path covers a start, another program's change, a call that was cancelled too late, and a write that reported an error but happened.

| Where is an update written? | Verdict |
|---|---|
| By the scheduler, as requests are switched | It must not block. Half of the replicas would be closed during the write, and lost if that failed. |
| By a thread that the rollout waits for | A new state in the rollout. And with `between="steps"`, open requests see the update as soon as its first run ends. |
| **By the first run itself, before it reports success** | Requests are still kept out, in both modes. To the rollout, a failed write is a failed run. |

A failed write then costs that session, which for a lone replica is an outage. So a call first writes that it has the *turn*: a full disk or a lost server fails it there, at no cost. The turn also names the call's saved values, so the next program frees them if this one dies.

Once an update is proven and recorded, an error on another session ejects that one. If too many are lost, the rollout ends forwards: the update is kept, and sessions that lack it are dropped.

## The format

One file, replaced by `rename` after `fsync`: a line with the format and a checksum, and then JSON. A log would make a write smaller, but a record changes a few times a minute at most, and a whole one needs no replay.

- **Functions are looked up when they run.** Looking them up at the start would leave no way to replace an update whose function has gone.
- **A change can be proven on a session that lacks such updates.** An independent check, run by a model, renamed a module with two keys' functions, and each repair was refused for the other. That session never serves.
  Leaving out an update that merely raises was rejected: a `replace()` with one bad file would then spoil a record that still worked.
- **The calling program runs the decoded update too.** Otherwise only a restart would show that two names for one list had become two lists.
- **A pin keeps its plans,** with each chunk's digest. With names alone, the next program would read and hash the whole checkpoint, and would need it to exist.
- **Each name has its own folder inside the given one.** That can be made private without changing a folder that the user has other uses for.
- **A record that goes while it is served is not written again.** With several programs, this one's copy may not be the latest.

For 1,000 tensors on 64 ranks a pin has 326 kB, and takes 0.13 s to encode. Decoding it took 2.4 and 2.8 s on a busy machine, nearly all in making each rank's share again, as a first load must too. Making a share only once its bytes are wanted would save that, and is not built.

## Mending one that has lost files or saves

A lost function can be seen by looking. Lost files and saves show only when a session repeats their update, so two such updates each failed the other's replacement, for good.

| Option | Verdict |
|---|---|
| Look for the files first | Hosts may have the shards without them, and a file may have other bytes. |
| Leave the update out as soon as a set-up fails in it | A holder that is away for a moment would turn a good update into a refusal. The set-up's thread would also race with the write. |
| Remember failures between calls | A program that makes one call and exits would never get further, and what it remembers may have come back. |
| **A call that has failed in such an update runs again without it** | No call that used to succeed changes. A lost save costs `patience_s` first, since its hosts may return. |

A program that has served also stops falling back on its own version then, or it could never follow another's repair. Only a failure in a *kept* update counts: a follower that lacks the files of a new one must keep its old version.
`replace()` leaves one out only once `set_up` has been seen to fail its own pin.

## What agents keep

| | Chosen | Rejected |
|---|---|---|
| Slots | A reservation is marked once its session has started. If it ends with slots, they are kept for the name, outside the waiting line. | Using them up at a `Take`: a search that fails gives its slots back, and the rival would get them. |
| Shards | A note of all the record's shards, which stays until the next | Keeping a lost connection's pins: nobody would know which to drop, and a clean restart would lose them. |
| Saved values | A claim that is named for the update, and that no death ends | A claim for each program, which its successor would have to find and end |

Notes were first ordered by the record's serial. The same check put a record back from a backup, and agents ignored its notes. Ordering only one program's notes was wrong too: one that was cut off from etcd unpinned the latest shards. Now an older note wins only if its sender has just read the record.

At first only a kill or silence kept the slots. But most programs die of an exception, which closes their supervisor in good order, and so gave the slots to the rival. Such a close now tells agents that the program has failed.

`FleetFull` names the record that keeps the slots. Its test then failed in 2 runs of 25, for an older reason: a search that ran out of time after an agent's greeting had ignored what that said was set aside.

**Shards do not outlast their agents,** which falls short of the aim that hosts keep recorded weights until the record lets go. The pins do come back, with the next session there. The bytes were only in memory, so a power cut needs the files.
Writing them to the state folder was designed, and not built or timed. It needs three rules that do not exist: one that keeps a model, at each update, from filling the disk of saves that cannot be made again; one that keeps its writes out of their way; and a wait in loads, which now give a shard that is being filled 3 s.
A durable save has all three, and `tests/record/test_restarts.py` shows it coming back. The other case is an expected failure there.

The program also lists where its sessions are. Its successor asks those hosts first, with the same layout, so it finds the slots and the shards in a fleet of any size.

## `oarlock release` beside a program

A model's check of the manual found a loss. `release` freed a record's saved weights under a supervisor that had not yet been used, since nothing reached the hosts before its first session. It also freed slots and shards a second after a program's end.

Now a program shows its hosts that it lives from the moment it opens the record, and `release` frees nothing while any host has heard from one within 20 s.
With no session, the program repeats its note every 2 s, and renews the claims of updates that it has not loaded. With one, agents count its reservation, so no handshakes run beside the steps.
It renews such a claim only if it has just read the record, since a renewal after the update's replacement would keep the values for good. The cost is that a supervisor polls etcd before its first use.

## Measured

From the kill until all 8 replicas of 4 workers have given a checked answer, with a set-up of 2 s and shards of 16 MiB. The aim is 5 s. The time includes the next program's start and imports. In no run did the rival get a slot.

| Where | First replica | All |
|---|---|---|
| A quiet machine of 32 cores, 8 hosts with TLS, six runs | 3.39 to 3.55 s | 4.26 to 4.43 s |
| The same, 16 hosts on loopback | 3.47 to 3.65 s | 4.09 to 4.42 s |
| 3 cores of a busy machine, 16 hosts on loopback, four runs | 4.3 to 7.0 s | 5.3 to 8.7 s |

## Tests

`tests/record/test_folder.py` kills a program before and after each `fsync` of an update, and as each draft is made. It does so again with only the synced bytes and names left. Each next program must serve the old version or the new, and the new if the call had returned.
`oarlock bench controller-loss` deletes the checkpoints, kills the program beside a rival that waits for its slots, and checks every replica's answer.
