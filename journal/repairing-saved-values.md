# Who makes a lost copy again

## The problem

A save on two hosts survives one loss. With nothing to make the copy again, a second loss an hour later destroys it, and a rolling upgrade destroys every value.
The saver may be dead by then, and a `Saved` is immutable, so it cannot be told of a new place.

## Options

None but the chosen ones was built.

| Question | Option | Verdict |
|---|---|---|
| Who repairs | The controller | A value must outlive it. |
| | A directory for the fleet | It would be the only shared service, and would need copies of its own. |
| | The holders | Chosen. They know each other, and have the bytes. |
| When | Each holder asks about every value regularly | 100,000 values would cost that many messages in each period, with nothing wrong. |
| | One watched connection for each peer, and a check when it or a hold changes | Chosen. An idle host pays only for pings. |
| Where | Any host with room | Nobody could find it in a fleet of 1,000. |
| | The first hosts, or 8 spares that the save fixed | Chosen. `drain --to` adds hosts that did not exist then. |
| A host returns | Drop the surplus copy | Two hosts could each drop theirs, trusting the other. |
| | Keep it | Chosen. It costs memory until the release, and spares the next repair. |

One check does everything: it passes on renewals and releases, finds missing copies, and moves a draining host's. A drain only changes which copies count.
Claims travel as seconds left, since clocks differ. Taking the later of two expiries would add each message's delay for ever, so differences under 0.25 s are ignored.
Holds and shard servers now answer agents of any version. Otherwise the last old host of an upgrade would have nowhere to put its values.

## Figures

Four agents on loopback, without TLS, on a 32-core machine whose load average was 40 to 90. They are single runs, and show only the order of size.

| On the host | After SIGKILL, with about 4 s of waiting | `drain --wait` | SIGTERM |
|---|---|---|---|
| 4 values of 256 MiB | 8.4 s | 4.6 s | 3.5 s |
| 100,000 of 1 KiB | 64 s, and 77 s in another run | 112 s | 111 s |

An agent answered `status` within 0.9 s during those repairs. Small values are bound by Python's work for each message, and batching them was not tried.

The check after each save is not free. For a 1 KiB save, two agents together took 839, 778 and 682 µs of processor time without checks, and 903, 854 and 910 µs with them, run alternately.
Saves a second were within the noise: 1,140 to 1,409 without, and 1,224 to 1,303 with.

## Wrong guesses

- **That a stopping agent needs at most 80 s.** The limit was to fit systemd's default. With 100,000 values it would have left over a quarter unmoved. Now only lack of room, or a second signal, ends the move.
- **That a silent holder can be forgotten once its copy is replaced.** Seed 2000021 stopped A while B was frozen, and 4 MB outlasted every release. As the record suggests, A moved its values to C and D. B thawed, knew only A, and filled A's successor.
  A release then found every part on A and B, and looked no further. Now a holder is forgotten only when it says that it has no copy, and new copies inherit it.
- **That a search which asks every possible host finds a live copy.** A copy can move from a host that answers late to one that answered early. A search that fails now asks once more. This came from reading, not from a run.
- **That a restore's retry reads from every holder.** It began as soon as one had answered, so holders were given up one after another. Seed 2000044 cut the reader off from both, and `Unavailable` took 10.8 s.
  A retry now waits 0.25 s for the others, and hosts that fail together share one wait.
- **That 3 s in which every value lacks a copy means that there is no room.** With two hosts, one got SIGTERM while the other restarted. It began to copy a second later, and exited in the middle.
  On an 80 Mbit link that lost the last copy of one 64 MiB value, and of 58 of 64 small ones. Now any new copy restarts the 3 s, and a check that began within them is waited for.
- **That another holder makes a part safe.** Two holders that stopped together each passed over a draining host. Now only a holder that stays counts.
- **That a repair's copy is always confirmed, or goes with its connection.** One that expired on the way got no claim, on a connection that other values kept open. It stayed for good, and blocked that host's drain. Now it is freed.
- **That any copy can answer for a release.** In 5,347 saves under rolling drains, one outlived its release. An unconfirmed copy, which knows no other holder, could end the search. Now it does not count.
- **That one release frees a failed save.** An agent that was paused for 11 s missed it, and kept the offer while the session ran. Now the controller asks until it answers.

## The checker was wrong three times

It demanded a value whose only copy had been killed in an earlier round. It did not count a frozen agent as a fault. And it demanded a restore from workers that were cut off from every other host.
