# "No route" is silence

## The problem

An independent check of 0.8.0 took all routes away for one second, as a link flap does. Open links outlasted it, and the manual gives a new connection 6.5 s.
But a large argument in that second ended the generation, because its dial took "No route to host" as final.

## The rule

A refusal comes from the far host, and says that nobody listens. "No route" comes from this host or a router, and says nothing about the far end.
So a dial treats it as silence: it tries again every 0.1 s, within the limit that it has for a silent host. That covers unreachable hosts and networks, a device that is down, and a blackhole route, which gives `EINVAL`.
No limit changed, so a dead host gives its error when a silent one does. A timeout that the dialler raises itself names the missing route. One that the monitor raises does not.

There are two ways to dial, and both have the rule: `connect` blocks, and `_Connecting` runs on a loop, for saves, restores and repairs.
The second used to learn of a failure from the handshake's first read, which had lost the error's number. It now waits for the first byte itself, under one watchdog for all tries.

## Options

- **Only for a running generation's dials,** beside the tries after a hangup in `dial`. Rejected unbuilt: a save, a restore or a start in that second would still fail, and those pauses add up to their own limit and not the caller's.
- **For every dial.** Chosen. The cost is that a host with no route for good now takes as long to give up on as a silent one, where it took no time: 3 s in `oarlock status`, for one.
- **A name with several addresses** is not tried again once one of them has refused. Otherwise a dead agent's name, on a host with no IPv6 route, would take the whole limit.

A firewall's `prohibit` (`EACCES`, `EPERM`) stays final, since somebody chose it. The tests use routes on the dialling host. A router's ICMP message takes the same branch, but was not tested.
