# A broken step's value went to the next pipeline

**Found by** an independent check of sums and messages, run by a model.

**How it showed.** After a timeout between two stages, a thread that had never opened a block got the cancelled request's value. So did an outer block's fallback, after an inner block had raised.
And a step that expired, but whose later stage was inside `exclusive`, shifted the following answers.

**Cause.** A broken block was revoked by the next caller that looked. The native path never looked, and nor did a caller inside any block. The expired step had not raised, so it did not count as broken.

**Fix.** While any block has begun, every call takes the Python path, and first revokes those that have broken. A step of which only a part runs counts as broken.
Revoking in `__exit__` itself was not an option: it must be one native call, or Ctrl-C could leave the block open.

**Tests.** `test_a_broken_inner_step_leaves_no_value_for_the_outer_one`, and the two that follow it.

**Cost.** Other threads' calls are not issued natively while a step is half issued.
