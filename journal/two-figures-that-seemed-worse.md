# Two figures that seemed worse than 0.8.0's

**The problem.** [A restore over TLS](saves-on-disk.md) had been 14% slower in one run of three rounds, and [the store between hosts](shortening-the-way.md) 10% slower on crowded cores. No figure may lose over 10%.

**On a quiet machine, neither does.** 0.8.0 (a39b8d9) and the source just after be6f1f21 took three turns each on 32 cores, with TLS. At most 0.12 s was stolen from a turn. Cells are medians and ranges.

## The restore

Four workers restored 1 GiB from another host. Hosts had 8 cores, and links no limit. Each turn had four rounds after a first, with new data.

| | ms | The readers' processor time, ms |
|---|---|---|
| 0.8.0 | 323 (278 to 373) | 1,196 to 1,388 |
| **Now** | 325 (283 to 381) | 1,226 to 1,332 |
| The sender encrypts from a mapping of its file | 330 (290 to 363) | 1,209 to 1,323 |
| … that is aligned for huge pages | 329 (274 to 394) | 1,134 to 1,324 |

One version's rounds differ by a third, which is how three of them could show 14%. Profiles of both versions have the same functions at the top, in nearly the same shares.

[The mapping](sending-from-a-mapping.patch) is not applied, since it shortens nothing. It did take 21 and 33% off the senders' samples, in two profiles on a crowded machine. So it may pay where the sending host is short of cores.
It maps only sealed files, which nothing can cut short or change. The patch has two tests, but the suite has not run on it.

## The store

The controller made one request after another. In µs:

| | 0.8.0 | Now | Ratio |
|---|---|---|---|
| `get`: six runs of 5,000, on hosts of 8 cores | 202 (190 to 211) | 207 (190 to 226) | 1.03 |
| `add` | 211 (200 to 219) | 206 (191 to 236) | 0.98 |
| `set` of 30 bytes: three runs of `benchmarks/public_calls.py`, on hosts of 2 cores | 189 (186 to 211) | 204 (195 to 208) | 1.08 |
| `get` | 191 (186 to 215) | 205 (189 to 208) | 1.08 |
| `add` | 191 (190 to 226) | 200 (181 to 208) | 1.05 |
| `set` of 200 KB | 602 (599 to 617) | 630 (604 to 793) | 1.05 |
| `get` of 200 KB | 669 (618 to 724) | 485 (470 to 624) | 0.73 |

A client makes the same 65 calls for a request in both versions.

**Where other programs crowd the cores, [the lease](the-store-leases-from-its-members.md) does cost more.** Two live sessions took turns of 0.11 s there, twice. The median request took 2 to 28% longer, and 10 and 19% fewer were answered.
Each turn began with no lease. The store asks the controller and each relay every 25 ms, and waits for the slowest if that takes over 20. It cannot ask less often without a longer lease, which delays errors, so it stays as it is.
