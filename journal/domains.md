# Domains, and one ranking for placement

**Problem.** A second copy went to the next host in the list, which is usually in the same rack. With 48 agents in racks of 8, killing one rack lost 10 of 48 values. Sessions took whichever hosts answered first, so one of 8 hosts spanned about 5 of the 6 racks.

**Result,** with the same check: 48 sessions of 1 to 8 hosts each save a value, and then 8 adjacent agents are killed.

| | Values lost | Racks under a session of 2, 4 and 8 hosts |
|---|---|---|
| 0.8.0 | 10 of 48 | Chance |
| No names: the farthest host in the list | 0 of 48, and none by any other rack | 1.7, 3.4, 4.8 |
| `--domain` | 0 of 48, and none by any other rack | 1, 1, 1 |

So distance alone saves the values, and only names help sessions.

## One ranking

The preferences were spread over `_plan`, `_doubts`, `_drop_surplus_offers` and `fewest_hosts`, and mixed with when to stop looking. `ranking.py` now has their order and no I/O, and the search only decides whether a better plan is worth waiting for. With no names every host is in one nameless domain, so the plans are as before.

Keeping away from a related session's domain comes before staying in one. A standby that spans two other racks survives its replica's rack, and one that fits beside the replica does not.

## Who knows a domain

An agent gives it in the handshake's answer, so reservations, saves and repairs all learn it with no message of their own. A hosts file overrides it, and a save passes those names to its holders, since repairs have no controller.

- **A search** asks 16 random hosts of perhaps thousands, which rarely fill a rack. So later batches ask the domain's other hosts: those named in the file or met before, and else the list's 8 neighbours on each side. In a simulated fleet of 1,000, each of 12 sessions got one rack in under 100 dials.
- **A save** may not have met the host that it wants. It asks first, at the cost of one round trip for each new host, and only if its own host has a domain.

## Options that were not built

| Option | Why not |
|---|---|
| Adjacent hosts for a session, with no names | Its standby would be adjacent too, which is worse than chance. A dead rack would also swallow a whole first batch. |
| A host refuses a copy that is in the wrong domain | Two places would hold the rule, and agents of 0.8.0 would not refuse. |
| Fail a save if no other domain answers | In a fleet of two racks, losing one would stop all saves. The copy goes to the same domain, and the holders add one elsewhere once they can. |
| The sites in `Terms` | Handles pickle that, so 0.8.0 could no longer read them. |

## A wrong guess

Hosts that had failed in the last minute first ranked below everything, as in 0.8.0. A check that restarted one rack's agents then found that, for a minute after, saves kept both copies in the other rack, and lost one by killing that rack at once. A refused dial costs nothing to repeat. Now only a slow failure outranks the domain, and a silent host and 8 of its domain are asked again in the background until they answer. Each further timeout at first moved a host's time of silence on, past the answers of its healthy neighbours, so they passed for lost again. A repeated test found that in two runs of three.

## Open

Sessions that had to share or span domains do not move when room returns. A standby is not preferred for its domain at a switch.
