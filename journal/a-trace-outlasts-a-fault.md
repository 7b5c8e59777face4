# A trace outlasts a fault

**Found by** an independent check, run by a model. A worker died inside `trace()`, and an empty file took the place of a good one.

**Cause.** The file was opened for writing as the block began, to refuse a bad path early. The spans lived only in the workers, and a command fetched them.

| Option | Outcome |
|---|---|
| Only keep the old file | Not enough. A trace is most wanted when something has gone wrong. |
| Survivors send their spans as they exit | Not built. The dead or frozen worker's would be missing, and those matter most. |
| Send each span as it ends | Not built. At 20,000 commands a second, 64 workers make over a million. |
| Rings in the status table | Not built. Every session would map 13 MB for each stream of each worker. |
| **A copy in a sparse memory file of the host's, which the relay sends at the end** | Kept. It costs a descriptor, and pages only while a trace runs. |

The copy also has each stream's unfinished command. It goes on the link for output, which outlasts the ending. The ranks of a host whose relay was lost are marked, and if no host has anything the old file stays.
The new file is written beside the old one, and then renamed. A fault's trace cuts names to 100 bytes, and lacks what `ulimit -f` kept out of the copy.

**Another fault that the new test showed.** The trace began with a `send`, and a worker runs a row of those in one native call. So the sends that came straight after it were missing from any trace. It now begins with a `call`.

**Other files.** The secret's file is linked into place when whole, and sent modules go into a new folder that no worker uses until they are all there. Spools have no name. Oarlock replaces no other file.

**Cost.** While a trace runs, an empty command takes 7.6 to 8.5 µs, in place of 2.7 to 3.1, for two writes.

**Tests.** Those of traces in tests/health/test_status.py.
