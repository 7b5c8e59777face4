# A swap inside `exclusive` could be served half done

**Found by** an independent review of the manual's caveats, run by a model.

**How it showed.** Weights of 1 and 100 summed to 101, with no error, in two ways. The swap raised `KeyError` on both ranks, at different layers. Or the controller raised between two ranks' swaps.

**Cause.** The runtime took equal types of error for equal states. And it never looked at how a block had ended.

**Fix.** Nobody can know how far a function got, so the guess is gone.

- A worker on which a block's function raises ends the generation before it finishes that command. It does so before it tells its peers, so their refusals cannot be taken for the cause.
- A call that could not start ends it too if any other call of the block runs, before or after.
- A block records the exception that ends it, in the one native call that leaves it. Whoever next issues a command, or the controller's tick, ends the generation, and all results are held from then on.
- A thread that outlives a broken block is refused, since its call would be the first half of a swap with no second.

Two kinds of block are spared. In one, no call got its place: pushes, fetches and saves do not count, or a failed save would cost the state that it was to protect. In the other, the first call is known to have failed.
That can only mean that it never started, and the workers end the generation if anything else in the block does.

**What failed.** A trial applied the rule to a supervisor's updates too, which then raised `CollectiveMismatch` in place of their own errors. The supervisor already ends a session for any failed command of an update,
before it lets a request in, so an update's block keeps the older rule. Marking a block as begun when a call starts was dropped as well: a call that only waited, and was cancelled, would have ended the generation.

**Tests.** `tests/commands/test_changes.py`.

**Cost.** Availability: an error, a timeout or Ctrl-C inside a begun block now costs the generation, even if the block only read. The protocol has a new bit in a call's detail and in a block's number.
