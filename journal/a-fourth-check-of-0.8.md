# A fourth check of 0.8.0

Five independent checks, each run by a model, began at 6593643 or later. Most were cut short, so their silence shows little.

| Check | Result |
|---|---|
| Clients' records | 173,000 operations and 135 faults with TLS, and 91,000 answers across 1,900 updates, gave no wrong answer or loss. It found [one outage](set-up-could-not-restore-a-kept-value.md). It did not cover every promise. |
| The operator's tools | Five runs, and [one leak](an-old-agent-kept-released-weights.md) |
| Clients and connectors | 6,180 checks of overlapping arrays, with no mismatch, and little else |
| The fixes, at 877ad79 | Four bugs, all open: [hidden constants](an-old-lambda-brings-a-hidden-constant.md), [a task's own error](an-update-ignores-a-tasks-own-error.md), [fused convolutions](fused-tensors-of-other-names.md) and [uncounted output](output-without-a-relay-was-not-counted.md). Two kinds of right work are now refused. |
| A closing record | **No run started,** because its harness lacked a package. The last record with 64 workers, 2 GB shards and 512 MB sums is still that of 8b8816b. The README's first example ran from a clone, a wheel and a git URL, at 0de9f0e. |

73cd94a, 78a0f0e and 5a38e79 have had no independent check.

## Other checks

- `make chaos` passed 150 of 150 runs at 877ad79. The scripts of known bugs failed there as [before](a-third-check-of-0.8.md).
- `make sanitize` was stopped for time at 4684ac4, past 97% of its tests. None had failed, and 2,465 had passed.
- The 45 tests of `make vllm` passed, though not in one run, and before the last three fixes. The new ones were not repeated.
- An update that restores a value, and its release, took 8.01 to 8.86 ms at 221e8ba, against 7.88 to 8.29 at 6593643. That is three alternating runs of 100, on three local agents.
- `test_an_aio_push_keeps_a_short_deadline`, an expected failure, passed in 2 of 5 runs with added sleeps and pauses. The cause was not found, and its mark is not strict.
- The whole suite has not been run on 2 cores.

## Leads with no test

- Five requests in one record got `MessageRefused` with no failure since `recover()`. That checker was written for 0.7.0's rules.
- In another, one rank logged no error after a host was killed, while its three neighbours did. In a third, with holds of the GIL, a kept `put` took 17 s.
- By the code, an agent of 0.7.0 keeps a dead supervisor's weights for a day.
- The records' checker excuses an ending after any earlier fault that might have been fatal, however long ago it healed.
