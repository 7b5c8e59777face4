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

## Supervisors

- **A silent host.** Silence to the controller alone is enough, and a shadow takes over only if it is not silent too. The next session starts in the other hosts' own slots, and on one with room for the silent host's ranks. An update waits for a silent session until it answers or ends. `is_serving` is false for a session that has ended or been switched from, or is silent while another replica is not.
- **A drain** goes one replica at a time. If only the drained ranks fit elsewhere, the supervisor uses the shadow's place, or restarts once the new hosts have loaded its interpreter and `preload`. If nothing fits, it keeps trying. While nothing serves, it keeps its slots on the draining host. If the restart fails on its new hosts, it logs that, returns, and tries those again after 2 minutes, doubling up to 30.
- **Failing hosts.** It returns to the least blamed hosts when others will not do. While it holds no slots, it reads the secret again.
- **A `set_up` or `on_failure` seems to hang** after 5 s and twice the longest set-up so far. A restart's `set_up` also runs alone for half of `patience_s`, while its session lives. Otherwise `on_failure` runs one call at a time, and only replicas are set up side by side. A `set_up` that outlasts `patience_s` loses its session if a restart or a move needs the room, and the next gets twice as long.
- **A `preload` seems to hang** after 5 s and twice the longest import so far. It is given up if a restart, a move or a report is waiting, and each further try gets twice as long.
- **Replicas** each serve as soon as they are ready, and close together. One under suspicion gets trial requests of any key, and few unless its failures are rare.
- **Shadows** are where their replicas are, whatever the hosts file now says, and are the first that Linux kills. Pausing one needs no privileges, and an old session's exit gives way likewise, for up to 0.5 s. `on_failure` gets the failures that it would get for a standby, and the rest are logged.
- **Updates.** A coroutine function gets an event loop of its own, and a coroutine or task that it returns is awaited. With no memory for a second session, a lone replica's update tries again once the long blocks have ended.
- **Slow hosts.** Where other programs crowd most of a session's hosts, one must get under a quarter of the others' share, or have a peer whose packets do not queue at all. If the two ends of a link cannot be told apart, both are named, and left. A starved session never moves to a host whose hypervisor takes over 30%. A session on one host switches only if the new hosts have spare cores, or clearer links. The delay between moves resets once no host has been slow for 10 minutes. At most a tenth of the hosts are avoided, or one session's if that is more.

## Placement

- **Names.** A slow DNS lookup does not count against a host. After 0.5 s, or while the nameservers are down, the name's last answer is used, if this process has had one. A name's addresses are tried within a quarter of a second of each other, and the session stays with the first that answers. A link-local IPv6 address with no zone is tried on every interface. `10.0.0.010`, `0xa.0.0.1` and `10.1` are refused, because the C library reads them as other addresses.
- **Hosts files.** `n1:8` is refused, because MPICH means 8 slots by it. Of `slots` and `max_slots` the smaller holds, and neither adds to the agent's slots. A host that is listed twice counts once, and must have the same options both times. At a restart, ranks that the file no longer allows where they are move as a lost host's do.
- **A hypervisor's share** is that of the host's last busy time, within 10 minutes.
- **The line.** A session waits at the hosts where it found slots, and at up to 16 full ones. One process's recoveries wait at up to 256 more between them. New sessions are ordered by their controllers' clocks. A supervisor keeps its place between attempts, until 30 s have brought it no more slots. The extra 6 s apply if enough slots are free and those ahead are still taking theirs. While a recovery waits, a program that has found a host dead or silent leaves that host to it for 12 s.
- **A search** begins with 16 hosts, or for a further replica with 3 where it has seen room. While it waits, it asks about 150 more each second. It can take 6 s longer if most hosts have not answered, or any in a fleet of under 256. It goes on while any of the last 256 new hosts has had free slots, and a busy controller takes as long as it needs to hear 128 hosts.
- **One process's searches** take turns, four at a time, with at most 256 connections being opened, and share what they learn. In a list of over 64 hosts, five agents, chosen by their names, keep hints of freed slots. If those are lost, searches only ask more hosts.

## Records

- A record of a later format raises `Refused`, and is left as it is. So does an update if the record was deleted, or replaced by an older one, while its program ran.
- While a recorded function is missing, a lone program's `replace()` is recorded too, and then raises.
- A clean `close` frees a program's slots at once. Sessions of other names see the slots that hosts keep as set aside.
