# Journal

Why Oarlock is as it is. Each entry describes the code and the figures of its own time, so a bug that it calls open may have been fixed since.
[The manual](../README.md#manual) has the present, and [the known issues](../README.md#known-issues) have what is still open.

[Design decisions](#design-decisions) come first, and then the records of [checks and measurements](#checks-and-measurements) and of [bugs](#bugs).

## Design decisions

### Detecting failures

| Entry | In short |
|---|---|
| [One judge per generation, fed from shared memory](one-judge.md) | One monitor judges a generation, so all name the same cause. [Leases](leases-carry-the-deadline.md) replaced its deputies. |
| [Leases carry the deadline](leases-carry-the-deadline.md) | A member ends by itself unless its lease is renewed, so a second fault cannot delay the error. |
| [Naming the first cause, and two silences that nobody timed](the-first-cause.md) | How a fault's consequences are kept from being reported before it. The next entry replaced its way of timing a wait. |
| [Telling a paused process from a held thread](paused-or-held.md) | A stopped process counts toward a deadline, and a thread that only waits for the GIL does not. |
| [The store takes its lease from its members](the-store-leases-from-its-members.md) | It stops answering before anybody is told of an ending, at a cost of up to 50 ms. |
| [A trace outlasts a fault](a-trace-outlasts-a-fault.md) | Workers copy their spans to their host's memory, and the relay sends them at the end. |
| [Finding the slow rank](finding-the-slow-rank.md) | Two stopwatches for each rank tell computing from waiting. |

### When a command fails

| Entry | In short |
|---|---|
| [When a command's error reaches its caller](errors-at-once.md) | An error waits briefly for an ending that it may cause, but not for the other ranks to finish. |
| [No collective spans an error that the program has not seen](no-collective-spans-an-unseen-error.md) | Members that differ over such an error refuse the collective. |
| [A failure revokes messages](a-failure-revokes-messages.md) | Until `recover()`, a value reaches only a receive in the command that sent it. |
| [How `recover()` knows that it is between steps](recover-knows-whether-it-is-between-steps.md) | `step()` blocks mark the steps, and the workers say which other commands moved messages. |
| [Telling a bad step from half a swap](a-bad-step-or-half-a-swap.md) | Each message lists its sender's new failures, and the receiver judges them. |
| [Three rules for bare calls](three-rules-for-bare-calls.md) | A call in no block fails on all or ends the generation, keeps its values, and waits for a step. They replace the telling of other streams, and `recover()`'s doubts. |
| [Shared state is fixed once streams overlap](shared-state-is-fixed.md) | A change to a script's class is refused beside a second stream or a depth, in place of running alone. |
| [State that no runtime can see](state-that-no-runtime-can-see.md) | Five pairs of programs, one right and one wrong, that give the runtime the same bytes. |
| [Trying to break the proofs](trying-to-break-the-proofs.md) | A verdict on each. Two held only in part, and an update now copies its arguments. |
| [Communication belongs to a running command](communication-belongs-to-a-command.md) | A thread or task needs its command's permit, which expires with that command. |
| [A signal's handler waits for its collective](a-handler-waits-for-its-collective.md) | So it never sees a half-written array. |
| [A handler and a fill take turns](a-handler-and-a-fill-take-turns.md) | No `out` is filled while a handler runs, so an overdue one can run beside its call. |

### Commands and results

| Entry | In short |
|---|---|
| [The path of a command](commands.md) | Commands that nobody waits for go in batches. [One path for a result](one-path-for-results.md) removed several of its shortcuts. |
| [A relay process, or relaying in a worker](relay.md) | Each host has a process of its own to carry commands. |
| [Streams, and what orders them](streams.md) | A session has several ordered queues on one link to each host, and `exclusive` orders a change in all of them. |
| [A step's way out and back](the-way-out-and-back.md) | Which hops became native, why the relay stays, and what each change gained. |
| [Shortening a step's way](shortening-the-way.md) | Helpers write a large batch, and replies settle natively. Five ideas gained too little. It also times every public call against 0.8.0. |
| [Small commands: for the least delay, or the least CPU time](batches-and-polls.md) | What batches and short polls gain, and how a host's load chooses between them. |
| [Where a step's commands spend their time](command-path.md) | The time of each hop to the workers and back, and its floor. |
| [One path for a result](one-path-for-results.md) | Five forms of reply became one, and what that cost. |
| [Sending a small result ahead of its `get`](prefetch.md) | This halves a local round trip. |
| [Arguments just over a mebibyte](arguments-just-over-a-mebibyte.md) | The size up to which an argument travels inside its command. |
| [A value is taken at its call: never earlier, and never later](values-are-taken-at-the-call.md) | A `get` never reuses an older fetch, and an `aio` call captures its arguments at once. |
| [The floor of a small command](the-floor-of-a-small-command.md) | Issuing moved to C, and one system call is the limit. |
| [A repeated call keeps the start of its pickle](a-repeated-call-keeps-its-start.md) | If nothing else has changed, only the arguments are pickled again. |
| [Commands wait in the controller, where they can be withdrawn](commands-wait-in-the-controller.md) | Deadlines and cancellation apply before a command is numbered, so workers cannot disagree. |
| [Frees pass the backlog](frees-pass-the-backlog.md) | A slow worker reads ahead for results that it can free. |

### Sending code

| Entry | In short |
|---|---|
| [Cache code, never state](cache-code-never-state.md) | Code is sent once, and what it captures is sent with each call. |
| [One native check that code is unchanged](guards.md) | A check by identity shows that a function or class is still as it was sent. |
| [Streams and a method's globals](streams-and-a-methods-globals.md) | Each stream had its own view of them. The next entry replaced that. |
| [What streams share changes only between commands](shared-state-changes-between-commands.md) | A change to a class, its variables, the directory or the path goes between two barriers. |
| [A global that is also a class's attribute](a-global-that-is-a-classs-attribute.md) | A dict, list or set with both names arrives as one object. |
| [A class's shared object arrives as one, or is refused](one-object-or-a-refusal.md) | No class in use may keep another copy. |
| [A class that is defined again takes the earlier one's copy](a-class-that-is-defined-again.md) | If the two copies differ, only the earlier name is refused. A dropped class still keeps its own. |
| [A variable that holds its own class](a-variable-that-holds-its-own-class.md) | A worker stores such a variable only once it is whole. |
| [Only tested class hooks travel](only-tested-class-hooks-travel.md) | A script's class is refused if a library's untested hook took part in making it. |
| [A module that travels by value has no state](a-copied-module-has-no-state.md) | One with an assigned or mutable global is refused. |
| [Modules are sent as files](modules-sent-as-files.md) | With `py_modules`, a module keeps its state and its data files. |
| [One version of each module](one-version-of-each-module.md) | Every load is compared, and absence is a version. Data files cannot be. |
| [Files beside a sent module](files-beside-a-sent-module.md) | A host removes only what it was sent. |
| [A tensor travels with its gradient and hooks](a-tensor-travels-with-its-gradient.md) | What the tensor holds goes with it, and its graph stays. |

### Collectives and messages

| Entry | In short |
|---|---|
| [Collectives: one planner, and why a root waits too](collectives-one-planner.md) | Broadcast, scatter, the gathers and all-to-all are one algorithm. |
| [One plan, and one native driver](one-plan-one-driver.md) | Python makes a list of steps, and C runs them without the GIL. |
| [Moving bytes between cores](islands.md) | How to write and read the slots in shared memory. [Later work](slots-through-memory.md) changed both. |
| [Sums on one host: the roofline, and steps for the plan driver](rounds-in-shared-memory.md) | How far a sum is from the same rounds in bare C. |
| [Slots go through memory, and are read whole](slots-through-memory.md) | What suited one processor was slow on another. |
| [One pass over a slot](one-pass-over-a-slot.md) | Pieces are checksummed as they are added, on processors where that is quicker. |
| [Keeping a worker's memory flat](worker-memory.md) | Two causes of growth. The next entry replaced its slots for groups. |
| [Slots that belong to the worker, not the group](collectives-berths.md) | A worker's groups draw their slots from one pool. |
| [One hop or two between hosts, and over how many streams](crossing.md) | The first routes between hosts. The next entry replaced their rules. |
| [How a sum crosses between hosts](between-hosts.md) | Routes chosen beside bare sockets on real links. [A later entry](waiting-for-a-network.md) replaced its rule for spinning. |
| [What a sum between hosts must cost](what-a-sum-must-cost.md) | The least switches, calls and bytes, beside ours. Fewer switches gained nothing. |
| [Fewer instructions in a sum](fewer-instructions-in-a-sum.md) | The waiting is one slow core. One native call, idle leaders that send, and the same sum in bare C. |
| [The limit of 64 workers on 32 cores](the-limit-of-64-workers.md) | Bare C takes about 60% of our time, and would itself miss the target. Nothing was lost since 0.8.0. |
| [Lending pages to a socket](lending-pages-to-a-socket.md) | A sum's frames leave by `sendfile`, and the peer's next collective frees them. |
| [Packing partial sums without loss](packing-partial-sums.md) | The float32 partial sums of 16-bit floats cross a link in fewer bytes. |
| [One frame for each pair of hosts, and finer stripes](one-frame-for-each-pair-of-hosts.md) | A host's leaders divide the other hosts among them, and a link's delay chooses one hop or two. |
| [An all-to-all crosses once for each pair of hosts](all-to-all-through-envoys.md) | Envoys gather small parts, and a model chooses when to go directly. |
| [Unequal parts use a plan that is cut to fit](plans-cut-to-fit-unequal-parts.md) | `alltoallv` and its like reuse a plan for equal parts. |
| [A usual message takes one native call](a-message-in-one-native-call.md) | Between neighbours, C moves a message whole or leaves it to the general path. |

### Cores and waiting

| Entry | In short |
|---|---|
| [How long to yield before sleeping](waiting.md) | A waiting worker yields for a while, and then sleeps. The entries below refine that. |
| [Sharing a machine: own cores, and waits that notice a contended one](sharing-cores.md) | Busy sessions divide the cores, and waits change on a core that others want. |
| [A home core for each waiter](a-home-for-each-waiter.md) | Workers return to their own cores, so that Linux does not leave them crowded on a few. |
| [Teams: one leader for each shared core](teams.md) | Where workers outnumber cores, one on each core does the reducing. |
| [Leaving a core that a foreign thread holds](leaving-a-taken-core.md) | A worker moves when another program keeps its home busy. |
| [Under a busy hypervisor, workers keep their cores](steal-time.md) | Workers spin between commands while the host loses time to its hypervisor. |
| [Sleeps that cause more sleeps](sleeps-that-cause-more-sleeps.md) | Under steal time, a collective spins for longer than a wake-up takes. |
| [Keeping a core between steps](keeping-a-core-between-steps.md) | Workers spin for 50 ms after a collective, unless somebody wants the core. Stalls came from the hypervisor. |
| [Waiting for a network](waiting-for-a-network.md) | Why sums on real links were behind bare sockets, and how long to spin for one. |
| [Waiting under a CPU quota](waiting-under-a-quota.md) | Spinning is rationed where a container pays for it. |

### Shards and checkpoints

| Entry | In short |
|---|---|
| [Kept shards](kept-shards.md) | The agent holds shards in sealed memory files, so a restart need not push them again. |
| [Staging buffers against reading the sender's memory](push-staging-or-direct.md) | Local workers read the controller's memory. [One request for every source](shards-from-the-nearest-source.md) replaced that. |
| [Reading a pushed byte from memory once](push-in-cache.md) | A native loop for those reads, which were later replaced. |
| [Shards from the nearest source](shards-from-the-nearest-source.md) | A worker reads from its cache, its files, other hosts or the controller. |
| [Pushing while serving](push-beside-steps.md) | A push narrowed to one connection while commands flowed. The next entry reworked that. |
| [Pushes leave cores to steps](pushes-leave-cores-to-steps.md) | A push took a fixed quarter of the cores. The next entry replaced that. |
| [Pushes use idle cores](pushes-use-idle-cores.md) | A push takes them all while no session serves. The next entry replaced its lock and its shortcuts. |
| [One path for pushes](one-path-for-pushes.md) | Pushes on one machine take the same path as those between machines. |
| [Bulk traffic gives way to steps](bulk-traffic-gives-way.md) | Transfers pause for collectives, and each stream has a window on the link of replies. |
| [Checkpoint rules that know about heads](checkpoint-rules.md) | A rule states the counts of heads, so that a split cuts none. |
| [Choosing a folder's files](choosing-a-folders-files.md) | A folder means the files that transformers would load. |
| [Splits of quantized layers](splits-of-quantized-layers.md) | A table of formats checks each split of a weight and its scales against their logical shape. |
| [Refusing short gaps and fused convolutions](short-gaps-and-convolutions.md) | Zeros that fill whole blocks of a file are damage, and only experts have a free leading axis. |
| [Pinned checkpoints](pinned-checkpoints.md) | The names of the first session's shards decide what later ones may load. |
| [Pins that do not hash](pins-that-do-not-hash.md) | A later session repeats the first one's plan, and hosts keep its shards. |
| [Sessions that load at once](sessions-that-load-at-once.md) | Their hosts form one line, and replicas are sources for restores. |
| [Hashing a first load](hashing-a-first-load.md) | Workers that prove that they have the same files hash them. Otherwise sending overlaps hashing. |
| [Where a silent host's ten seconds go](a-silent-hosts-ten-seconds.md) | Requests for the silent replica take the GIL from the senders of its shards. |
| [Filling the link with a checkpoint](filling-the-link.md) | Senders stream runs and hash what they read. Hand-overs of the GIL, and not the cores, had set the pace. |
| [Steps beside a push into new memory](steps-beside-new-memory.md) | Many pushes took every core, and the call for huge pages locked the worker's address space. |
| [Pinned arrays](pinned-arrays.md) | Three rules were tried, and one was built and taken out: each costs right programs their recovery. |

### Saved values

| Entry | In short |
|---|---|
| [Saved values](saved-values.md) | Agents keep workers' values in memory, on several hosts, and no byte passes through a controller. |
| [A confirmed save is on disk](saves-on-disk.md) | A child of the agent writes parts and a log. A returning hold asks its other hosts before it counts. |
| [Who makes a lost copy again](repairing-saved-values.md) | The holders do, with no controller or directory. |
| [A marker is saved by name, or not at all](a-marker-is-saved-by-name.md) | The search of containers is gone. It also proves that some of 0.7.0's markers have no name. |
| [Silence ends no claim](silence-ends-no-claim.md) | Only a release or a death that is seen does, so operators get `oarlock release`. |
| [A renewal that reaches nobody](a-renewal-that-reaches-nobody.md) | It raises. No runtime could keep that value and still honour `ttl_s`. |
| [A lost handle releases its save](a-lost-handle-releases-its-save.md) | What counts is that nobody can get it, and not that somebody cancelled. |

### Placement and supervision

| Entry | In short |
|---|---|
| [Finer points of saved values, agents and fleets](finer-points-of-fleets.md) | Thresholds and rare cases that the manual leaves out. |
| [Placement without a master](placement.md) | A controller asks hosts for their free slots, and then takes them. The next two entries changed how it searches and waits. |
| [Domains, and one ranking](domains.md) | A session stays in one, and copies and replicas go to different ones. With no names, copies go far away in the list. |
| [A rack is lost in a large fleet](a-rack-in-a-large-fleet.md) | One search replaces all of a session's lost hosts. What the runs on many machines showed. |
| [Five thousand hosts](five-thousand-hosts.md) | No value is lost with a domain. What makes services start late, and wide sessions recover late. |
| [The last output of an ended generation](the-last-output.md) | A ring for each worker, which outlasts its relay. |
| [Placement in a large fleet](placement-in-a-large-fleet.md) | A search's work follows the size of the session, and not of the fleet. |
| [Waiting in line for slots](waiting-in-line-for-slots.md) | Agents order waiting sessions alike, so a small one cannot starve a large one. |
| [Wide sessions in a full fleet](wide-sessions-in-a-full-fleet.md) | Hosts are launched eight at a time, `status` uses every core, and a busy controller no longer takes the fleet for full. |
| [Make before break](standby.md) | The supervisor prepares the next session before it gives up the last. |
| [A shadow shares its replica's slots](shadows.md) | Failover with no spare hardware, and how a second session keeps off the first one's cores and memory. |
| [Holding a shadow during its replica's steps](holding-a-shadow.md) | A stop signal does better than a low priority, and needs no privileges. |
| [Replicas are set up side by side](side-by-side-set-ups.md) | Only the search for slots takes turns. |
| [A failover brought back the old weights](a-failover-brought-back-old-weights.md) | Why `Supervisor.update` applies a swap to every session, now and later. |
| [Later sessions repeat every update](later-sessions-repeat-every-update.md) | A key says which one an update replaces. `exclusive` is refused where nothing would repeat it. |
| [An update fails if any of its commands does](an-update-fails-with-any-command.md) | No more guesses about which errors were caught. |
| [A swap owns its tasks](a-swap-owns-its-tasks.md) | A task must end with its block, and its error must be read. Why threads cannot be held to that. |
| [One supervisor keeps several replicas](replicas.md) | They share standbys, keep to different hosts, and divide the requests. |
| [A session is held only by a block](a-session-is-held-only-by-a-block.md) | Why `current()` went, and which calls after a block can be refused. |
| [An update goes in waves](updates-in-waves.md) | It prepares on all sessions, tries one, and takes the rest in two rounds. |
| [A replica that fails draws the traffic](a-failing-replica.md) | It is shunned, and then tried with a sample of all requests. What `use` costs. |
| [Finding the healthy hosts](finding-the-healthy-hosts.md) | How a service gets past a bad link, a silent nameserver or an expired certificate. |
| [Leaving a slow host](leaving-a-slow-host.md) | Which signals tell a slow host from a busy one. |
| [Metrics of serving](metrics-of-serving.md) | The controller times commands, and agents publish the figures. |

### Processes and their limits

| Entry | In short |
|---|---|
| [Starting 64 workers](start.md) | Workers are forked side by side. |
| [Workers fork from a template](templates.md) | Workers no longer fork from the agent. [A later rule](only-tested-libraries-are-shared.md) narrowed what a template imports. |
| [What a template depends on](what-a-template-depends-on.md) | A template is dropped when a file that it read changes. The next entry took users' modules out of templates. |
| [Only tested libraries are imported before the fork](only-tested-libraries-are-shared.md) | Each worker imports any other preload itself. |
| [Finding everything that a generation started](containment.md) | A resource limit marks a generation's processes, so that all can be killed. |
| [Workers end as Python programs do](worker-exit.md) | Exit handlers run and files are flushed. |
| [What a worker's end keeps, and counts](what-a-workers-end-keeps-and-counts.md) | A worker finishes the files that plain Python would, and lost output is counted. |
| [A flush that needs no GIL](a-flush-that-needs-no-gil.md) | A native thread takes each file's own lock. Exit handlers cannot run beside a command. |
| [What workers start is awaited, or reported](what-workers-start.md) | `close` and a job wait for their programs. A trainer gets its signal with its rank. |
| [One counter for a host's output](one-counter-for-output.md) | Whoever empties a pipe adds to it. A lost host's count cannot be known. |
| [Output never affects liveness](output.md) | Printing is not progress, and output that nobody reads is dropped and counted. |
| [Short writes of workers' output](short-writes-of-output.md) | How the controller writes to a file that could lose part of a long write. |
| [Hosts at their limits](hosts-at-their-limits.md) | A host's processes keep enough in reserve to name the limit. |
| [A worker at its limits](a-worker-at-its-limits.md) | A push that lacks memory, a thread or a descriptor fails with that cause. |
| [The controller at a limit, and how that is tested](testing-exhausted-limits.md) | A limit fails only the call, unless something was half done. |

### Connections and the store

| Entry | In short |
|---|---|
| [One resumable, checksummed codec for every channel](channels.md) | Pipes and sockets share one framing, which survives a cut at any byte. |
| [One parser for frames](one-frame-parser.md) | One native parser makes every reader's checks. |
| [Addresses and host files](addresses-and-host-files.md) | One module parses, listens and dials, and a name's addresses race. |
| [Encryption: where TLS ends](encryption.md) | TLS ran in tunnel processes. The next entry replaced them. |
| [The process that owns a link encrypts it](the-owner-of-a-link-encrypts-it.md) | C calls OpenSSL directly, and an agent passes a link on with a key. |
| [A TLS link changes its key](a-link-changes-its-key.md) | Every 4,096 records, through a function that the bindings leave out. |
| [Store: writes that count once](store-exactly-once.md) | Requests are numbered, so a retry is not applied twice. |
| [Store: where a request's time goes](store-throughput.md) | System calls cost more than decoding does. The next entry has the later work. |
| [Store: the cost of waking a client](store-speed.md) | A Unix socket, and clients that sleep on a timer, make replies cheaper. |
| [The store clients' timed sleep stays](store-reply-delay.md) | It was taken out, measured and put back. |

### PyTorch and servers

| Entry | In short |
|---|---|
| [A torch.distributed backend in Python](torch-backend.md) | A Python `ProcessGroup`, which an import hook registers, is tied to no one build of torch. |
| [A traced barrier is recorded or refused](a-traced-barrier.md) | Only plain `make_fx` makes a graph that really waits. |
| [Who runs a nonblocking operation](nonblocking-operations.md) | Whoever waits for it, or else a background thread. |
| [A stream for each of a script's process groups](a-stream-for-each-process-group.md) | Each group has its own order of collectives, as with gloo. |
| [Taking Python from around a sum](cold-python-around-a-sum.md) | A model's weights push Python out of the caches, so a sum's checks moved to C. |
| [What a backend can still gain in a model's step](the-roofline-of-a-model-step.md) | Oarlock's own work is a few percent of a step, so it was left as it is. |
| [`torch.compile` and a script's globals](torch-compile-and-a-scripts-globals.md) | Beside a `torch.nn.Module`, a script's functions share the globals of its methods. |
| [The chat server](chat-server.md) | The design of the tensor-parallel example. |
| [The chat server under overload](the-chat-server-under-overload.md) | It sheds what it cannot answer in time, and short prompts pass long ones. |
| [Chats resume from saved pages](chats-resume-from-saved-pages.md) | Cache pages are saved as they fill, and restored after a fault or for a next turn. |
| [Running vLLM's workers](vllm.md) | An executor runs them under a supervisor, and new workers compute each request's cache again from its tokens. |

### Testing and documenting

| Entry | In short |
|---|---|
| [The history check](history-check.md) | Fault runs that were written from the manual alone. The next entry replaced their judge. |
| [A history check with no excuses](history-check-without-excuses.md) | The judge has one deadline and no exceptions. |
| [Updates under faults](updates-under-faults.md) | Seeded runs strike in the middle of an update. |
| [Making rare races common](making-rare-races-common.md) | Holding threads at random finds races that repeated runs do not. |
| [Which MPI to race](peers.md) | Why the benchmarks compare with Intel MPI. |
| [Benchmarks on a rack](benchmarks-on-a-rack.md) | Hosts are network namespaces with their own cores, so TLS is on. |
| [What the manual holds, and what it leaves to the code](what-the-manual-holds.md) | Subjects moved to where their readers already are. |

## Checks and measurements

- **Checks:**
  [Flaws that the checks found](flaws.md) ·
  [Passing the suite on two cores](passing-on-two-cores.md) ·
  [Landing 0.4](landing-0.4.md) ·
  [A first check of 0.9](a-first-check-of-0.9.md) ·
  [Installing 0.7.0, and upgrading to it](installing-and-upgrading-0.7.md) ·
  [What the checks of 0.6.0's fixes left open](what-the-checks-of-0.6-left-open.md) ·
  [A template had six descriptors, and then five](the-sixth-descriptor.md) ·
  [Two rules at once: what a mixed load found](barriers-under-a-mixed-load.md) ·
  [Why the rules did not shrink the source](why-the-rules-did-not-shrink-the-source.md)
- **Speed, by release:**
  [The baseline](baseline.md) ·
  [What stands between us and the targets](targets.md) ·
  [What the fixes of 0.6.0 cost](what-the-fixes-of-0.6-cost.md) ·
  [What the rules of 0.7.0 cost](what-the-rules-of-0.7-cost.md) ·
  [The figures of 0.8.0](the-figures-of-0.8.md) ·
  [The figures of 0.9.0](the-figures-of-0.9.md)
- **Where time goes:**
  [Collectives beside MPI: what was tried, and what still loses](collectives-speed.md) ·
  [`serve` after the redesign: what was slow, and what still is](serve-after-the-redesign.md) ·
  [TCP only, and 64 workers on one machine](tcp-only-and-many-hosts.md) ·
  [Where a slow step goes](where-a-slow-step-goes.md)
- **Real hosts:**
  [What grows with hosts and with sessions](scale.md) ·
  [What real links allow](what-real-links-allow.md) ·
  [Stolen time in a hop](stolen-time-in-a-hop.md)

## Bugs

Most of these say how the bug showed, its cause, the fix and its test.

### Calls on the controller

- **Order and errors:**
  [A definition travelled outside the order](definitions-outside-the-order.md) ·
  [Changes of logging levels were applied out of order](log-levels-out-of-order.md) ·
  [A nested `exclusive` block excluded nothing](nested-exclusive-blocks.md) ·
  [One rank's use of a ref held up every rank](one-ranks-ref-stalled-all-ranks.md) ·
  [`sync` returned before its commands had run](sync-returned-early.md) ·
  [`sync` missed errors after the first thousand](errors-after-the-first-thousand.md) ·
  [`sys.exit` in an async command derailed later ones](async-exit-derailed-later-commands.md) ·
  [An odd exception killed its worker](bug-an-odd-exception-killed-its-worker.md) ·
  [An exception group with its own constructor did not travel](bug-an-exception-group-did-not-travel.md) ·
  [A callback that waited for another future hung every future](callback-waited-for-a-future.md) ·
  [Fetches and frees counted as a worker's backlog](fetches-counted-as-a-backlog.md) ·
  [A full queue held a `CommandError` back](a-full-queue-held-an-error-back.md) ·
  [The commands of a target that a finalizer had rescued were not counted](a-rescued-target-was-forgotten.md)
- **Refs and memory:**
  [A buffer that was resized during a fetch gave another value](bug-a-buffer-resized-during-a-fetch.md) ·
  [A dropped class kept its refs](a-dropped-class-kept-its-refs.md) ·
  [A small reply carried the weights](a-small-reply-carried-the-weights.md) ·
  [A ref that clean-up code still held was freed, and its `get` hung](ref-freed-under-a-finalizer.md) ·
  [A failed async command kept its arguments](a-failed-async-command-kept-its-arguments.md) ·
  [A helper function kept dropped values](a-helper-function-kept-dropped-values.md)
- **Polls,** before [a later rule](values-are-taken-at-the-call.md) replaced these fixes:
  [Timed-out `get`s piled up on the workers](timed-out-gets-piled-up.md) ·
  [Polls never got a finished value while another stream worked](polls-that-never-ended.md) ·
  [A `get` after a timeout missed a change that the program knew of](a-resumed-poll-was-stale.md)
- **asyncio:**
  [An `aio` call blocked the event loop](aio-call-blocked-the-loop.md) ·
  [A cancelled `aio` call was issued later](cancelled-aio-calls.md) ·
  [An error was lost in `asyncio.wrap_future`](wrapped-future-lost-its-error.md) ·
  [`close` returned over lost work after a cancelled `aio` call](a-cancelled-call-hid-a-fault.md) ·
  [A cancelled `aio.put` went on reading its array](a-cancelled-push-read-on.md) ·
  [An `aio` call captured what other tasks did after it](an-aio-call-captured-late.md) ·
  [An `aio` push holds up other tasks' commands](an-aio-push-holds-up-commands.md)
- **Ctrl-C and forks:**
  [Ctrl-C left futures pending for ever](ctrl-c-left-futures-pending.md) ·
  [After Ctrl-C in `send`, later sends did not run](ctrl-c-stranded-later-sends.md) ·
  [Ctrl-C or a finalizer left a session half closed](shutdown-on-the-users-thread.md) ·
  [Ctrl-C in a call ended the generation](ctrl-c-ended-the-generation.md) ·
  [Ctrl-C left an `exclusive` block open, or a stream half opened](ctrl-c-left-a-block-open.md) ·
  [Ctrl-C in `Session()` kept the fleet's slots](ctrl-c-in-a-start-kept-slots.md) ·
  [Ctrl-C was lost in a finalizer](ctrl-c-lost-in-a-finalizer.md) ·
  [Ctrl-C in a wait for a full queue only began another](ctrl-c-waited-for-a-full-queue.md) ·
  [A forked child's exit stopped its parent's `local_fleet`](forked-child-stopped-the-local-fleet.md) ·
  [A forked child hid a dead controller](fork-hid-a-dead-controller.md)

### Code and values

- **Classes:**
  [A class's constant arrived as two objects](a-classs-constant-arrived-as-two.md) ·
  [A function went stale once a class held it](a-function-that-a-class-holds.md) ·
  [A rank silently missed a class's change](a-rank-silently-missed-a-classs-change.md) ·
  [A script's `msgspec.Struct` failed with no remedy](a-struct-failed-with-no-remedy.md) ·
  [Changes inside what a class holds were not sent](changes-inside-a-class-were-not-sent.md) ·
  [A class's attributes arrived in another order](class-attributes-out-of-order.md) ·
  [A script's flags were wrong across patch releases](enums-across-patch-releases.md) ·
  [One global that could not be pickled left the others stale](one-unpicklable-global-left-the-others-stale.md) ·
  [Reading a class's tensor reset the workers' copies](reading-a-classs-tensor-reset-it.md) ·
  [A class lost its registration with an abstract class](registered-classes-were-not-registered.md) ·
  [A scatter skipped a class's globals](scatter-skipped-a-classs-globals.md) ·
  [Reading a cached property reset a class's data](reading-a-cached-property-reset-a-class.md) ·
  [Assigning the same constant to a class was not sent](assigning-the-same-constant.md) ·
  [A change to an equal value did not arrive](an-equal-value-was-not-sent.md) ·
  [An assignment skipped the worker that had made the class](an-assignment-skipped-the-classs-maker.md) ·
  [Noting assignments broke a controller's subinterpreters](noting-assignments-broke-subinterpreters.md) ·
  [The standard pickle refuses a script's class on a worker](plain-pickle-on-workers.md)
- **Classes on several streams,** before [changes went between commands](shared-state-changes-between-commands.md):
  [A class did not wait for another stream's ref](a-class-did-not-wait-for-another-streams-ref.md) ·
  [A new stream read a half-filled cell](a-new-stream-read-a-half-filled-cell.md) ·
  [A replaced method could be called half built](a-replaced-method-was-half-built.md) ·
  [A closure kept the cells of the stream that made it](closures-kept-one-streams-cells.md) ·
  [Replacing a method could crash a worker](replacing-a-method-crashed-a-worker.md) ·
  [Variables changed under a running command](variables-changed-under-a-running-command.md) ·
  [A decorated method's closure went stale](a-decorated-methods-closure-went-stale.md) ·
  [A second stream hid a method's parameters](a-second-stream-hid-parameters.md)
- **Class hooks,** before [a later rule](only-tested-class-hooks-travel.md) replaced these fixes:
  [A subclass took its parent's key in a library's registry](a-subclass-took-its-parents-key.md) ·
  [A library skipped a class's set-up on workers](a-library-skipped-a-classs-set-up.md)
- **Functions and modules:**
  [A keyword's name failed at the second call](keyword-names-failed-at-the-second-call.md) ·
  [Type hints and dispatching functions blocked calls](type-hints-blocked-calls.md) ·
  [Importable things travelled as copies](importable-things-travelled-as-copies.md) ·
  [Workers kept the old directory and path](workers-kept-the-old-directory.md) ·
  [Workers ran another file than the controller's module](workers-ran-another-module.md) ·
  [Workers ran the agent's checkout of a package](workers-used-the-agents-editable-package.md) ·
  [A refused module changed later pickles](a-refused-module-changed-later-pickles.md)
- **Arrays and tensors:**
  [Arrays, tensors and exceptions lost part of their state](bug-reducers-dropped-state.md) ·
  [A parameter with state hooks lost its class](bug-a-tensors-state-hooks-lost-its-class.md) ·
  [A tensor's strides](a-tensors-strides.md) ·
  [Gradient hooks were dropped in silence](gradient-hooks-were-dropped-in-silence.md)

### Communication

- **Collectives and links:**
  [A NumPy integer as a tag ended the generation](a-numpy-tag.md) ·
  [A reduction's result had an earlier call's metadata](a-plans-dtype-in-later-results.md) ·
  [`alltoall` ran in place when its input wrapped `out`](alltoall-into-its-wrapped-input.md) ·
  [A worker in 17 groups on one host deadlocked](many-pair-groups.md) ·
  [A mask was dropped inside a container](masks-in-a-container.md) ·
  [A collective of values matched one of bytes](values-matched-bytes.md) ·
  [Small pipes deadlocked a swap of 32 KiB](bug-small-pipes-deadlocked-a-swap.md) ·
  [An average of finite numbers was infinite](an-average-that-overflowed.md) ·
  [Packing partial sums trapped on underflow](packing-in-the-callers-mode.md) ·
  [Autograd missed a write to `out`](autograd-missed-a-write-to-out.md) ·
  [Twelve streams on a narrow link starved one connection](many-streams-starved-a-connection.md) ·
  [Collectives crawled after a link had been slow](collectives-crawled-after-congestion.md) ·
  [Links piled up behind a late relay](links-piled-up-behind-a-late-relay.md)
- **Threads and tasks,** before [permits](communication-belongs-to-a-command.md):
  [A kept group paired the sums of two streams](a-group-that-streams-share.md) ·
  [A shared pool of threads paired the sums of two streams](a-pool-that-streams-share.md) ·
  [A failed async step went on inside the next one](a-failed-async-step-went-on-in-the-next.md) ·
  [A failed step's job entered the next step's sum](a-failed-steps-job-entered-the-next-sum.md)
- **Signals,** before [handlers waited](a-handler-waits-for-its-collective.md):
  [A signal handler that raised lost a message, or repeated a sum](a-signal-inside-a-collective.md) ·
  [A signal's handler saw half a collective](a-handler-saw-half-a-collective.md)
- **Pipelines,** before [revocation](a-failure-revokes-messages.md) replaced these fixes:
  [A pipeline's values shifted by one after a failure](a-pipeline-that-shifted.md) ·
  [A link's first value was refused after an unread error](a-links-first-value-was-refused.md) ·
  [A pipeline shifted when the failed command's `send` could not be seen](a-send-that-no-search-saw.md) ·
  [An old tag passed for a new one](an-old-tag-passed-for-new.md) ·
  [An error that was only logged shifted a batch](a-logged-error-shifted-a-batch.md) ·
  [A first step that would have sent from a thread shifted a pipeline](a-step-that-sent-from-a-thread-shifted.md)
- **Swaps,** before [the rule for unseen errors](no-collective-spans-an-unseen-error.md):
  [A swap applied on some workers only](bug-a-swap-applied-on-some-workers.md)

### Failure detection

- **Hangs that were missed:**
  [Another thread's messages hid a hung command](threads-that-hid-a-hang.md) ·
  [Threads' sums hid a cycle of commands](threads-that-hid-a-cycle.md) ·
  [Other ranks' commands hid a hang](other-ranks-commands-hid-a-hang.md) ·
  [Waits for a `send` that nobody can foresee](a-send-that-nobody-could-foresee.md) ·
  [A command that nobody could load hid another rank's hang](a-failed-load-hid-a-hang.md) ·
  [A hung rank blocked the controller, and nobody was told](a-hung-rank-blocked-the-queue-unreported.md) ·
  [A script waited 30 minutes for a rank that had finished, or in a cycle](hangs-of-scripts-that-can-be-known.md)
- **Silent links that were missed or late:**
  [A GIL that was taken again and again hid a silent link](a-gil-that-hid-a-silent-link.md) ·
  [Other work hid a silent link between two workers](work-that-hid-a-link-between-workers.md) ·
  [A reader that keeps losing its GIL dates a silent link late](a-held-reader-dates-a-silence-late.md) ·
  [A worker's holds of the GIL delay the error of a silent push](a-workers-holds-delay-a-silent-push.md)
- **False alarms:**
  [A dialler that was held by the GIL blamed the link](bug-a-held-dialler-blamed-the-link.md) ·
  [A held GIL failed a start, and a healthy host was blamed](held-gil-failed-a-start.md) ·
  [`status()` ended a healthy session](status-ended-the-session.md) ·
  [A host 300 ms away failed every start](a-far-host-could-not-start.md) ·
  [Oarlock's own copying and planning were taken for a hang](copying-and-planning-called-stuck.md) ·
  [A slow link got a healthy worker called stuck](slow-links-that-got-a-worker-blamed.md) ·
  [A worker that had just woken was taken for one that held its GIL](a-worker-that-woke-looked-held.md) ·
  [A GIL that was held inside `busy` got another stream called stuck](busy-and-the-other-streams.md) ·
  [A message that ended a long wait could blame its link](a-late-message-blamed-its-link.md) ·
  [A session on a crowded core was taken for frozen](a-crowded-core-looks-frozen.md) ·
  [A slow start ended with a silent link for output](output-was-owed-during-a-start.md) ·
  [A rank was called stuck while its command's argument was being pushed](a-push-got-its-rank-called-stuck.md) ·
  [A command that waited in a `ThreadPool` was called stuck](a-wait-in-a-thread-pool-was-not-seen.md) ·
  [The controller's GIL got a replying worker called stuck](the-controllers-gil-timed-a-reply-out.md) ·
  [A command that waited for a moving backlog timed out](waiting-for-a-backlog-timed-out.md) ·
  [A rank was called stuck while its `send` waited for room behind a rank in `busy`](a-send-behind-a-busy-ranks-queue.md)
- **Wrong causes:**
  [After a pause, a command's error overtook the ending that it caused](a-pause-let-an-error-overtake-its-ending.md) ·
  [An array at a bad address got a link blamed](a-bad-address-got-a-link-blamed.md) ·
  [A writer that had finished was blamed for its silent link](a-finished-writer-was-blamed-for-its-link.md) ·
  [A local start raised `ChannelError`](local-agent-death-was-a-channel-error.md)

### Endings

- **After a fault:**
  [An old worker started a command after the end](command-started-after-the-end.md) ·
  [`restart()` killed survivors before they had the error](survivors-killed-untold.md) ·
  [Old workers started commands after `restart()` had returned](the-fence-on-a-slow-link.md) ·
  [A start that failed late raised while its workers remained](late-failure-of-a-start-kept-slots.md) ·
  [A controller that died during `close` kept its slots](lost-controller-kept-slots-while-closing.md) ·
  [A worker's child outlived a killed agent and relay](template-missed-the-process-group.md) ·
  [A detached child that changed `ulimit -x` outlived its generation](unmarked-detached-child-survived.md)
- **`close`:**
  [`close` reported success over lost work](close-hid-lost-work.md) ·
  [`close(math.inf)` crashed the relay](close-without-a-limit.md) ·
  [A program that never closed its session exited with 0 over lost work](unclosed-program-exited-with-zero.md) ·
  [`close` raised for healthy workers on a crowded machine](a-crowded-machine-failed-close.md) ·
  [`close` waited for a lost host, and not for a slow link](close-waited-for-a-lost-host.md) ·
  [Lost packets shortened `close`'s time](lost-packets-shortened-a-close.md)
- **A worker's exit:**
  [A worker's threads had half of `close`'s time](threads-had-half-of-closes-time.md) ·
  [Threads that a later stream started were killed at close](threads-of-later-streams.md) ·
  [`close` broke off a worker's thread, and returned](close-broke-off-a-thread.md) ·
  [A worker in a long command lost its buffered files after a fault](a-long-command-lost-its-buffers.md) ·
  [A worker crashed as it exited](a-worker-crashed-as-it-exited.md) ·
  [`close` succeeded over an abandoned thread on Python 3.13 and 3.14](abandoned-thread-on-python-3.13.md) ·
  [A finalizer's work was lost behind a `close` that returned](a-finalizers-work-was-lost-at-close.md) ·
  [An annotation kept a class from closing its file](an-annotation-kept-a-file-open.md) ·
  [`close` lost what a worker's task or asynchronous generator had written](close-lost-what-async-code-held.md) ·
  [A process pool broke off a worker's wait for its threads](a-process-pool-broke-off-an-exit.md)
- **Output:**
  [Workers' output was lost](bug-workers-output-was-lost.md) ·
  [A slow reader of output ended a healthy session](a-slow-reader-ended-a-session.md) ·
  [An exit abandoned waiting output in silence](output-was-abandoned-in-silence.md) ·
  [A fault cut output short in silence](a-fault-cut-output-in-silence.md)

### Data

- **The store:**
  [A copied store client lost acknowledged writes](bug-a-copied-store-client.md) ·
  [A controller's child waited for ever on the session's store](bug-a-forked-child-waited-for-a-dead-store.md) ·
  [A signal handler's `TimeoutError` was swallowed](bug-a-handlers-timeout-was-swallowed.md) ·
  [A healthy store was called lost](bug-a-healthy-store-was-called-lost.md) ·
  [An add raised "nothing was half done", and had been counted](bug-a-refused-add-was-counted.md) ·
  [A wait missed a key that came and went, and a crowd of waits was refused](bug-a-wait-missed-a-key.md) ·
  [A wait misses a key while its first request is lost](a-waits-first-request-was-lost.md) ·
  [A store write that got Ctrl-C undid a later one](bug-an-interrupted-store-write-landed-late.md) ·
  [64 large reads livelocked the store](bug-large-store-transfers-livelocked.md) ·
  [Under TLS, a burst of store connections ended a healthy session](bug-a-burst-of-store-connections-under-tls.md)
- **Pushes and kept shards:**
  [Kept values copied shared tuples, and equal arrays got two names](bug-kept-values-and-identity.md) ·
  [Remembered digests served old weights](bug-remembered-digests-served-old-weights.md) ·
  [`keep=True` kept nothing beside a plain load of the same bytes](bug-keep-beside-a-plain-load.md) ·
  [Steps that keep the GIL ended a session during a swap](bug-steps-that-keep-the-gil-ended-a-swap.md) ·
  [A kept value could not be deep](a-kept-value-could-not-be-deep.md) ·
  [A slow search for huge pages looked like a silent link](huge-pages-looked-like-silence.md) ·
  [A request for huge pages waited for a stranger](huge-pages-waited-for-a-stranger.md)
- **Checkpoints:**
  [A bare axis cut attention heads](bug-a-bare-axis-cut-heads.md) ·
  [The check for cut heads refused a good split of a vision tower](bug-a-vision-tower-was-refused.md) ·
  [A damaged config.json turned off the check for cut heads](a-damaged-config-turned-off-a-check.md) ·
  [An index in a subfolder gave other weights than transformers loads](bug-an-index-in-a-subfolder.md) ·
  [A download with holes loaded as zeros](bug-holes-loaded-as-zeros.md) ·
  [A damaged checkpoint loaded although its list of checksums had its line](checksums-of-a-moved-folder.md) ·
  [Three arguments that were taken wrongly](bug-keep-and-dtype-arguments.md) ·
  [A checkpoint whose path is not UTF-8 could not be loaded](bug-a-path-that-is-not-utf8.md) ·
  [A stalled checkpoint disk held up errors, `restart()` and `close()`](bug-a-stalled-disk-held-up-the-end.md) ·
  [A checkpoint with very many tensors ended a healthy session](bug-many-tensors-looked-like-silence.md) ·
  [A scale became zero](a-scale-that-became-zero.md)

### Fleets

- **Recovery:**
  [A `set_up` that hung stopped recovery, `patience_s` and `close`](hung-set-up-blocked-the-supervisor.md) ·
  [Restarts and `replace()` ignored an edited hosts file](placement-ignored-the-edited-hosts-file.md) ·
  [One host's refusal made a supervisor give up](refusal-ended-the-supervisors-patience.md) ·
  [`Supervisor.close()` in a signal handler hung the program](supervisor-close-in-a-signal-handler.md) ·
  [A supervisor stayed on hosts that could not work together](supervisor-stayed-on-bad-hosts.md) ·
  [An ending was never reported if the supervisor closed first](ending-unreported-at-close.md) ·
  [A preload that hung on one host stopped all recovery](hung-preload-blocked-the-supervisor.md) ·
  [A `set_up` that was only slower than the first ran twice at once](a-slow-set-up-ran-twice-at-once.md) ·
  [With a standby, a supervisor went back and forth between two bad hosts](a-standby-hid-two-bad-hosts.md)
- **Drains and switches:**
  [A drain restarted a session for ever](drain-restarted-for-ever.md) ·
  [A `set_up` that failed blocked a drain](failed-set-up-blocked-a-drain.md) ·
  [No standby was kept while the other hosts were drained or full](no-standby-beside-a-drained-host.md) ·
  [A switch cut off a request that paused for a second](retiring-session-closed-after-a-second.md) ·
  [Work that was killed on a retiring session was reported to nobody](retiring-session-lost-work-in-silence.md) ·
  [Draining two hosts in a row ended the serving session](second-drain-caused-an-outage.md) ·
  [Nobody watched a retired session's exit](a-retired-sessions-exit-was-unwatched.md) ·
  [A drain stopped the serving session, because its successor was slow](a-slow-successor-caused-a-restart.md) ·
  [A request that was older than `retire_timeout_s` was cut after a pause of a second](an-old-request-was-cut-after-a-second.md) ·
  [A drain gave up a healthy session for a host that could not run it](a-drain-restarted-onto-an-unfit-host.md)
- **Agents, names and `status`:**
  [A name lookup could outlast any deadline](bug-a-name-lookup-outlasted-its-deadline.md) ·
  [`oarlock status NAME` showed another session](bug-status-showed-another-session.md) ·
  [An agent could not start with its log on a full disk](bug-a-full-log-disk-stopped-the-agent.md) ·
  [Looking at a stack killed the worker](a-look-at-a-stack.md) ·
  [Looking at a stack killed a worker that was exiting](a-look-killed-an-exiting-worker.md) ·
  [A host that was upgraded but not restarted refused every session](upgraded-host-attracted-sessions.md)
- **TLS and secrets:**
  [By default, whoever could change traffic could run code](bug-traffic-in-the-clear-by-default.md) ·
  [A supervisor never read a changed secret](supervisor-kept-the-old-secret.md) ·
  [A wait for a host kept the old secret](a-wait-for-a-host-kept-the-old-secret.md) ·
  [Under TLS, an agent dropped a session's own connections](bug-a-crowd-of-dials-was-dropped.md) ·
  [Renewing a certificate ended sessions](bug-a-renewal-ended-sessions.md) ·
  [A second authority was not trusted](bug-a-second-authority-was-not-trusted.md) ·
  [A second renewal fell back on the first certificate](a-second-renewal-used-a-stale-certificate.md) ·
  [A stalled certificate folder ended sessions, or hung the controller](a-stalled-certificate-folder.md) ·
  [Writing `ca.crt` in place ended sessions](writing-the-authority-ended-sessions.md) ·
  [A damaged handshake was blamed on the secret, or on a certificate](a-damaged-handshake-blamed-the-secret.md) ·
  [An agent said nothing of a renewal that it could not read](an-unreadable-renewal-went-unnoticed.md)
- **TLS tunnels,** which [are gone](the-owner-of-a-link-encrypts-it.md):
  [A frozen TLS tunnel stopped every later session](frozen-tunnel-was-never-replaced.md) ·
  [A tunnel that ran out of memory was called a failed link](a-tunnel-out-of-memory.md)
- **Limits, and versions of Python:**
  [A hard limit left no descriptor to answer with](a-hard-limit-left-no-descriptor.md) ·
  [No session started under a limit on file size](a-limit-on-file-size.md) ·
  [No room for NumPy](no-room-for-numpy.md) ·
  [Oarlock could not be imported on older conda builds of Python](bug-older-builds-of-python.md) ·
  [Three small faults on Python 3.13 and 3.14](small-faults-on-newer-pythons.md)
- **Preloads,** before [a later rule](only-tested-libraries-are-shared.md) replaced most of these fixes:
  [One session's exit handlers removed another's files](preload-exit-handlers-hit-other-sessions.md) ·
  [A preload served old weights, configuration and paths](preload-served-old-data.md) ·
  [Workers shared a preloaded module's locks and values](preload-shared-memory.md) ·
  [Workers read each other's answers from a preloaded module's pipe](preload-shared-pipes.md) ·
  [Workers drew the same numbers from a preloaded `SeedSequence`](preload-shared-seed-sequence.md) ·
  [One session's preload made a host unhealthy for everybody](bad-preload-took-hosts-out.md) ·
  [A preload that printed was refused when the agent's log was full](preload-failed-on-a-full-log.md) ·
  [A preload's file was not flushed after a fault](preload-file-not-flushed.md) ·
  [A process that a preload detached outlived every generation](preload-left-a-detached-process.md) ·
  [Workers lost a preload's signal handlers](preload-lost-signal-handlers.md) ·
  [A preload's generators lost the states that they were given](preload-reseeded-a-restored-generator.md) ·
  [A preloaded module took every worker for rank 0 of 1](preload-saw-no-rank.md) ·
  [Workers shared a preload's socket pairs and event loops](preload-shared-socket-pairs.md) ·
  [Workers overwrote each other's files in a preload's temporary folder](preload-shared-a-temporary-folder.md) ·
  [A preload's own `gc.freeze` hid its generators](preload-froze-its-generators.md) ·
  [A preload's native threads were lost](preload-left-native-threads.md) ·
  [A preload's redirection of its output was undone](preload-lost-its-redirection.md) ·
  [All of a host's workers held a preload's file lock at once](preload-shared-a-file-lock.md) ·
  [Workers aborted after a preload had used Arrow](preload-replaced-its-pipe-at-a-fork.md) ·
  [A preload that loaded a model was refused](preload-refused-for-a-progress-bar.md) ·
  [A preload's copy of standard output led to the agent's log](preload-copied-its-standard-output.md) ·
  [After a preload, a spawned child could not return a script's class](a-preload-hid-a-scripts-classes.md) ·
  [A lock that a preload found taken was reported as `RLIMIT_NPROC`](a-preloads-lock-was-taken-for-a-limit.md)

### PyTorch and the examples

- **The backend:**
  [A collective in a future's callback was summed with another](a-callback-jumped-the-queue.md) ·
  [A destroyed process group's sums and messages met those of the next](a-destroyed-groups-operations.md) ·
  [A script's own `RANK` and `WORLD_SIZE` were ignored](a-scripts-own-world-size.md) ·
  [`init_process_group` did not wait for the other ranks](init-process-group-did-not-wait.md) ·
  [Ranks that split a `reduce_scatter` differently both succeeded](reduce-scatter-in-other-parts.md) ·
  [`wait_tensor` did not wait for an eager collective](wait-tensor-did-not-wait.md) ·
  [Survivors in DDP's `backward()` died of SIGSEGV](a-failed-future-crashed-ddp.md) ·
  [A failed asynchronous collective was reported as success](an-asynchronous-error-was-dropped.md) ·
  [`batch_isend_irecv` failed with torch 2.14](torch-2-14.md) ·
  [A tensor-parallel layer's output was sent before its sum, and never freed](a-lazy-result-was-sent-unfinished.md) ·
  [Calls that gloo allows, and the backend refused](calls-that-gloo-allows.md) ·
  [`destroy_process_group` returned before the group's sum](destroy-did-not-wait.md) ·
  [In a session, `async_save` ended the generation](async-save-beside-commands.md) ·
  [An `irecv` was filled only by its wait](an-irecv-was-filled-only-by-its-wait.md) ·
  [Another stream took a sum's wait](another-stream-took-a-sums-wait.md) ·
  [A coalescing block's wait returned before its `irecv` had data](a-coalescing-block-forgot-its-messages.md) ·
  [Autograd missed a collective's write to a saved tensor](autograd-missed-a-collectives-write.md) ·
  [An asynchronous reduce-scatter read its input late](a-reduce-scatter-read-its-input-late.md) ·
  [A script's `except RuntimeError` missed a failed collective](a-failed-collective-was-no-runtime-error.md) ·
  [Callbacks that use each other's process groups deadlock](callbacks-on-each-others-groups.md)
- **Compiling and tracing:**
  [`torch.compile` compiled Oarlock's own code](the-compiler-traced-the-backend.md) ·
  [Two copies of a function could not both be compiled](compiling-two-copies-of-a-function.md) ·
  [A decorated `forward` could not be compiled](compiling-a-decorated-forward.md) ·
  [A method with a closure did not compile to one graph beside another stream](one-graph-beside-another-stream.md) ·
  [A traced or exported graph lacked its collectives](a-recorded-graph-lacked-its-collectives.md)
- **`oarlock run`:**
  [A script that failed left its gzip and zip files unreadable](a-failed-script-lost-its-files.md) ·
  [A script was no longer `__main__` at its exit, and its `__file__` was relative](a-scripts-main-module.md) ·
  [A script that had ended, or called `os._exit(0)`, went on running](os-exit-did-not-end-a-script.md) ·
  [SIGTERM and Ctrl-C never reached a script](signals-did-not-reach-scripts.md) ·
  [The exception that failed a job was printed nowhere](a-scripts-own-error-was-hidden.md) ·
  [`--max-restarts` gave up when a host was away for 5 s](restarts-gave-up-on-a-missing-host.md) ·
  [Ctrl-C in DDP's `backward()` became a `RuntimeError`](an-interrupt-in-backward-changed-its-type.md) ·
  [A script that ended by `os.execv` or C's `exit` counts as a lost rank](a-script-that-replaced-itself.md) ·
  [A finished script kept its file locks](a-finished-script-kept-its-locks.md) ·
  [A restart changed `TORCHELASTIC_RUN_ID`](a-restart-changed-the-run-id.md) ·
  [A script's piped input was empty](a-scripts-input-was-empty.md) ·
  [A daemon thread's sum ended the job during its final save](a-daemons-sum-ended-the-final-save.md)
- **Example servers:**
  [The chat server gave a 500 for a stray byte](a-stray-byte-failed-a-chat.md) ·
  [The GPT-2 example served nonsense from a replaced or damaged file](the-gpt2-example-read-stale-offsets.md)

### Since 0.7.0

| Entry | In short |
|---|---|
| [Checking the fixes of 0.8.0](checking-the-fixes-of-0.8.md) | Over half of what the checks of the fixes found were regressions. |
| [Checking the later fixes of 0.8.0](checking-the-later-fixes-of-0.8.md) | Most finds were where two features meet, and fixes again caused half. |
| [Older scripts and the sanitizer, on 0.8.0](older-scripts-and-the-sanitizer-on-0.8.md) | Neither found a new bug. |
| [A swap inside `exclusive` could be served half done](a-change-is-all-or-nothing.md) | Any error in a begun block now ends the generation. |
| [A request got another's value](a-value-keeps-to-its-step.md) | Values carry their step's number, and no gentler rule was sound. |
| [A cancelled request's thread shifted every later answer](a-thread-outlived-its-step.md) | A caller that has outlived its block is refused. |
| [A broken step's value went to the next pipeline](a-broken-step-was-revoked-late.md) | Every caller now looks for broken blocks. |
| [A step that had issued nothing refused later messages](a-step-that-issued-nothing-was-revoked.md) | A block begins only when a call gets its place. |
| [A swap, or a head start, passed for a bad request](only-a-step-can-be-a-bad-request.md) | The program says which it is, by `step()`. |
| [Another stream summed over half a swap](another-stream-summed-over-half-a-swap.md) | The controller gives a partial failure a place in every stream. |
| [An `irecv` that was posted ahead shifted every later request](an-irecv-outlived-its-request.md) | A value is judged when a wait hands it over. |
| [A thread's `send` arrived torn, and its `recv` lost its place](a-threads-message-outlived-its-command.md) | Only a command's own thread skips the queue. |
| [A refusal that a stage caught shifted values, or blocked a sender](a-caught-refusal-shifted-values.md) | A refused command takes no more values. |
| [A later bad request refused an earlier receive from any rank](a-later-failure-refused-an-earlier-receive.md) | A sender that failed afterwards has sent its part. |
| [One step saw two versions of a class](a-class-changed-in-the-middle-of-a-step.md) | A change waits for the step, or its rest is refused. |
| [A sum joined a step of which one part had lost its input](a-withdrawn-input-left-half-a-step.md) | That counts like any failure. |
| [`recover()` hid hangs, and hung on a full store](recover-hid-hangs.md) | Workers now meet in a collective. |
| [A queue of unloadable commands took quadratic time](queued-misses-took-quadratic-time.md) | Workers read ahead for the word that settles them. |
| [A task's own step was refused](a-tasks-own-step-was-refused.md) | It now goes on after the block that started it, unless that broke. |
| [An overtaken `aio` call had its step refused](an-overtaken-call-put-back-an-old-mark.md) | It put back the mark of a class's older version. |
| [A `sync` cleared another stream's unseen swap](a-sync-cleared-another-streams-swap.md) | It now spares the errors that it cannot raise. |
| [An error that was got earlier cleared a later swap's](an-earlier-error-cleared-a-later-swap.md) | Word of it went out behind the news of the swap. |
| [Word of other errors cleared another stream's unseen swap](other-words-cleared-another-streams-swap.md) | Only word of that very failure does now. |
| [A stream that was ordered after a failed swap ran over it](an-ordered-stream-ran-over-half-a-swap.md) | Workers enter their own failures where the streams are ordered. Open without an order. |
| [A bad request whose client had left ended the generation](a-client-that-left-ended-the-generation.md) | The program now has time to get its error by `sync`. |
| [Wrong answers that make the calls of right ones](wrong-answers-that-look-like-right-ones.md) | Open: each has a correct twin that the runtime cannot tell from it. |
| [An `exclusive` block that had ended excused a change in a step](an-ended-exclusive-block-excused-a-change.md) | Only an open block does now. |
| [A session's `recover()` ended another stream's long command](recover-ends-another-streams-long-command.md) | A stream that has had no message needs no meeting. |
| [An expired save kept `recover()` refused](an-expired-save-kept-recover-refused.md) | A save is no stage. |
| [A call that was only waiting had `recover()` refused](a-waiting-call-refused-recover.md) | Others' commands were taken for it. |
| [A warm-up step inside a swap ended the generation](a-warm-up-step-ended-the-generation.md) | It now passes the clients that the swap keeps out. |
| [A split step's refused call left a barrier behind](a-refused-stage-left-a-barrier.md) | It is now refused first. |
| [A waiting swap kept back the step that it needed](a-swap-kept-back-the-step-that-it-needed.md) | It keeps none back for ever. |
| [A swap that had issued nothing ended the generation](a-swap-that-issued-nothing-ended-the-generation.md) | A block begins only when its call has room. |
| [Blocks inside one step shared their values](inner-steps-share-their-values.md) | Every block now has its own number. |
| [A failed call's change landed in a later step](a-failed-calls-change-lands-in-a-step.md) | A new constant now always goes ahead of its call. |
| [A swap that a step started in the background split it](a-steps-background-swap-splits-it.md) | A change is a step's own only if one thread or task opened both. |
| [`copies=2` was confirmed with one copy](two-copies-were-confirmed-with-one.md) | A named number of copies is met, or the save is refused. |
| [A save's own tidying released it](a-saves-tidying-released-it.md) | Tidying is no longer a release. |
| [A stopping agent gave up last copies](a-stopping-agent-gave-up-last-copies.md) | It now waits, and moves last copies first. |
| [One SIGTERM counted as two](one-signal-counted-as-two.md) | Only a later SIGINT stops an agent at once. |
| [A rolling restart lost a wide value](a-rolling-restart-lost-a-wide-value.md) | Every holder knows all of a value's first hosts. |
| [A damaged copy began again from its start](a-damaged-copy-began-again.md) | A copy resumes at the chunk that failed. |
| [A one-way cut made a move crawl, or blocked a repair](a-one-way-cut-made-a-move-crawl.md) | A host that stalls is asked last, and other holders take turns. |
| [A move dropped a renewal or a release](a-move-dropped-a-renewal.md) | A holder repeats the claims before it lets go. |
| [A moved value could not be found](a-moved-value-could-not-be-found.md) | Hosts say where a value went, and a search covers the whole fleet. |
| [A save used an old list of hosts](a-save-used-an-old-list-of-hosts.md) | Each save follows the hosts file. |
| [A pause lost a supervisor's weights](a-pause-lost-a-supervisors-weights.md) | Its claim lasts as long as its connection, and a day past a silence. |
| [A value expired during its restore](a-value-expired-during-its-restore.md) | A restore renews its value until it ends. |
| [Holders kept putting off an expiry](holders-kept-putting-off-an-expiry.md) | A renewal counts once on each holder. |
| [`localhost` meant the wrong host](localhost-meant-the-wrong-host.md) | Loopback is translated wherever it crosses to another machine. |
| [Restores in line blamed a healthy host](restores-in-line-blamed-a-healthy-host.md) | A part that has gone is no fault of its host. |
| [`drain --wait` gave up too soon](a-drains-wait-gave-up-too-soon.md) | It waits through cuts and pauses. |
| [A dropped connection failed a save](a-dropped-connection-failed-a-save.md) | A save begins again if a host hangs up. |
| [A restore's search held up its session's ending](a-search-held-up-an-ending.md) | A restore raises the ending at once. |
| [`status` missed a part that had lost every copy](status-misses-a-lost-part.md) | Each part's holders now look for the next. |
| [Equal parts made all their hosts peers](equal-parts-made-all-hosts-peers.md) | Holders keep in touch in small groups. |
| [A marker's name was guessed, and it became another](a-markers-name-was-guessed.md) | A nearby word, or a variable, passed for its name. |
| [A search that was cut short named a marker](a-search-that-was-cut-short-named-a-marker.md) | The routes that it had found passed for all of them. |
| [A module's marker was restored as a stranger](a-modules-marker-was-restored-as-a-stranger.md) | Only the controller named markers. |
| [A program with no session could not renew a moved value](a-program-with-no-session-could-not-renew.md) | It knew no host that was left. |
| [The suspicions about saved values](the-suspicions-about-saved-values.md) | How each was tried. |
| [A cut that healed host by host lost a supervisor's weights](a-cut-that-healed-host-by-host-lost-weights.md) | A renewal released the long claim, and that news travelled without the short one. |
| [An update during a cut pinned the old weights](an-update-during-a-cut-pinned-old-weights.md) | Their release was forgotten before the cut holder returned. |
| [A busy program's death pinned its weights](a-busy-programs-death-pinned-its-weights.md) | Its connections were reset, which did not pass for a death. |
| [What still ends or pins a saved value](what-still-ends-or-pins-a-saved-value.md) | Open: a renewer with no live host, a day's silence, and a stop of all agents. |
| [`set_up` could not restore a kept value](set-up-could-not-restore-a-kept-value.md) | It asked under a claim that had been released. |
| [An old agent kept a closed supervisor's weights](an-old-agent-kept-released-weights.md) | It took a claim's stand-in for a claim of its own. |
| [A replacement host never got its copy back](a-replacement-host-never-got-its-copy-back.md) | Only the drained host and its successors knew what `--to` had allowed. |
| [A failed save was kept after a cut](a-failed-save-was-kept-after-a-cut.md) | Its release was sent once, into the cut. |
| [A whole value stayed reported as lost](a-whole-value-stayed-reported-as-lost.md) | One missed search forgot where its part had been. |
| [The search for a marker stopped renewals](a-search-for-a-marker-stopped-renewals.md) | It visited all of a script's data. |
| [A stall before a cut lost a supervisor's weights](a-stall-before-a-cut-lost-a-supervisors-weights.md) | Hanging up on a silent agent looked like the program's end. |
| [A marker in a namespace was restored as a stranger](a-marker-in-a-namespace-was-a-stranger.md) | The search for its names entered too few kinds of object. |
| [MiniMax's right rule was refused](minimax-interleaves-its-heads.md) | It was missing from the models that interleave. |
| [A slow lookup passed for a silent holder](a-slow-lookup-passed-for-a-silent-holder.md) | Its time counted against the connection's. |
| [One wrong DNS answer left later saves with one copy](one-wrong-dns-answer-left-one-copy.md) | A generation remembered that two names were one agent. |
| [A tensor's subclass that 0.7.0 saved could not be cut anew](an-old-tensor-subclass-was-not-cut.md) | A new save's refusals were applied to confirmed values. |
| [Old and new classes met in one value of 0.7.0](old-and-new-classes-met-in-one-value.md) | Each class was matched alone. |
| [A restore gave an object a class of another name](a-restore-gave-a-class-of-another-name.md) | Any class that was in the saver's variable was taken. |
| [The save checks excused too much](the-save-checks-excused-too-much.md) | They now follow each copy, and new runs do an operator's work. |
| [Checks that excused too much](checks-that-excused-too-much.md) | A fault now excuses only what it can have caused. Three failures by chance have their causes. |
| [A save's future does not report its session's ending](a-save-outlasts-its-sessions-ending.md) | Open: raising it would throw the save away. |
| [A DNS fault stopped a move](a-dns-fault-stopped-a-move.md) | Spares are known by address as well as by name. |
| [Fused tensors of other names were cut as one](fused-tensors-of-other-names.md) | A name that suggests a fusion needs a rule that says how. |
| [Fused tensors were cut as one, and heads anywhere](fused-tensors-were-cut-as-one.md) | Heads, fusions and whole blocks are checked from one record of each projection. |
| [Scales of unlisted formats, and of other files, were rounded](scales-of-unlisted-formats-were-rounded.md) | A scale is protected without a known layer around it. |
| [Checkpoints that no reader can tell from good ones](checkpoints-that-no-reader-can-tell-from-good-ones.md) | Proofs for damage with no digest, a rule that does not fit its model, and reordered scales. |
| [Restored objects had a stranger's class](restored-objects-had-a-strangers-class.md) | A class is now saved as its name, which closes five bugs. |
| [Another Python's bytecode killed its restorer](another-pythons-bytecode-killed-its-restorer.md) | Parts have a format and a Python, and those of 0.7.0 are surveyed before they are unpickled. |
| [Cutting anew rebuilt a value leaf by leaf](cutting-anew-rebuilt-a-value-leaf-by-leaf.md) | The value is now unpickled around its new slices. |
| [Cutting anew took anything for a slice](cutting-anew-took-anything-for-a-slice.md) | Only plain arrays are cut, under `load_checkpoint`'s checks. |
| [A save on a second stream was three commands](a-save-on-a-second-stream-was-three-commands.md) | It is now one, numbered in one step with a wait on each stream. |
| [A restore expired behind its own commands](a-restore-expired-behind-its-own-commands.md) | They are now admitted as one. |
| [What naming classes and checking cuts broke](what-naming-classes-and-checking-cuts-broke.md) | Nine regressions of those two fixes, found before their release. |
| [A cut text looked whole over HTTP/1.0](a-cut-text-looked-whole-over-http-1-0.md) | The GPT-2 server sends such a client only whole texts. |
| [Four rare uses of torch](four-rare-uses-of-torch.md) | A second rendezvous, tied tensors in one sum, a new hook on a sent module, and `split_group`. |
| [Scripts lost their saves at a stop](scripts-lost-their-saves-at-a-stop.md) | Four ways in which `oarlock run` lost what torchrun keeps. |
| [A script's child was killed without a signal](a-scripts-child-was-killed-unwarned.md) | It gets one, and 30 s, where it would have been killed. Partly open. |
| [A lost relay cost its scripts their saves](a-lost-relay-cost-its-scripts-their-saves.md) | A script signals itself, and the agent, the template and the command wait. |
| [Healthy work that still ends](endings-that-were-left.md) | Open: a thread that outlives its command, and a lack of memory on Kubernetes. |
| [An agent that is PID 1 drops an early SIGTERM](pid-1-drops-an-early-sigterm.md) | Open: the kernel drops it before any of our code runs. |
| [A script failed before its SIGTERM came](a-script-failed-before-its-sigterm.md) | It waits for the signal, or sends its own. |
| [Handlers that can still lose a save](handlers-that-can-still-lose-a-save.md) | Open: a handler beside another stream's sum, and one that calls a helper behind a native call. |
| [Text in bfloat16 after a fault](bfloat16-text-after-a-fault.md) | A fault changes it just as vLLM's own preemption or batching does. |
| [Two wrong limits of the vLLM executor](two-limits-of-the-vllm-executor.md) | The warm-up fits small batches, and lost steps count only when they are in a row. |
| [A thinking budget repeated tokens](a-thinking-budget-repeated-tokens.md) | vLLM's state for a budget is replayed from a request's tokens. |
| [State in vLLM that a request lost, or got from another](vllm-state-that-a-request-lost-or-gained.md) | A logits processor is replayed, and a finished request's budget is cleared. |
| [A logits processor forgot what it had learned from real logits](a-processor-forgot-the-real-logits.md) | The request begins again, and is made to choose the same tokens. |
| [Views of a quantized tensor arrived apart](quantized-views-arrived-apart.md) | Its storage travels as a plain tensor. |
| [A SIGTERM came twice to a script in a native call](a-sigterm-came-twice-in-a-native-call.md) | A native handler notes the first. |
| [A logits processor saw the pieces of a prompt](a-processor-saw-the-pieces-of-a-prompt.md) | It now has a batch of its own. |
| [A grammar stayed ended when its request began again](a-grammar-stayed-ended.md) | A replay gets a new one. |
| [What a script printed without its relay was not counted](output-without-a-relay-was-not-counted.md) | The agent counts it. |
| [A preemption made a processor forget a request](a-preemption-reset-a-processor.md) | That request begins again too. |
| [Two silent caveats of the torch backend](two-silent-caveats-of-the-torch-backend.md) | Open: a failed step's gradients, and a traced barrier. |
| [A successful job killed the compressor that had its results](a-successful-job-killed-its-compressor.md) | It waits 30 s, and names what it kills. |
| [A script waited for the runtime's threads](a-script-waited-for-the-runtimes-threads.md) | `threading` no longer lists them to it. |
| [Where scripts still differ from torchrun](where-scripts-still-differ-from-torchrun.md) | Open, with the reason for each. |
| [One vLLM request failed its neighbours](one-vllm-request-failed-its-neighbours.md) | After two lost steps a request runs alone. |
| [A vLLM server outlived SIGTERM](a-vllm-server-outlived-sigterm.md) | It stops while it loads, and ends its open streams. |
| [A pipeline schedule kept its failed step](a-schedule-kept-its-failed-step.md) | A step that raises clears its losses and receives. |
| [A compiled function failed with no remedy](a-compiled-function-had-no-remedy.md) | The error says to compile in a command. |
| [A chat request lost its limit on waiting](a-chat-request-lost-its-limit.md) | It keeps `--max-wait` until a step of its own has succeeded. |
| [An answer left healthy workers, and failed](an-answer-left-healthy-workers.md) | A chat answer moves only once it holds another replica with its weights. |
| [The examples trusted a file's date](the-examples-trusted-a-files-date.md) | The chat server checks digests at each load, and GPT-2 after any change to a file. |
| [A handler that sets a flag lost its save](a-flag-handler-lost-its-save.md) | The limit on a held signal spares a handler whose code only sets a flag. |
| [A handler saved half of a failed sum](a-handler-saved-half-a-failed-sum.md) | A script with a SIGTERM handler gets a failed collective's tensors back as they were. |
| [Messages of packed dtypes](messages-of-packed-dtypes.md) | `send` and `recv` move dtypes that NumPy lacks as integers. |
| [A refusal in a backward pass](a-refusal-in-a-backward-pass.md) | A sharded model refuses to train until it is reset, and DDP raises the refusal itself. |
| [Selective checkpointing summed twice](selective-checkpointing-summed-twice.md) | Under a dispatch mode, operations go through torch's dispatcher. |
| [A failed update kept its weights](a-failed-update-kept-its-weights.md) | A generator's local variable kept ended generations alive. |
| [A drain during an update stopped all requests](a-drain-during-an-update-stopped-requests.md) | A replica is not retired for a session that an update has yet to reach. |
| [An update raised the previous update's error](an-update-got-the-last-ones-error.md) | A restart's failure to repeat the last update does not fail the next. |
| [`status` said that a serving session had ended](status-called-a-serving-session-ended.md) | It names the hosts that it could not reach. |
| [`replace` returned workers with old code](replace-returned-old-code.md) | Files are read again for any session that can answer a waiting `replace`. |
| [Old weights answered after new ones](old-weights-after-new-ones.md) | An update is shown before any request that holds a session can see it. |
| [A cancelled update killed a request's command](a-cancelled-update-killed-a-command.md) | An update that has not begun on a session leaves it alone, and does not begin on a silent one. |
| [An update succeeded although its command had failed](an-update-succeeded-though-its-command-failed.md) | An update fails with any command whose error `fn` did not catch. |
| [A connection emptied a shared DNS answer](a-connection-emptied-a-dns-answer.md) | `connect` popped addresses from the list that `resolve` keeps and shares among callers. |
| [A nameserver that was down stopped all recovery](a-dead-nameserver-stopped-recovery.md) | A name's last answer stood in only for a slow lookup. |
| [An interrupted `get` said that a key was missing](an-interrupted-get-raised-key-error.md) | Python's `Thread.start` takes any `Exception` for a failed start, and deletes an entry that the new thread may have deleted already. |
| [`status` blamed the controller for a cut host](status-blamed-the-controller.md) | `status` took the earliest ending by each host's own clock. |
| [`status` showed another session](status-showed-another-session.md) | A name that no host knew was tried as part of an id, even while hosts were unreachable. |
| [An error that an update caught stopped every restart](a-caught-error-stopped-every-restart.md) | An earlier fix failed an update for every error of its commands, even one that `fn` had handled. |
| [An update's pool took a request's error](an-updates-pool-took-a-requests-error.md) | A request's thread is one that has been in a `use` block. |
| [An update took a raised error for a caught one](an-update-took-a-raised-error-for-caught.md) | Only a function that the error reached, and that then returned, has caught it. |
| [An `async` update lost its task's error](an-async-update-lost-its-tasks-error.md) | An error counted as caught once a task had got it, though nobody read that task. |
| [An update waited for a thread that it kept out](an-update-waited-for-a-thread-that-it-kept-out.md) | A pool's thread cannot be told from a request's, so the update now fails promptly. |
| [A request's unread error fails an update](an-unread-error-fails-an-update.md) | It may have been half of a swap. |
| [An `async` update failed for an error that it had caught](an-async-update-failed-for-a-caught-error.md) | A coroutine's frame forgets its caller. |
| [A request's `sync` took an update's error](a-requests-sync-took-an-updates-error.md) | On a session that `current()` had never returned, every thread counted as the update's. |
| [A cancelled update went on holding up steps](a-cancelled-update-held-up-steps.md) | Its thread went on asking for the exclusive block, which keeps new steps back. |
| [An update kept a request's released value](an-update-kept-a-requests-value.md) | The update claimed whatever any thread restored meanwhile. |
| [A waiting update hid a hung worker](an-update-hides-a-hung-worker.md) | After 2 s it lets the waiting requests go first, once. |
| [No alert when a session lost its only agent](no-alert-for-a-sessions-only-agent.md) | The controller tells the next generation's agent. |
| [No alert for switches to new hosts](no-alert-for-switches-to-new-hosts.md) | Prometheus's `increase` does not count a series' first value. |
| [News of a failure was overtaken](news-of-a-failure-was-overtaken.md) | Another stream's step answered from half a swap, and the relay's window was only one of four ways. |
| [Processes went back to old certificates](processes-went-back-to-old-certificates.md) | Idle stores and workers remembered the files of their last connection. |
| [A renewal that was dated ahead ended sessions](a-renewal-dated-ahead-ended-sessions.md) | A process now tries a new certificate before it gives up the old one. |
| [A resumed store answered after its generation's end](a-resumed-store-answered-after-its-end.md) | The store needs a lease, as workers do. |
| [Strangers' connections ended a session](strangers-connections-ended-a-session.md) | Shares by address were not enough, since Python cannot hang up as fast as others connect. |
| [A busy survivor lost its files](a-busy-survivor-lost-its-files.md) | Interrupting its command broke off saves, and was undone. Open. |
| [Files lacked their ends after a worker's exit](files-lacked-their-ends-after-an-exit.md) | Three things that the teardown reached too late, or never. |
| [Workers' output was lost, and not counted](output-was-lost-and-not-counted.md) | Short writes behind a wrapper are finished, and a lost host's count cannot be known. |
| [TLS made slow links look silent](tls-made-slow-links-look-silent.md) | Part of a record counted as no bytes, on five kinds of link. |
| [A first message needs its receiver's interpreter](a-first-message-needs-its-receivers-interpreter.md) | A small one goes through the agent. Any other dial is a wait for the worker. |
| [A push to a host that is listed by name](a-push-to-a-named-host.md) | It makes no lookup. No bug. |
| [The kernel's counters cannot time a link to a held reader](the-kernel-cannot-time-a-held-reader.md) | A full socket looks the same on a sound link and a silent one. |
| [A stalled folder blocked a process near its `ulimit -v`](a-stall-blocked-a-process-near-its-limit.md) | A native thread tries the files first. |
| [`close` waited for a worker in a frozen cgroup](close-waited-for-a-frozen-cgroup.md) | Heartbeats go on through the exit. |
| [A link that trickles is never failed](a-link-that-trickles.md) | A least rate would end sound work. Open. |
| [A stream for which a worker has no thread](a-stream-with-no-thread.md) | The others may have run its first command. Open. |
| [The window for replies stalled fetches](the-window-for-replies-stalled-fetches.md) | It now grows to fill its link, and opens when receipts stop. |
| [A put crawled at one host's uplink](a-put-crawled-at-one-hosts-uplink.md) | Values that the controller had seeded were never reviewed. |
| [A handler could save half an array](a-handler-can-save-half-an-array.md) | While a worker has a handler, any failed call puts its array back. |
| [`busy` did not cover another stream's job](busy-does-not-cover-another-streams-job.md) | A command names its helpers before the GIL is taken. |
| [`busy` did not cover a wait for the command's own thread](busy-did-not-cover-a-wait-for-ones-own-thread.md) | A cycle is excused only beside an unfinished thread of the same command. |
| [A command that arrived slowly was no progress](a-slow-command-was-no-progress.md) | A ring wakes nobody for part of a command. |
| [A hang outside a call behind a full queue](a-hang-outside-a-call-behind-a-full-queue.md) | Fetches and frees owe progress too. |
| [A relay's two slow dials failed a start](a-relays-two-dials-failed-a-start.md) | One connection's limit covered three. |
| [A cancelled future was still pending for `wait`](a-cancelled-future-was-pending.md) | The state is set on the callbacks' thread, so that Ctrl-C cannot leave waiters untold. |
| [A copied module's function forgot its attribute](a-copied-function-forgot-its-attribute.md) | [The check for state](a-copied-module-has-no-state.md) reads the code, and saw only `f.name`. |
| [A crashed replica lost its slots](a-crashed-replica-lost-its-slots.md) | The first search left out the shared host, and let go of all held slots as it failed. |
| [A cut during a pending drain ended the service](a-cut-during-a-pending-drain.md) | A service that is down keeps its slots on draining hosts. |
| [A cut gave a service's other slots away](a-cut-gave-away-a-services-slots.md) | A search asked for no place in line if the hosts that answered were too small. |
| [A returning host went to a new session](a-returning-host-went-to-a-new-session.md) | Both searches kept dialling it, and the first to get through won. |
| [A deadline counted the wrong waits](a-deadline-counted-the-wrong-waits.md) | The time before the line was judged by whether the call had been given to a thread. |
| [A deploy gave ranks different versions of a module](a-deploy-gave-ranks-different-imports.md) | Only `preload` compared versions. |
| [One firewalled host stopped a service for good](a-firewalled-host-stopped-a-service.md) | The store gives up on the controller before the controller gives up on the store, and that error names no host. |
| [A first `np.median` ended another stream's sum](a-first-median-ended-a-sum.md) | NumPy imports `numpy.ma` lazily. |
| [A dropped value was finalized ahead of earlier commands](a-free-overtook-earlier-commands.md) | [Frees pass the backlog](frees-pass-the-backlog.md) freed any value once no queued command named it. |
| [A handler's `print` lost its save](a-handlers-print-lost-its-save.md) | A buffered file runs handlers while it holds its lock. |
| [No switch from a host that was silent only to the controller](a-host-silent-only-to-the-controller.md) | The controller's own links can make a session suspect too. |
| [A sent module's lambda mixed two versions' constants](a-lambda-mixed-two-versions-constants.md) | A nameless function's code was compared with the worker's file, but the globals that it brought were not. |
| [A depth's line hid a hung worker](a-line-hid-a-hung-worker.md) | The monitor heard only of withdrawals, and charged them to their own stream, where nothing was running. |
| [A loop that begins during a change's wait](a-loop-that-begins-during-a-changes-wait.md) | The commands to wait for were listed once. |
| [A loop whose class reads a mutable variable cannot be stopped](a-loop-with-a-mutable-variable.md) | Each command that names the class brings a fresh copy of the variable, and so runs alone. |
| [A marker made a handle huge](a-marker-makes-a-handle-huge.md) | [Keeping every name](a-restored-marker-became-another.md) of a marker keeps every cell. |
| [A move kept choosing the starved machine](a-move-chose-the-starved-machine.md) | Hosts were avoided by name, while a standby was refused by its machine. |
| [A worker's new hook replaced a sent one](a-new-hook-replaced-a-sent-one.md) | Torch keys hooks by a counter that starts at 0 in each process. |
| [A new stream overtook a change that waited](a-new-stream-overtook-a-waiting-change.md) | A change began an epoch only if the session had other streams. |
| [A request in flight undid a change](a-request-in-flight-undid-a-change.md) | Attributes have versions, and variables do not. |
| [A restored marker became another marker](a-restored-marker-became-another.md) | The fix that gave a restored value the program's own markers kept only the shortest name of each, and a variable's was shorter than the constant's. |
| [An agent's own sharing of cores made its host look slow](a-share-of-cores-looked-like-a-slow-host.md) | Workers' waits for each other were judged against all of the host's cores, and not the share to which the agent held them. |
| [An object that a class shares arrived as two](a-shared-object-arrived-as-two.md) | A variable got the class's own object only if that was a dict, list or set, and the call named the class. |
| [A split between racks was not routed around](a-split-between-racks.md) | A failed start blames every host that could not reach a store which others did. |
| [A stage outside a step takes its partner's room](a-stage-takes-its-partners-room.md) | The depth counts each command outside a step, and a wait that is no `recv` names no rank. |
| [A command that waited between a step's stages ended the session](a-waiting-command-between-stages.md) | The line held the `recv` behind that command, but the monitor was told to excuse only that command's ranks. |
| [A waiting definition lost its `busy`](a-waiting-definition-lost-its-busy.md) | Only commands took their caller's `busy` to the line's thread. |
| [A withdrawn `aio` call lost its change](a-withdrawn-aio-call-lost-its-change.md) | Whether a constant is new was decided as the call was captured, against the calls that had joined a line. |
| [Fetching a derivative of zero killed its worker](a-zero-tensor-killed-its-worker.md) | Autograd stands for zeros by a tensor whose storage has a size but no memory. |
| [An `aio` call at a full line deadlocked an admitted step](an-aio-call-deadlocked-an-admitted-step.md) | A stream's `aio` calls have one queue. |
| [A finished answer waits behind others' pushes](an-answer-waits-behind-pushes.md) | A fetch is ordered like a command, so it queues behind the `aio` calls that came after its own call. |
| [An expiry waits for another's `exclusive` block](an-expiry-waits-for-a-block.md) | A withdrawn call still needs a place in the line, for its variables and for its revocation of messages, and a block keeps it out. |
| [A value of 0.7.0 did not open if its class had a list of `_fields`](an-old-class-with-a-list-of-fields.md) | The new check of a class's order of fields took any `_fields` for a named tuple's. |
| [A named tuple that 0.7.0 saved kept its stored class](an-old-named-tuple-keeps-its-stored-class.md) | The check of the order of fields missed a tuple that the pickle holds only once. |
| [A value of 0.7.0 did not open with only some of its classes](an-old-class-could-not-refer-to-a-new-one.md) | A stored definition now refers to the program's own classes. |
| [The allocator's arenas passed for a leak](arenas-passed-for-a-leak.md) | Each session's threads take other arenas of glibc's, and each arena keeps 2 or 3 MiB that were freed. |
| [Compiled code kept an earlier call's globals](compiled-code-kept-an-earlier-calls-globals.md) | Our hook guarded a traced function's globals through the very dict that it had when traced. |
| [Expired requests filled the workers' memory](expired-requests-filled-workers-memory.md) | A withdrawal freed its room in the line at once, but a worker drops staged bytes only between commands. |
| [Importing an edited module anew was refused](importing-anew-is-refused.md) | A rank's second import of a file counts as a reload. |
| [A dict of many arrays merged its dtypes](many-arrays-merged-their-dtypes.md) | Such a dict lists each dtype once, and NumPy calls those equal. |
| [One client's leaving cancelled another's result](one-client-cancelled-anothers-result.md) | Only fetches in the line counted as wanting the result, and not those behind `aio` calls. |
| [Queued `aio` sums used half a swap](queued-aio-sums-used-half-a-swap.md) | The word that an error has been seen went behind a depth's line, but ahead of the `aio` calls that were still being pushed. |
| [Small sessions starved `replace` and a drain](small-sessions-starve-a-replacement.md) | A successor keeps its place in line between attempts. |
| [The large runs' faults on one machine](the-large-runs-faults-on-one-machine.md) | What false moves, long steps and failed wide starts looked like with 18 to 72 agents. |
| [Healthy overload on 0.8.0](healthy-overload-on-0.8.md) | Twenty minutes ended no generation and moved no replica. A gap to 0.7.0 did not repeat. |
| [A search gave up while it was finding room](a-search-gave-up-while-it-found-room.md) | It goes on while any of the last 256 hosts had free slots. |
| [What `current()` cannot tell a supervisor](requests-outside-a-block.md) | Why two pauses, an update's pool and a trial's size stay open. |
| [Slow hosts that are not left](slow-hosts-that-are-not-left.md) | Their figures are those of healthy, unequal work. |
| [A new session can pass a recovery](a-new-session-can-pass-a-recovery.md) | An agent orders only those who have reached it. |
| [A service that could no longer fit blocked its hosts](a-service-that-could-not-fit-blocked-its-hosts.md) | It waits for a silent host's return for only 30 s. |
| [Strings of no width arrived as garbage](strings-of-no-width.md) | `np.empty` widens `S0` to `S1`. |
| [Views of one buffer arrived apart](views-arrived-apart.md) | The pickler gave each array a body of its own. |
| [What the fixes of 0.8.0 cost](what-the-fixes-of-0.8-cost.md) | Nothing measurable for `serve`, and more for steps, messages and many views. |
| [A queued dependent's failure refuses another stream](a-queued-dependent-refuses-another-stream.md) | Each error that is got has a number, which orders it with failures on every stream. |
| [The fault runs sent a plain message after a raise](the-fault-runs-sent-a-plain-message-after-a-raise.md) | The refusal was right, so that load now uses `step()`. |
| [A refusal or a failure that reaches only part of a group](a-refusal-that-reaches-part-of-a-group.md) | Open: a collective cannot be called off. |
| [A swap inside a step deadlocked two streams](a-swap-inside-a-step-deadlocked-two-streams.md) | The step's rest needs nothing that waits behind its barrier. |
| [Older bugs of commands that stay open](older-bugs-of-commands-that-stay.md) | Why six were left. |
| [Opening the first depth failed other threads' calls](a-first-depth-failed-other-threads-calls.md) | Streams got their lines one at a time. |
| [A class changed between two passes over a call](a-class-changed-between-two-passes.md) | Ranks got different values of a constant. |
| [Kept compiled code could not `vmap` over a changed global](vmap-of-a-changed-global.md) | A global's integer passed for part of an argument. |
| [A reloaded module's lambda brought new constants to old code](a-reloaded-lambda-met-old-code.md) | Edits were looked for only as a session started. |
| [A stage behind a waiting save was called stuck](a-stage-behind-a-save-was-called-stuck.md) | The excuse for waiting on another line left out a save's marker. |
| [Saves came between a step's stages](saves-came-between-stages.md) | A blocking save now waits for a turn on its value's stream. |
| [Swaps starved a large call, and an `aio` call read its arguments twice](swaps-starved-a-large-call.md) | An overtaken call now captures only its classes again. |
| [Polls that a line kept late were never reported](polls-that-a-line-kept-late.md) | A fetch that leaves its line now counts as late once its place has passed. |
| [A session's first depth forgot what its classes held](a-first-depth-forgot-the-classes.md) | The next change passed for a first value, and so could split a step. |
| [A swap that changed nothing refused an `aio.scatter`](a-swap-refused-an-aio-scatter.md) | Its variables are now captured again and compared, as a call's are. |
| [`exec` made sent modules look edited](exec-made-sent-modules-look-edited.md) | A process keeps its shell's starting time. |
| [A lambda brought another sent module's old constant](a-lambda-brought-another-modules-constant.md) | An edit of any sent module now counts for all. |
| [Disjoint crops passed for overlapping](disjoint-crops-passed-for-overlapping.md) | Groups that bounds suggest are now tested pair by pair. |
| [Overlapping tensors hid a write from autograd](views-hid-a-write-from-autograd.md) | They shared their memory, but not its count of writes. |
| [With a depth, a dropped `Ref` passed waiting commands](a-dropped-ref-passed-a-line.md) | A free now has a place in the line, from the moment that the program drops the `Ref`. |
| [An `aio` call fell out of its `exclusive` block](an-aio-call-fell-out-of-its-block.md) | The block's end now waits for the calls that began in it. |
| [A waiting result hid a hung worker](a-waiting-result-hid-a-hung-worker.md) | Requests that wait for another line's result now count against that line. |
| [A global object that held its class's default was refused](a-global-object-with-its-classs-default-was-refused.md) | The list now arrives as one, at any depth in a variable. |
| [A sent model returned no hidden states](a-sent-model-returned-no-hidden-states.md) | transformers registers a class only when it builds one. |
| [A thread's coroutine failed unseen in an update](a-threads-coroutine-fails-unseen-in-an-update.md) | asyncio read the error to pass it on. |
| [The promises of 0.7.0 in 0.8.0's manual](the-promises-of-0.7-in-0.8.md) | What became of 23 that were weaker, and five more open bugs. |
| [An imported logging function cost a script its save](an-imported-logger-cost-a-script-its-save.md) | A library's function is judged by its name, however it was imported. |
| [A third check of 0.8.0](a-third-check-of-0.8.md) | Fourteen finds, and 31 more in their fixes. |
| [A global that a function had set met newer code](a-configured-global-met-new-code.md) | The comparison of a sent module's globals excused those that its functions assign |
| [A tensor's gradient stayed behind](gradients-stay-behind.md) | Why 0.8.0 left it |
| [A lapsed lease that was not counted](a-lapse-that-was-not-counted.md) | Only the death of the test's paused controller gave those figures |
| [An old lambda brought a hidden constant to new code](an-old-lambda-brings-a-hidden-constant.md) | Closures, defaults, their makers and absent globals are now compared. |
| [An update ignores a task's own unread error](an-update-ignores-a-tasks-own-error.md) | Only Oarlock's unread errors failed an update. |
| [Ordinary programs on 0.9.0](ordinary-programs-on-0.9.md) | Libraries change a script's classes as they use them, and that was refused. |
| [A fourth check of 0.8.0](a-fourth-check-of-0.8.md) | What it found, and the much that it did not cover |
| [Checking the tests that 0.9.0 replaced](checking-the-tests-that-0.9-replaced.md) | Nine cases were weaker. In one, a change of `sys.path` mixed two files of a module. |
| [vLLM's tokens differed on four cores](vllms-tokens-differed-on-four-cores.md) | The test gave the two executors different numbers of threads. |
| [A slow handshake passed for silence](a-slow-handshake-passed-for-silence.md) | A restore gave up a healthy holder that took 2 s to dial. |
| [Old programs on 0.9.0](old-programs-on-0.9.md) | Of 158 that earlier versions got wrong, the new rules refuse 11, and none has regressed. |
| ["No route" is silence](no-route-is-silence.md) | A dial tries again within its limit. Only a refusal is final. |
| [A stalled log stopped an agent](a-stalled-log.md) | A file is always ready to a poll, so a child writes it. |
| [`busy` did not cover a thread that was new](busy-and-new-threads.md) | Four gaps, from a thread's start to its exit |
| [Where the main job's time goes](where-the-main-job-goes.md) | Each phase at full size, beside its limit |
| [A short outage costs its length](a-short-outage-costs-its-length.md) | A timeout that is raised before it comes makes TCP send again on time. |
| [A step is issued whole](steps-are-issued-whole.md) | One native call numbers it as its block ends, so nothing waits for an open step. |
| [One thread reads for all sessions](one-thread-for-io.md) | With native steps and fetches, and a watcher for a tenant that blocks it |
| [Requests at 32 replicas](requests-at-32-replicas.md) | A thread that needs no GIL makes a busy controller's small writes. The rest is evenly spread Python. |
| [Where a request goes](where-a-request-goes.md) | With 32 replicas the GIL is hardly ever free, and the event loop alone takes more than the target allows. Four trials gained too little. |
| [A small `aio` value took a thread](a-small-aio-value-took-a-thread.md) | It is issued on the event loop, in under half the time. It also has the other gaps between a call and its namesakes. |
| [Saves across a real loss of power](a-real-loss-of-power.md) | Three hosts drop their unsynced writes at once |
| [A review of the tests that changed with whole steps](tests-that-changed-with-whole-steps.md) | What they had lost, and what their old workloads found |
| [A damaged renewal blamed the controller](a-damaged-renewal-blamed-the-controller.md) | The agent took any loss of that connection for its death. |
| [The targets, after the first speed work](rows-after-the-first-speed-work.md) | Every run beside Intel MPI, and recovery at full size. On the rack, a spare host can read the checkpoint past its link. |
| [A second check of 0.9.0](a-second-check-of-0.9.md) | Recovery and durability gained much, and `serve` little. |
| [Threads left ranks with two versions](threads-left-ranks-with-two-versions.md) | A call for some ranks and its definition now have the same bytes, and are numbered together. |
| [Threads left ranks with two versions](threads-left-ranks-with-two-versions.md) | One race is fixed, and a wrong answer is still open. |
| [A record outlives the controller](a-record-in-a-folder.md) | The first run of an update writes it, and a program serves whatever the record says. |
| [A starved controller needed two turns for everything](a-starved-controller-needed-two-turns.md) | For a heartbeat, and for the store's lease |
| [`serve` between two machines](serve-between-two-machines.md) | Stripes grow with a link's delay, so it sends as few packets as bare sockets. Its p99 is still 1.6 times theirs. |
| [Two figures that seemed worse](two-figures-that-seemed-worse.md) | On a quiet machine, restores and the store are within 10% of 0.8.0. |
| [Several programs share a record in etcd](a-record-in-etcd.md) | Agents, and not a lease, say which programs are live, so all serve on without etcd. |
| [A checksum read its source twice](a-checksum-read-its-source-twice.md) | From a review of new native code and changed tests. One test has its bound back. |
| [A third check of 0.9.0](a-third-check-of-0.9.md) | The record is built, and `serve` matches Intel MPI's steps but not its p99. |
| [Rare failures of 0.9.0](rare-failures-of-0.9.md) | Ports that repeat, races in tests, and switches on a stall. Sleeping between a test's lines finds more than repeats do. |
| [The closing record of 0.9.0](the-closing-record-of-0.9.md) | With TLS, 64 workers, 2 GB shards, 512 MB sums and pauses of 30 s: no wrong answer, loss or hang. Two errors came late. |
| [The store's fence stopped the heartbeat](the-fence-stopped-the-heartbeat.md) | Why a crowded core failed CI twice: a close passed for a fault, and waiting workers starved their store. |
| [A newcomer reads the manual of 0.9.0](a-newcomer-reads-the-manual-of-0.9.md) | A service from the manual alone outlived a worker, a host and its controller. |
| [A review of the last tests of 0.9.0](a-review-of-the-last-tests-of-0.9.md) | One lost check is restored. |
| [A fourth check of 0.9.0](a-fourth-check-of-0.9.md) | Where the release stands against its targets, and what is in the way. |
