# A confirmed save is on disk

**Problem.** Agents kept saved values only in memory. Killing them all lost every value, such as weights that a trainer had just published, and a restarted agent forgot its drain.

## The disk is a copy of memory

Values are still served from sealed memory files, and the disk is only written, and read at a start. So restores, the shard server and the quota did not change, and a stalled disk cannot hold up a read. The cost is that a value must fit in memory, and comes back only at the speed of reading it.

An agent has no threads, since it forks. A child, the *keeper*, has them, and does all the I/O. It decides nothing, so a new one can replace it: the agent then writes all its records again, and any file that has gone.

| Choice | Other option | Why |
|---|---|---|
| A file for each part, and a log of checksummed lines | SQLite | One flipped bit costs one line or one part, where it can cost SQLite a whole table. Its writes are also out of a test's sight. Not timed. |
| One record for a save, with its hold and its releases | Events | No order between two records can matter, and a replay is a dictionary. One commit carries all that have changed. |
| A file's name ends in a random number | Only the content's name | A removal can never meet a later write of the same bytes, so parts need no ordering. Equal parts still share a file. |
| The first commit writes the log anew | Appending to what was found | A torn tail, and a failed `fsync`, need no case of their own. |
| `O_DIRECT` from the memory file | Buffered writes | `dd` of 1 GiB with `fsync` took 0.45 and 2.7 s buffered, and 0.48 and 0.50 s direct. It also keeps a second copy out of a container's memory. |
| A copy's chunks are written as they are verified | Writing it when whole | The link and the disk overlap. The saver's own host writes meanwhile, and a last round, `Flush`, waits for it. |

## Coming back

A returning hold stays outside the table of holds until its parts are verified and its hosts have been asked. So expiry, repairs and moves need not know of it.

- **It asks its spares too,** and not only the holders that it knew. A lone holder has no others, and a release that missed it reached only the spares. So a host records a release even of a value that it never had.
- **Releases of durable saves last for good,** up to 250,000. An old backup can return at any time.
- **Hosts that did not answer are asked until they do,** at most every 5 s, and only while the value lives. The cost follows a value's hosts, and not the fleet.
- **An expiry is not recorded as a release.** A holder that was cut off from renewals expires a value that lives elsewhere, and its word would free that. So a holder that returns late keeps an expired value for the time that it had left.
- **The folder has a clock** that runs only with its agent, and is written every 5 s while it holds values. Two holders of one renewal take the shorter time.

## The default folder

Its name has the machine, since homes are shared, and the address. It also has a digest of the secret: a fleet that is started anew on the same addresses, as a job or a benchmark is, would otherwise inherit the last one's drain and values. The cost is that a change of secret needs `--state-dir`.
The first name gave one folder to two agents that listened on `0.0.0.0:7420` in separate network namespaces. The second refused durable copies, and a test of a stop then waited for ever. The name now has the namespace's address.

A stopping agent still waits with a last copy, though that is on its disk. It cannot know whether the disk will come back.
At first it also deleted a second copy for which it had found no place, as it had always dropped one from memory. A check that rebooted one of two hosts and lost the other then lost the value, with a sound disk. Such a copy now stays in the folder.
The same check restarted agents on read-only disks. They could not take the lock, and so said that intact values had gone. They now serve them, and an agent that cannot read its folder says so, and not that it lacks a value.

## How it is tested

`test_power_cuts.py` records, before each write, sync, rename and removal of a real agent, what a loss of power would leave: once with only synced data, and once with a seeded, torn choice of the rest. A new folder reader starts on each, and must have every save and release that the client had heard of by then.
Taking out any one of the six syncs makes it fail.
The chaos runs of saves empty an agent's folder when it returns. 14 of their seeds also passed with the folders kept.
`chaos/power_loss.py` is for real machines. With SIGKILL of three agents under load, three runs kept all 276 confirmed values, and brought back none of 258 released ones.

## Speed

The aim is a large save within 1.25 times the slower of its link and a bare write with `fsync`. `benchmarks/saved.py` compares them. These are of one worker and 512 MiB under TLS, on two hosts of **one core each** that share a disk, while other programs kept most of the machine busy. In ms, the median and range of three rounds:

| Link | Copies | Limit | Durable | Ratio | In memory |
|---|---|---|---|---|---|
| Unlimited | 1 | 296 (202-330), the write | 245 (220-287) | 0.83 | 195 (126-308) |
| 2 Gbit/s, unused | 1 | 213 (197-325), the write | 476 (364-551) | 2.2 | 194 (177-328) |
| Unlimited | 2 | 629 (617-739), both writes | 689 (649-981) | 1.10 | 779 (743-1,308) |
| 2 Gbit/s | 2 | 2,147, the link | 2,677 (2,481-2,859) | 1.25 | 2,753 (2,699-2,823) |

The first two rows are the same case, so they show the noise. Two further runs, with about 100 runnable threads on the machine's 32 cores, gave 0.96 and 1.8 for one copy, and 1.7 and 5.7 for two.

With two copies the disk hides behind the link: a durable save took no longer than one in memory. What is left is the worker's own copy, about 190 ms on one core, which ends before any write or transfer begins. With one copy and a disk as quick as that core, it doubles the time. Offering chunks as the worker makes them would hide it. **The aim has not been shown on a quiet machine, or with more cores.**

| Small values | 0.8.0 | `durable=False` | Durable |
|---|---|---|---|
| Saving 1,000 of 180 KiB, one copy, in ms, three runs | 769, 612, 741 | 809, 679, 655 | 1,404, 1,545, 1,689 |

Two agents with 10,000 values each had them all back 11 s after they were started, on that busy machine. While idle they took 5 to 7 ms of processor time a second, and one with no values took 3.

## With more cores

`oarlock bench save` is now the case. Four workers saved 1 GiB under TLS, on hosts of 8 cores with links of 10 Gbit/s and one disk. That machine's own host was busy: its cores waited 57 s in 86. Medians of two rounds:

| Copies | Limit, s | Durable | Ratio | In memory | Restore on the other host |
|---|---|---|---|---|---|
| 1 | 0.40, the write | 0.46 | 1.17 | 0.12 | 1.06 |
| 2 | 0.94, the link | 1.41 | 1.50 | 1.21 | 0.04 |

On four crowded cores with 512 MiB at 3 Gbit/s, the ratios were 1.26 and 1.17. A timeline of its rounds showed no wait but the workers' copy, and then the link or the write: with two copies, the last sync and the confirmation took under 10 ms together.
That copy takes 0.09 s a GiB on 8 quiet cores, so I expected about 1.15.

**On a quiet host the aim is met,** with no change to the path. Three runs of three rounds each, in which the cores waited for 0.1 to 0.6 s in 100:

| Copies | Limit, s | Durable, s | Ratio |
|---|---|---|---|
| 1 | 0.333, 0.315, 0.312, the write | 0.376, 0.373, 0.337 | 1.13, 1.19, 1.08 |
| 2 | 0.921, 0.910, 0.905, the link | 1.107, 1.101, 1.057 | 1.20, 1.21, 1.17 |

**Caches in memory are no slower than on 0.8.0.** The two took turns on that machine, with TLS and no limit on the link. Each page has 180 KiB on each of four workers, as a stand-in for the chat server's, which was not itself run.
The figures are ms for a page, in three runs. During 0.8.0's first the cores waited for 12 s. All but the last two rows are medians of five rounds, with two copies.

| `durable=False` | 0.8.0 | Now |
|---|---|---|
| Saving 300 at once | 4.26, 3.93, 3.19 | 3.96, 3.63, 3.30 |
| Restoring those | 3.27, 3.03, 2.83 | 3.20, 2.98, 2.86 |
| Saving one at a time | 9.25, 7.68, 6.68 | 7.47, 6.84, 6.47 |
| Restoring those | 7.00, 6.40, 5.11 | 5.81, 5.70, 5.51 |
| Saving 1,000 at once, with one copy | 1.42, 1.28, 1.03 | 1.06, 1.48, 1.05 |
| Restoring those | 4.67, 2.91, 2.74 | 3.07, 3.26, 2.67 |

One pair of runs on three cores, beside a test suite, had the new code about a fifth slower in each of the first four rows. Its rounds varied by a factor of 1.5 to 4, and it was not repeated.

With no limit on the link and a quiet host, in s, for three rounds of one run after a first:

| `durable=False` | 0.8.0 | Now | With `sending-from-a-mapping.patch` |
|---|---|---|---|
| One copy | 0.078 to 0.084 | 0.074 to 0.099 | 0.074 to 0.078 |
| Two copies | 0.40 to 0.43 | 0.42 to 0.45 | 0.43 to 0.46 |
| A restore over the link | 0.30 to 0.33 | 0.35 to 0.36 | 0.32 to 0.33 |

So saves are within 5% of 0.8.0. That restore seemed 14% slower, but [alternating runs show no loss](two-figures-that-seemed-worse.md), and no gain from the patch.
With [huge pages in runs](filling-the-link.md#wrong-guesses-and-what-lost), two copies took 0.46 to 0.52 s on another machine, where 0.8.0 took 0.41 to 0.45.
