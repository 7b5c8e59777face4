# Finer points of saved values, agents and fleets

The manual says what a user must know. These details held in 0.9.0 too, but they describe how Oarlock works inside, or cases whose error says what to do.

## Saved values

- **Handles.** A pickled `Saved` takes a few hundred bytes, about 100 more for each rank, and 8 KiB for each GiB. An `axis` adds 5 bytes or less for each item, and a few hundred for each kind of cut.
- **Formats.** Handles and parts name their format. Each release opens all earlier ones, and raises `ValueError` for a later one. Values of 0.7.0 also hold their classes' code, which serves wherever the program's classes and markers cannot safely replace it. Their `restore` waits for the stream's earlier commands.
- **Order.** A save is ordered like a fetch, and joins no step. A restore takes its place in its stream only once every worker has verified its bytes.
- **Where copies go.** Further copies go to other domains, and to hosts far away in the session's list, as its hosts file is at the save. If no other domain can take one, it stays in the same, and agents add a copy once another can. An unreachable host does not lower `copies`. A draining host takes a new save's copy only if no other can, and a drain waits for a host that is only out of reach.
- **Cutting.** Arrays that share memory must have the very same elements, and be split alike. A quantized layer cannot be cut if its shapes do not show its blocks, if ranks share a block, or if it has a `g_idx` or `weight_shape`. A host reads the whole of each part that its workers need any of.
- **Classes that a function defined** must be alive in the controller at the save, and then last as long as that program. Any other program must have just one class of that name, in all or in the variables that held it. If others have its name, the save is refused when the script's variables hold over about 500,000 items or 40,000 objects.
- **Sources.** A large value that `set_up` restores can come from any replica that still has it. After `drain --to`, the drained host and the 8 spares say where a value is, even after a restart. A search of a program's hosts uses their hosts files as they are then.
- **Holders that return.** Agents pass renewals and releases on to a holder that missed them. A released value that came back from a backup goes within seconds of the return of a host that knows of the release. A holder that returns after the others have let a value expire keeps it for the time that it had left. One that returns empty can take copies that are still missing.
- **Stopping.** An agent moves last copies first, serves them while it waits, and logs why it waits. A durable copy that it gives up stays on its disk.
- **Checks.** Each agent checks up to 100 values a second for a part that no reachable host has, if 0.8.0 or later saved them. Parts of up to 2 MiB share one descriptor.

## Agents

- **The log** has each generation's start and ending. If it stalls, the agent goes on, and a later line counts those that it skipped.
- **State folders.** If the folder is another agent's or user's, or has other files, the agent exits if it was named with `--state-dir`, and otherwise runs as if it could not be written. At a later format it exits, and leaves the folder as it is. The folders of `local_fleet` and `oarlock up` are temporary.
- **Limits.** The last 16 descriptors let processes answer at the limit. An agent that cannot start a process tries again every second, and `oarlock status`, `/healthz` and `FleetFull` give the reason. A supervisor returns to such a host, or to one that refused it, when the others will not do.
- **Templates.** Workers fork from a process that has imported Oarlock, NumPy and any shared libraries. The agent keeps one for each combination of `python`, `env` and those libraries in use, and four idle ones. It replaces one when a file that it loaded has changed, or a module that it looked for has come or gone.
- **An import is not shared** if it runs code from outside `site-packages`, reads a rank's variable, or leaves a thread or an open file.
- **Cores.** Where workers outnumber their cores, consecutive ranks share one, and the first of them reduces and sends for the rest. This follows changes of affinity. Workers move off a core that another program keeps busy.
- **Spinning.** Under a busy hypervisor, workers also spin for 100 ms inside a collective, and after any command if cores are to spare. They do not spin between steps if a quota has no core to spare. If they outnumber the quota, or the container was throttled in the last minute, a wait sleeps after 20 µs. Longer spins share a sixteenth of the quota in each session.
- **The Kubernetes pod** runs as a user who is not root. Its commands and probes are tested outside a cluster.
