# A renewal that reaches nobody

**The problem.** After `drain --to`, every host in a handle may have gone. A program that lists none of the new ones got False from `renew`, as for a value that has ended, and the live value then expired. [An audit of the manual's caveats](what-still-ends-or-pins-a-saved-value.md), by a model, found it.

**The rule.** If a part is missing and a host that may know of it did not answer, `renew` raises `Unavailable`, and says where to list new hosts. False means that a holder knows of its release, or that every host which the handle leads to has answered.

| Option | Outcome |
|---|---|
| The first trial: raise if any host that was asked failed | It raises for a value that is known to be released. It also failed a new test, in one run of four: a sweep of the program's lists passes on each host that refuses a connection. So one dead agent anywhere in the fleet would make every expired value a doubt. |
| **Count only the handle's hosts, its spares, and hosts that those name** | Chosen. |
| Never give False | Not built. It is the simplest rule, but breaks every program that tests the result. |
| Give False only on a holder's word that the value ended | Not built. Holders forget, so the same lost value would give False at first and raise later. |

One gap is left. An agent that has just restarted has no signposts until the holders put them back, which they try every second. A renewal then can give False for a moved value. The value is not harmed, and the next renewal finds it.

**Why the value cannot be kept.** Take two programs that each unpickle the handle after its last named host has gone. One renews on time, and the other has exited. The first has no address that answers, and the holders have none of its, since it is new.
So the holders receive the same bytes in both cases, namely none. They must free the value in the second case, or `ttl_s` means nothing for any value that was ever drained. So they free it in the first too.
Only a fixed address could join the two, and the hosts file and `OARLOCK_HOSTS` are just that. torchrun and MPI keep no values, and likewise cannot reach a rendezvous or a port whose address they were not given.
