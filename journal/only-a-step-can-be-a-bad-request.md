# A swap, or a head start, passed for a bad request

**Found by** the project's own known issues. An independent check of sums and messages, run by a model, found the case with a third rank.

**How it showed.** Pipelines answered 101 from weights of 1 and 100, while a swap's error was unseen: if the swap had sent or received, if `recover()` followed, or if a rank without weights lay between the two.
Stages that ran a step apart were shifted for good by a failure in their head start.

**Cause.** The runtime guessed from the calls whether a failure was a request's. Such swaps make the same calls. And only workers that had got the failed command, or commands of their own, were compared.

**Fix.** The program says which it is. Only a failure inside `step()` can be a bad request, under the earlier conditions, and only a step's values cross a failure.
Any other failure counts against every worker that did not fail alike. Each path from a swapped rank to a failed one has such a pair on it, so no third rank can join them.

One case is still allowed: all of the command's workers are in the collective and have failed, and none has ever been left out of a call, on any stream. Then nobody can have made the rest of a change.
A trial counted only commands with several targets, which still mixed a swap that had a command for each expert.

The random test then ended a generation in which nothing was wrong. A stage's own command had failed in a step whose client had left, and a step of one command came before `recover()`.
Since `recover()` clears such an error, that `recv` now raises `MessageRefused`, and ends nothing.

**What stays open.** A program that gets a plain swap's error and goes on uses the mixture. It makes the same calls as one that has handled a bad request, which must go on working.
And a request that fails in only some stages still refuses a collective that spans them on its stream, which ends the generation if its client has left. A random load with such sums ended all 20 of its sessions, with no wrong answer.
Letting `recover()` forgive that was weighed and left: a request may have grown one rank's cache, and a retry would then sum unlike caches.

**Tests.** `tests/collectives/test_plain_swaps.py`, `test_a_plain_swap_that_looks_like_a_bad_request_mixes_nothing` and `test_a_receiver_that_fails_during_its_senders_head_start_is_not_shifted`.

**Cost.** Availability: after an error, a pipeline that is in no block needs `recover()`, and all its errors must be got. A dropped one ends the generation.
