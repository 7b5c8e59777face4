# A failure revokes messages

Values pair with receives by order, so a command that raises before its `send` or `recv` shifts all later ones. 0.6.0 searched the failed command's code and the link's
history for a reason to deliver, and otherwise ended the generation. Its README listed wrong answers from that, and its known issues listed sound pipelines that it ended.

Now, from a failure at either end until `recover()`, a value goes to a receive of the command that sent it, or to none. 200 random two-stage pipelines across two hosts all lived,
with no wrong value. So did 48 seeds of the suite's test: 25 rounds each, 2 to 4 stages, values of up to 5 MB, on every transport.

## Telling those that wait

A failed worker does not know who will wait for it, and may have no link to them yet. These were weighed on paper, and only the last was built.

| Option | Why not |
|---|---|
| Tell every rank | One error on 64 workers would make 4,032 links, in programs that never send. |
| Waiters poll the store | Each stage would add a polling interval to each bad request. |
| A notice down existing links at each failure | A receive in a shared command also needs to hear that the sender has *passed* that command without sending. And notices that nobody reads fill the link, so that a small `send` blocks. |
| Both ends read in the background until `recover()` | Every `recv` would go through a helper thread for good, in a service that never needs to recover. |
| **Both ends tend the link every 20 ms, and at once on a failure** | Chosen. The failed worker alerts its peers once, by a connection of its own. A receiver that has waited one slice for a link says that it listens. |

Tending reads only when bytes are there, and stops at a value that may yet be taken, so the direct path and back pressure both stay. What it reads is not progress, or a
busy peer would hide a hung worker.

Measured on a shared 32-core machine, at a load of about 17:

| | 0.6.0 | Now |
|---|---|---|
| Round trip of 32 bytes, three alternating runs | 17.9, 22.1, 27.2 µs | 20.6, 22.1, 20.7 µs |
| The same after a failure, without `recover()` | 19.7, 20.8, 27.5 µs | 21.5, 24.0, 21.2 µs |
| A bad step fails on all of 3 stages | | 3 to 13 ms, or 200 ms if they never had links |
| On all of 64 stages, where a good step takes 55 to 83 ms | | 138 to 160 ms, or 850 ms with no links |
| `recover()`, 3 workers and 64 | | 3 to 19 ms, and 26 to 39 ms |

## What the rule alone missed

- **The refusal could reach the controller before its cause,** and a command has one error. A real error now replaces another rank's refusal.
- **A failed command's `isend` may be half sent** when the next command reuses the tensor. A send that the helper thread writes now ends in a byte that says whether it still counts.
  That alone ended the generation over TCP, where the waiting chunk changed after its checksum. So each chunk of such a send is copied first, except in a script. The copy's cost was not measured.
- **A receive from any rank** would take a sound sender's next value in place of the missing one. It takes on its senders' failures.
- **A refusal that a command catches** counts as a failure too.
- **Stages that run a step apart in shared commands** defeat the exception: in command n one sends value n, and the other expects n - 1. A link on which that was last seen gets no exception.
  The first version noted dropped values only every 20 ms, and a test got a shifted value. If the link's very first `send` is the one that fails, nothing tells such a program from one whose
  first request was bad, and the rule delivers. 0.6.0 ended the generation there.

## What an independent check, run by a model, found

A driver served random requests, a tenth of them bad and a tenth abandoned, and checked every value. It varied threads and tasks, the stages' order, tensor-parallel groups, `torch.distributed`,
values of up to 8 MB, pauses, and three hosts with TLS. None of its 27 first runs gave a wrong value, nor did `ScheduleGPipe`. Six ended the generation, for the second and third reasons below.

**Stages a step apart were shifted by any error before their first value,** even an unrelated one, after which 0.6.0 answered rightly. The exception permitted unless it had seen a lag. Now it needs evidence:
the link's last value was level, or the sender's first and latest failed commands failed at the receiver too, as a bad first request does. A value that is dropped though its command succeeded at
the receiver is evidence against. Four of five such programs are now refused. The price is that a one-command pipeline with no warm-up needs `recover()` if a command fails on its sender alone before its first step.
The fifth is in the README. A receiver that fails in the command that starts its sender does exactly what it does on a bad first request, so refusing one would stop the other.
Nor can anything show a head start that fails on a link which was level until then.

**The members of a tensor-parallel stage failed at different places,** so one skipped a sum, after some 400 steps with `isend` and `irecv`. Two things depended on timing:

| Was | Is |
|---|---|
| A failed command's `isend` counted only if it had been written by then. | It goes on from a copy, which also removes the last byte. This alone still ended 3 runs of 3. |
| A posted `irecv` that was refused revoked its worker's messages at once, wherever the command had got to. | It does so when it is waited for. With both, 3 runs of 3 lived, through 4,900 good steps. |

**A stage whose leader alone sends or receives still ends the generation,** since its other members are in a collective that the leader never enters. The leader could stand in for it with dummy data.
But it would first have to learn, after every refusal, whether each other member has finished or what it waits in, which takes a time slice for each queued step, and the monitor's help between hosts. That was not built.
The manual has the leader share its refusal instead.

**A failed command's half-read `irecv` went on filling its tensor,** over what the next command had received there from another rank, in 10 tries of 10. The failed command now waits for the rest, which is already on its way.
