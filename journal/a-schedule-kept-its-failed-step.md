# A pipeline schedule kept its failed step

**Found by.** An independent check of PyTorch, run by a model, as a lead for `ScheduleInterleaved1F1B`.

**How it showed.** After one step with a bad token, the next failed too, in all four schedules that were tried.

**Cause.** With gloo no step follows a failed one, so torch clears a schedule's losses and pending receives only at a good step's end. The next step took the old losses for its own.

**Fix.** On a worker, a `step` that raises clears them. A good step is unchanged.

**Test.** conformance/test_schedules.py compares losses and gradients with those before the bad step.
