# A checksum read its source twice

**Found by** a model's review of the native code and the tests that changed between 469461b6 and c14e1451.

## The bug

[The checksum that takes turns](fewer-instructions-in-a-sum.md) loaded each line once to sum it, and again to copy it. If the source changed in between, the two disagreed.
So an `allreduce` on one host, whose input another thread was changing, ended the generation with "damaged data". A reader likewise checked other loads than those that it kept.
Only processors with VPCLMULQDQ and no AVX-512, such as Zen 3, use that version. `OARLOCK_CRC_BITS=256` showed it in 5 runs of 5, and 128 and 512 never did.

**Fix.** A copy is folded as before, from one load. That gives up its gain, which was from 20 to 23 GB/s. Checksums with no copy still take turns.
The test is `test_an_input_that_another_thread_changes_is_not_taken_for_damage`.

Sums on sockets, and messages in frames under 4 KiB, also read their source twice. They did so before, and were not tried.

## The changed tests

| Test | Verdict |
|---|---|
| `test_a_session_that_comes_later_has_the_first_hash_ahead_of_its_senders` | It had lost the bound on bytes sent of the test that it replaced. That is back, and held in 46 runs: plain, paused, delayed, or on a core with three busy loops. |
| tests/fleet/test_giving_way.py | All but one turn off the switch on silence, since it fired once at a load of 70. So they cannot show that a hold causes none. With it on, all passed in 4 runs, one beside four busy loops a core. It stays off, since a starved replica is rightly left. |
| `test_a_shadow_gives_way_until_it_serves` | Its half about scheduling policies went with them. |
| The health model's next heartbeat | It follows [the code's new rule](a-starved-controller-needed-two-turns.md). No limit changed. |
| The rest | Stubs follow new signatures, or checks were added. |

## What held

Twelve threads sent numbered commands of mixed sizes to three sessions for 16 s, without TLS. The thread for small writes was in use after nine in ten of 111,000 rounds.
Meanwhile there were 6,000 interrupts in steps, 8 forks, and 8 other sessions that closed. Nothing was lost or out of order, the count of allocated blocks stayed level, and no thread was left.
