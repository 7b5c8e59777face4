# Several programs share a record in etcd

**Problem.** All replicas end with their one controller, even if it only pauses for 6 s. Two programs behind a load balancer cure that, but then must agree on a version.

The [recorder's rule](a-record-in-a-folder.md) needed no change: each program serves what the record says. The store is a few keys with conditional writes, for a folder and for etcd alike.

## The client

| Package | Verdict |
|---|---|
| **`etcd3gw`** | OpenStack keeps it, and release 2.8 lists Python 3.11 to 3.15. It is pure Python over etcd's JSON gateway. We add the password's token and the choice of member. |
| `etcd3` and its forks, `aetcd` | They use gRPC, whose threads are a risk in a program that forks. Not tried. |

A watch would hear of a change sooner than five reads a second do. But it needs a thread and a rule for its silence, to save 0.2 s of an update.

## Who is live

An update may return without a program only if that can give no older answer.

| Option | Verdict |
|---|---|
| An etcd lease | A program would have to stop serving when it cannot renew, so the loss of etcd's majority would stop the service. |
| **Its agents** | They end a silent program's generations anyway. A status shows whether they hold any of its slots. |

What remains is a program that was judged gone, and then starts a new session while it cannot reach etcd. So a session is listed in the program's key before it may serve, and the verdict deletes that key only if it is unchanged.
The program writes its key and then reads the record, while an update writes the record and then reads the keys, so one sees the other.

A restart in the very same reservations needs no listing, since no host can have denied them meanwhile. That keeps a worker's crash during an outage of etcd from stopping the replica.

| A session with no listing may serve if it keeps | A verdict then needs | Cost |
|---|---|---|
| Any one of its reservations | A denial from every host | One machine that had both a program and an agent would block all updates. |
| **All of them** | A denial from any one | A replica that loses a host while etcd is out of reach waits for etcd. |

A refused connection is not taken for a denial, since a firewall can give one. A process on the same machine is simply looked up.

## Smaller choices

- **Changes take turns,** by a field of the record. Without that, the loser of a race would learn of it only after running its function, and lose a session. A turn is taken from its holder only once that is gone, and the taker has seen the turn for 10 s.
  A program between sessions looks gone, so without that wait a good update after `eject()` was refused. A program that dies with the turn now delays the next change by those 10 s.
- **A program that fails to follow keeps its old version,** and says why in its key. Dropping its sessions would turn one bad update into an outage of every other program.
  At first one with no session went straight to the recorded version, to answer sooner. An independent check, run by a model, gave it one replica: the failed update cost that, and nothing served again.
  Now only a program that has never served, or was judged gone, does so. The same check found that a program which closed while it followed called that a failure, and so failed the other's update.
- **One that has missed both new files and an update drops its sessions.** Taking them in turn would serve a mixture that no program ever had.
- **A record of over 1 MiB goes in pieces,** since etcd refuses a request of 1.5. A pin has 16 bytes for each 2 MiB of weights.

## Tests

`tests/record/test_etcd.py` runs real clusters of three. Under checked requests, it kills and pauses a program that holds the turn, cuts one off from etcd, kills the leader just before a write, and takes the majority away.

Two further checks were run once each, on 3 cores, with etcd 3.4.23:

| Check | Result |
|---|---|
| Three programs through 39 updates, each beside a random kill, pause, worker's crash, lost leader, `replace` or second update | Every update returned. Of 31,361 requests, none got an older version. The 25 that failed had `WorkerLost` or `ControllerLost`. |
| One of two programs in a network namespace, whose link went down three times | The other's updates took 7.5 to 7.7 s, and none of its 6,877 requests failed. The first served the new version 0.8 to 1.3 s after its link returned. |
