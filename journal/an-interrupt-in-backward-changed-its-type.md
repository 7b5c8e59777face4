# Ctrl-C in DDP's `backward()` became a `RuntimeError`

**Found by.** The model that made signals reach scripts, as it tried that on a training job.

**How it showed.** Once signals reached scripts, an interrupted DDP job saved no checkpoint: its `except KeyboardInterrupt` never
ran. With a tiny model, 12 of 39 interrupts went that way.

**Cause.** The backend's futures hold Python objects. The native reducer calls Python to get their tensors, a signal's handler can
run there, and only the text of what it raises is kept. Gloo's futures need no Python.

**Fix.** For scripts, the call into the engine is wrapped, and raises `KeyboardInterrupt` or `SystemExit` again. A handler's other
exceptions still arrive as `RuntimeError`.

**Not kept.** The first guess was the backend's own methods, and a test of those passed without any fix. Interrupts at random
times showed the real place.

**Test.** `test_an_interrupt_in_the_reducer_under_backward_reaches_the_script` in conformance/test_run.py.
