# A script's `except RuntimeError` missed a failed collective

**Found by** an independent check of the clients, run by a model.

**How it showed.** A script that saves its state when a collective fails saved it under torchrun, and not under `oarlock run`.

**Cause.** gloo raises `RuntimeError`. The backend lets `SessionEnded` through, which is none.

**Fix.** In a script's process, `SessionEnded` gets that base too. This covers every way into the backend at no cost to a call. The class is unchanged elsewhere, since
a controller's `except RuntimeError` would begin to swallow endings.

**Test.** `test_a_script_catches_a_lost_rank_as_it_does_with_gloo` in conformance/test_run.py.
