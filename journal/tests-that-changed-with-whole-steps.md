# A review of the tests that changed with whole steps

Whole steps, waves of updates, pinned shards and saves on disk changed or removed lines in about 60 test files. A review read each such change since 76b3c689,
and those to the promises and known issues. Most replacements are as strict, or test what can no longer happen.

## Made as strict as before, and passing

| Test | What it had lost |
|---|---|
| The supervisor's seeded orders | 300 events had become 200, and 40 rounds to settle had become 50. |
| Three of a `recv` that waits behind a slow link, a full queue or a busy rank | Each ran either as a real step or with its `recv` already waiting. Now there are both. |
| A save that waits for declared work | It no longer came between the stages. Another thread's does. |
| A `recover` after a bare stage | One `recover`, and the very next tag |
| The line's limit beside an open step | It looked at once, so calls that were let in a moment later would have passed. |
| Rewritten checkpoints | Small shards that are kept or trade places, and a change of only the last item |
| Damaged bytes in a sum; failed stages' tasks | An odd length; the first stage's result |

A wrong guess: a change of only the last item was not refused, which looked like a hole. The load had the pinned bytes, since the test's shards were all alike. They now differ.

## Found

- **Steps had lost their back-pressure.** The test of bare swaps between steps passed only since its askers kept to 20 open steps. Without that, at a depth of 2, the line filled to 16,384 commands and each fetch
  waited 8 s. 200 swaps took 0.4 s before, and then 50 took 12 s. [That is fixed](steps-are-issued-whole.md): they take 0.3 s, and the test has its old workload.
- **A known issue was removed too early.** A holder that takes 0.9 s over each answer and then stalls gives `Unavailable` after 10.2 to 11.1 s. Its row is back.
- **A pause of 4 s has a new exception:** one during an outage of over 3 s. By reading, a link between workers could survive that before. It was not run.
- **The promise of 4.5 s is tested at 3.6 s.** Its three cases also passed once at 4.5 s.
- **Four in ten of the fault runs of updates now have shadows,** so an old seed may not replay its old layout.
